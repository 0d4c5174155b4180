"""Only the grace of a reclaim or of a drain shortens a pilot's notice period."""

import pytest
from msgspec.structs import replace

from nodelease.config import Hook
from nodelease.protocol.resources import NodeSelection, PilotResize
from nodelease.scheduler.ownership.states import Fenced, Reclaiming
from tests.scheduler.harness import Cluster
from tests.scheduler.test_reservations import create_reservation


def start_busy_pilot(cluster, nodes, **fields):
    """Return its nodes, which do not become empty by themselves."""
    pilot = cluster.start_pilot("a", nodes, **fields)
    cluster.publish_costs("a", dict.fromkeys(pilot.nodes, 100))
    for name in pilot.nodes:
        cluster.agents[name].has_unkillable_process = True
    return pilot, list(pilot.nodes.values())


def create_cluster_with_hook(node_count, timeout_s):
    cluster = Cluster(node_count)
    cluster.config = replace(cluster.config, hook=[Hook(name="a", command=("true",), timeout_s=timeout_s)])
    cluster.elect_leader()
    return cluster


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


@pytest.mark.parametrize("has_failover", [False, True])
@pytest.mark.parametrize("outage_s", [7, 13, 100])
def test_job_gives_the_whole_notice_after_an_outage_across_the_signal_time(outage_s, has_failover):
    cluster = Cluster(3)
    cluster.submit_job(1, 20)
    _, nodes = start_busy_pilot(cluster, 1, max_nodes=2, notice_s=10)
    job = cluster.submit_job(2, 100)
    cluster.advance_time(8)
    [victim] = [node.name for node in nodes if isinstance(node.state, Reclaiming)]
    cluster.now_s += outage_s
    if has_failover:
        cluster.elect_leader()
    cluster.advance_time(9)
    assert list_notices_s([cluster.scheduler.ledger.nodes[victim]]) == [10]
    cluster.agents[victim].has_unkillable_process = False
    cluster.send_report(victim)
    cluster.advance_time(2)
    assert cluster.get_run(job).state == "running"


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


@pytest.mark.parametrize(("margin_s", "expected_count"), [(90, 3), (15, 0)])
def test_no_task_is_killed_for_a_job_that_the_notice_would_move_into_a_reservation(margin_s, expected_count):
    cluster = Cluster(4)
    pilot, _ = start_busy_pilot(cluster, 1, max_nodes=4, notice_s=25)
    create_reservation(cluster, 4, start_after_s=600)
    job = cluster.submit_job(3, 600 - margin_s)
    cluster.advance_time(29)
    assert 4 - len(pilot.nodes) == expected_count
    assert expected_count or cluster.get_run(job).planned_start_time > cluster.now_s + 600


@pytest.mark.parametrize(("remaining_s", "expected_count"), [(1000, 3), (290, 5)])
def test_no_task_is_killed_for_a_pilot_in_the_notice_period_of_its_walltime(remaining_s, expected_count):
    cluster = Cluster(6)
    cluster.start_pilot("ending", 1, demand=1, max_nodes=6, walltime_s=2000, notice_s=300)
    donor = cluster.start_pilot("donor", 1, max_nodes=5)
    cluster.publish_costs("donor", dict.fromkeys(donor.nodes, 100))
    cluster.advance_time(2000 - remaining_s)
    cluster.demands["ending"] = 6
    cluster.publish_costs("ending", {})
    cluster.advance_time(150)
    assert len(donor.nodes) == expected_count


