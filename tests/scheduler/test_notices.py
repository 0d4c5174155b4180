"""Only the grace of a reclaim or of a drain shortens a pilot's notice period."""

import pytest

from nodelease.protocol.resources import NodeSelection, PilotResize
from nodelease.scheduler.ownership.states import Fenced
from tests.scheduler.harness import Cluster


def start_busy_pilot(cluster, nodes, **fields):
    """Return its nodes, which do not become empty by themselves."""
    pilot = cluster.start_pilot("a", nodes, **fields)
    cluster.publish_costs("a", dict.fromkeys(pilot.nodes, 100))
    for name in pilot.nodes:
        cluster.agents[name].has_unkillable_process = True
    return pilot, list(pilot.nodes.values())


def list_notices_s(nodes):
    states = (node.state for node in nodes if isinstance(node.state, Fenced))
    return [pytest.approx(state.kill_time_s - state.signal_time_s, abs=0.2) for state in states]


@pytest.mark.parametrize(("notice_s", "expected_s"), [(10, 10), (100, 30)])
def test_job_that_is_due_at_once_gives_its_victims_their_notice(notice_s, expected_s):
    cluster = Cluster(4)
    cluster.submit_job(1, 2)
    _, nodes = start_busy_pilot(cluster, 1, max_nodes=3, notice_s=notice_s)
    job = cluster.submit_job(3, 100)
    assert cluster.get_run(job).planned_start_time >= cluster.now_s + expected_s - 0.2
    cluster.advance_time(5)
    assert list_notices_s(nodes) == [expected_s] * 2


def test_restart_and_resize_keep_the_notice_of_a_stop():
    cluster = Cluster(3)
    pilot, nodes = start_busy_pilot(cluster, 2, notice_s=10)
    cluster.submit_job(1, 1)
    cluster.scheduler.stop_pilot(pilot, cluster.now_s)
    cluster.start_pilot("a", 3, notice_s=10)
    cluster.scheduler.resize_pilot(pilot, PilotResize(nodes=2), cluster.now_s, is_admin=True)
    cluster.advance_time(5)
    assert list_notices_s(nodes) == [10, 10]


def test_stop_does_not_extend_the_grace_of_a_drain():
    cluster = Cluster(1)
    pilot, nodes = start_busy_pilot(cluster, 1, notice_s=7200)
    cluster.scheduler.drain_nodes(NodeSelection(nodes=["n00"], grace_s=20), cluster.now_s)
    cluster.scheduler.stop_pilot(pilot, cluster.now_s)
    cluster.advance_time(1)
    assert list_notices_s(nodes) == [20]
