"""The reclaim for a queued job ends with that job, and no other job shortens a notice."""

import pytest

from tests.scheduler.harness import Cluster
from tests.scheduler.test_notices import list_notices_s, start_busy_pilot
from tests.scheduler.test_urgent_plan import cancel_run


def test_cancelled_job_kills_no_task_that_has_had_no_signal():
    cluster = Cluster(5)
    cluster.submit_job(1, 28)
    _, nodes = start_busy_pilot(cluster, 1, max_nodes=4, notice_s=2)
    epochs = {node.name: node.state.epoch for node in nodes}
    job_id = cluster.submit_job(4, 60)
    cluster.advance_time(2)
    cancel_run(cluster, job_id)
    cluster.advance_time(35)
    assert {name: cluster.agents[name].epoch for name in cluster.list_nodes_of("pilot:a")} == epochs


def test_signalled_task_keeps_its_notice_and_its_node_returns_if_the_job_is_cancelled():
    """An attempt that has had the signal has no result, so nothing is gained by letting it run on."""
    cluster = Cluster(5)
    cluster.submit_job(1, 28)
    pilot, nodes = start_busy_pilot(cluster, 1, max_nodes=4, notice_s=60)
    job_id = cluster.submit_job(4, 60)
    cluster.advance_time(2)
    cancel_run(cluster, job_id)
    cluster.advance_time(1)
    assert list_notices_s(nodes) == [30] * 3
    cluster.advance_time(30)
    for node in nodes:
        cluster.agents[node.name].has_unkillable_process = False
        cluster.send_report(node.name)
    cluster.advance_time(1)
    assert len(pilot.nodes) == 4


@pytest.mark.parametrize(("margin_s", "victim_count"), [(60, 3), (8, 0)])
def test_job_is_backfilled_only_if_its_victims_get_their_notice(margin_s, victim_count):
    cluster = Cluster(10)
    cluster.submit_job(5, 120)
    _, nodes = start_busy_pilot(cluster, 1, max_nodes=5, notice_s=10)
    start_time_s = cluster.get_run(cluster.submit_job(8, 60)).planned_start_time
    cluster.submit_job(3, start_time_s - cluster.now_s - margin_s)
    cluster.advance_time(30)
    assert list_notices_s(nodes) == [10] * victim_count


def test_waiting_job_does_not_shorten_the_notice_of_a_stopped_pilot():
    cluster = Cluster(10)
    pilot, nodes = start_busy_pilot(cluster, 3, notice_s=10)
    cluster.submit_job(5, 25)
    cluster.submit_job(5, 60)
    cluster.advance_time(24)
    cluster.scheduler.stop_pilot(pilot, cluster.now_s)
    cluster.advance_time(5)
    assert list_notices_s(nodes) == [10] * 3