@pytest.mark.parametrize(
    ("gap_s", "notice_s", "min_notice_s"), [(25, 5, 4.9), (25, 18, 17.9), (15, 20, 8), (2, 5, 0)]
)
def test_request_gives_the_notice_that_fits_before_a_reservation(gap_s, notice_s, min_notice_s):
    cluster = Cluster(1)
    _, [node] = start_busy_pilot(cluster, 1, notice_s=notice_s)
    create_reservation(cluster, 1, start_after_s=600 + gap_s)
    request_id = cluster.request_urgent(1, deadline_s=120, walltime_s=600, grace_s=30)
    for _ in range(10 * gap_s):
        cluster.scheduler.ledger.request_plan()
        cluster.advance_time(0.1)
        if isinstance(node.state, Fenced) and node.state.kill_time_s <= cluster.now_s:
            break
    assert node.state.kill_time_s - node.state.signal_time_s >= min_notice_s
    cluster.agents[node.name].has_unkillable_process = False
    cluster.send_report(node.name)
    cluster.advance_time(0.1)
    assert cluster.get_run(request_id).status == "granted"


@pytest.mark.parametrize("gap_s", [20, 33])
def test_grace_leaves_time_for_the_hooks_before_a_reservation(gap_s):
    cluster = create_cluster_with_hook(1, timeout_s=10)
    _, [node] = start_busy_pilot(cluster, 1, notice_s=30)
    last_start_time_s = cluster.now_s + gap_s
    create_reservation(cluster, 1, start_after_s=600 + gap_s)
    cluster.request_urgent(1, deadline_s=120, walltime_s=600, grace_s=30)
    cluster.advance_time(1)
    assert cluster.now_s < node.state.kill_time_s <= last_start_time_s - 10


def drain_across_outage(outage_s):
    cluster = Cluster(1)
    _, [node] = start_busy_pilot(cluster, 1, notice_s=5)
    cluster.scheduler.drain_nodes(NodeSelection(nodes=[node.name], grace_s=30), cluster.now_s)
    cluster.advance_time(1)
    cluster.now_s += outage_s
    return cluster, node.name


@pytest.mark.parametrize("outage_s", [10, 27, 40])
def test_drain_gives_its_notice_after_a_scheduler_outage(outage_s):
    cluster, _ = drain_across_outage(outage_s)
    cluster.elect_leader()
    cluster.advance_time(30)
    assert list_notices_s(cluster.scheduler.ledger.nodes.values()) == [5]


@pytest.mark.parametrize("has_notice_begun", [False, True])
@pytest.mark.parametrize(("grace_s", "expected_s"), [(30, 5), (2, 2), (0, 0)])
def test_second_drain_limits_a_late_notice_to_its_own_grace(grace_s, expected_s, has_notice_begun):
    cluster, name = drain_across_outage(40)
    if has_notice_begun:
        cluster.advance_time(0)
    cluster.scheduler.drain_nodes(NodeSelection(nodes=[name], grace_s=grace_s), cluster.now_s)
    cluster.advance_time(1)
    assert list_notices_s(cluster.scheduler.ledger.nodes.values()) == [expected_s]


@pytest.mark.parametrize("gap_s", [20, 60, 67])
def test_long_hook_timeout_leaves_a_short_notice_before_a_reservation(gap_s):
    cluster = create_cluster_with_hook(1, timeout_s=60)
    _, [node] = start_busy_pilot(cluster, 1, notice_s=30)
    create_reservation(cluster, 1, start_after_s=600 + gap_s)
    request_time_s = cluster.now_s
    cluster.request_urgent(1, deadline_s=120, walltime_s=600, grace_s=30)
    cluster.advance_time(1)
    assert 2 <= node.state.kill_time_s - request_time_s <= 6


def test_no_task_is_killed_for_a_walltime_that_ends_too_late_for_the_hooks():
    cluster = create_cluster_with_hook(3, timeout_s=10)
    _, nodes = start_busy_pilot(cluster, 2)
    cluster.request_urgent(1, walltime_s=8)
    run_id = cluster.request_urgent(3, deadline_s=10)
    cluster.advance_time(8.5)
    assert cluster.get_run(run_id).status == "refused"
    assert not any(isinstance(node.state, Fenced | Reclaiming) for node in nodes)
