"""Promises that exclusive ownership overrides when nodes fail. Each test also runs without its fault."""

import pytest

from tests.scheduler.harness import Cluster
from tests.scheduler.test_reservations import create_reservation
from tests.scheduler.test_victim_limit import count_revoked_nodes, get_epochs


def parametrize_fault(promise):
    mark = pytest.mark.xfail(strict=True, raises=AssertionError, reason=promise)
    return pytest.mark.parametrize("has_fault", [False, pytest.param(True, marks=mark)])


@parametrize_fault("URG-10")
def test_request_kills_tasks_only_if_it_is_granted(has_fault):
    cluster = Cluster(4)
    cluster.start_pilot("a", 4)
    cluster.advance_time(2)
    epochs = get_epochs(cluster)
    cluster.agents["n00"].has_unkillable_process = has_fault
    run_id = cluster.request_urgent(4)
    cluster.advance_time(60)
    assert cluster.get_run(run_id).status == "granted" or count_revoked_nodes(cluster, epochs) == 0


@parametrize_fault("TASK-14")
def test_hung_process_does_not_delay_the_handoff_of_its_node(has_fault):
    cluster = Cluster(1)
    cluster.start_pilot("a", 1)
    cluster.agents["n00"].has_unkillable_process = has_fault
    run_id = cluster.request_urgent(1)
    cluster.advance_time(5)
    assert cluster.get_run(run_id).status == "granted"


@parametrize_fault("URG-19")
def test_reservation_outlasts_more_failures_than_the_headroom(has_fault):
    cluster = Cluster(6, urgent_headroom_nodes=1)
    create_reservation(cluster, 2)
    job_nodes = cluster.get_run(cluster.submit_job(3, 1000, is_admin=False)).nodes
    for name in sorted(set(cluster.agents) - set(job_nodes))[:2]:
        cluster.agents[name].is_muted = has_fault
    cluster.advance_time(3)
    run_id = cluster.request_urgent(2, user="beamline")
    cluster.advance_time(60)
    assert cluster.get_run(run_id).status == "granted"


@parametrize_fault("URG-9")
def test_request_that_can_never_fit_is_refused_at_once(has_fault):
    cluster = Cluster(4)
    cluster.agents["n00"].is_muted = has_fault
    cluster.advance_time(3)
    assert cluster.get_run(cluster.request_urgent(5)).status == "refused"
