"""The nodes of an urgent request return to the pilot that has lost them, also beside loans."""

import pytest
from msgspec.structs import replace

from tests.scheduler.harness import DESCRIPTION, Cluster


@pytest.mark.parametrize("has_failover", [False, True])
@pytest.mark.parametrize("max_nodes", [4, 6])
def test_pilot_that_borrows_meanwhile_gets_its_nodes_back(max_nodes, has_failover):
    cluster = Cluster(10)
    cluster.submit_job(4, 300)
    short_job_id = cluster.submit_job(2, 50)
    cluster.start_pilot("a", 4, max_nodes=max_nodes)
    request_id = cluster.request_urgent(2)
    head_id = cluster.submit_job(6, 1000)
    cluster.submit_job(2, 5000)
    cluster.finish_run(short_job_id)
    cluster.advance_time(5)
    cluster.finish_run(request_id)
    cluster.advance_time(1)
    if has_failover:
        cluster.elect_leader()
    for _ in range(32):
        cluster.advance_time(10)
        assert len(cluster.list_nodes_of("pilot:a")) <= max_nodes
    assert len(cluster.list_nodes_of("pilot:a")) == 4
    assert cluster.get_run(head_id).state == "running"


@pytest.mark.parametrize("has_failover", [False, True])
def test_pilot_gets_its_own_nodes_back_if_the_head_needs_the_loaned_ones(has_failover):
    cluster = Cluster(10)
    for name in list(cluster.agents)[4:]:
        cluster.agents[name].description = replace(DESCRIPTION, gpus=1)
        cluster.connect_agent(name)
    cluster.advance_time(1)
    cluster.submit_job(4, 2000, gpus=1)
    short_job_id = cluster.submit_job(2, 50, gpus=1)
    pilot = cluster.start_pilot("a", 4)
    own_names, request_id = set(pilot.nodes), cluster.request_urgent(2)
    head_id = cluster.submit_job(6, 1000, gpus=1)
    planned_start_time = cluster.get_run(head_id).planned_start_time
    cluster.submit_job(2, 5000)
    cluster.finish_run(short_job_id)
    cluster.advance_time(5)
    assert len(pilot.loaned_nodes) == 2
    cluster.finish_run(request_id)
    cluster.advance_time(1)
    if has_failover:
        cluster.elect_leader()
    for _ in range(31):  # `max_loan_s`
        cluster.advance_time(10)
        assert len(cluster.list_nodes_of("pilot:a")) <= 4
    assert set(cluster.list_nodes_of("pilot:a")) == own_names
    cluster.advance_time(1700)
    assert cluster.get_run(head_id).start_time <= planned_start_time
