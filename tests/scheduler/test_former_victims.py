"""A request's nodes count for the queue as far as the pilot that lost them does not need them back."""

import pytest

from nodelease.protocol.resources import PilotResize
from tests.scheduler.harness import Cluster

WALLTIME_S = 100


def check_planned_start(cluster, request_id, node_count):
    """A job of `node_count` nodes starts at the request's end, and a later job does not pass it."""
    end_time = cluster.get_run(request_id).end_time
    first_id = cluster.submit_job(node_count, 10)
    cluster.advance_time(1)
    assert cluster.get_run(first_id).planned_start_time == pytest.approx(end_time, abs=5)
    second_id = cluster.submit_job(2, 3600)
    cluster.advance_time(1)
    assert cluster.get_run(second_id).state == "queued"
    cluster.finish_run(request_id)
    cluster.advance_time(5)
    assert cluster.get_run(first_id).state == "running"


@pytest.mark.parametrize("has_failover", [False, True])
@pytest.mark.parametrize(("cluster_size", "pilot_size"), [(6, 1), (6, 3)])
def test_job_gets_the_nodes_that_a_resized_pilot_no_longer_needs(cluster_size, pilot_size, has_failover):
    cluster = Cluster(cluster_size)
    pilot = cluster.start_pilot("tomo", cluster_size)
    request_id = cluster.request_urgent(2, walltime_s=WALLTIME_S)
    cluster.scheduler.resize_pilot(pilot, PilotResize(nodes=pilot_size), cluster.now_s)
    cluster.advance_time(40)
    if has_failover:
        cluster.elect_leader()
    check_planned_start(cluster, request_id, cluster_size - pilot_size)


@pytest.mark.parametrize("regrown_count", [2, 4])
def test_job_gets_the_nodes_that_a_pilot_has_replaced(regrown_count):
    cluster = Cluster(4 + regrown_count)
    blocker_id = cluster.submit_job(regrown_count, 1000)
    cluster.start_pilot("tomo", 4)
    request_id = cluster.request_urgent(4, walltime_s=WALLTIME_S)
    cluster.finish_run(blocker_id)
    cluster.advance_time(5)
    assert len(cluster.list_nodes_of("pilot:tomo")) == regrown_count
    check_planned_start(cluster, request_id, regrown_count)
    assert len(cluster.list_nodes_of("pilot:tomo")) == 4
