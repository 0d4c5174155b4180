import pytest

from nodelease.pilot.queue.task_queue import MAX_LOST_ATTEMPTS
from nodelease.protocol.allocation import Propose, Release, Renew
from nodelease.protocol.node import Holder
from tests.pilot.calls import describe_task, explain_task
from tests.pilot.world import TIMEOUTS, World, create_task


def start_world(*specs, **options):
    world = World(**options)
    world.submit(*specs)
    world.grant()
    world.run_for(1)
    return world


def list_outcomes(world, task_id):
    return [attempt.outcome for attempt in explain_task(world.dispatcher, task_id).attempts]


def test_slots_are_refilled_without_a_commit_but_outcomes_stay_spooled():
    world = start_world(create_task(1, 20), node_count=1)
    world.is_store_available = False
    world.run_until(lambda: world.queue.counts["succeeded"] == 20)
    assert len(world.nodes["n0"].spool) == 20
    world.is_store_available = True
    world.run_for(1)
    assert not world.nodes["n0"].spool


def test_nothing_starts_before_its_session_is_committed():
    world = World()
    world.submit(create_task(1, 4))
    world.run_for(1)
    world.is_store_available = False
    world.grant()
    world.run_for(2)
    assert not world.starts


def test_higher_priority_displaces_admitted_tasks():
    world = start_world(create_task(2, 500), node_count=1, slots=1)
    world.submit(create_task(1, 100, priority=1))
    world.run_until(lambda: len(world.starts) == 102)
    assert world.list_started_ids() == [1, *range(501, 601), 2]


def test_reclaimed_task_restarts_first_with_a_penalty_and_uses_no_retry():
    world = start_world(create_task(5, 100), node_count=1, slots=1)
    world.revoke("n0")
    world.run_for(1)
    world.grant()
    world.run_for(2)
    assert world.list_started_ids() == [1, 1]
    assert list_outcomes(world, 1) == ["reclaimed", "running"]
    assert [cost for renew in world.list_messages(Renew) for cost in renew.costs][-1].penalty_s > 0


@pytest.mark.parametrize(
    ("spec", "expected_outcomes", "expected_exit_code"),
    [
        (create_task(0.1, exit_code=3), ["exited"], 3),
        (create_task(0.1, exit_code=3, retries=2), ["exited"] * 3, 3),
        (create_task(9, time_limit_s=1, retries=1), ["timed_out"] * 2, None),
    ],
)
def test_failure_is_the_result_after_the_retries(spec, expected_outcomes, expected_exit_code):
    world = start_world(spec)
    world.run_until_finished()
    task = describe_task(world.queue, 1)
    assert (task.state, task.exit_code) == ("failed", expected_exit_code)
    assert list_outcomes(world, 1) == expected_outcomes


def test_task_that_crashes_nodes_fails():
    world = start_world(create_task(100), node_count=1)
    for _ in range(MAX_LOST_ATTEMPTS):
        world.restart_node("n0")
        world.run_for(1)
        world.grant()
        world.run_for(1)
    assert list_outcomes(world, 1) == ["lost"] * MAX_LOST_ATTEMPTS
    assert world.queue.get_state(1) == "failed"


def test_cancel_reaches_running_admitted_and_pending_tasks():
    world = start_world(create_task(100, 1000))
    world.cancel()
    world.run_for(1)
    assert world.queue.counts["cancelled"] == 1000
    assert len(world.starts) == 4
    assert not any(node.processes for node in world.nodes.values())


def test_small_tasks_do_not_starve_a_large_one():
    world = start_world(create_task(1.5), create_task(1, 1000), node_count=1)
    large_id = world.submit(create_task(1, slots=2, priority=1)).id_ranges[0][0]
    world.run_for(4)
    assert world.queue.get_state(large_id) == "succeeded"


@pytest.mark.parametrize("resources", [{"memory_mb": 600}, {"gpus": 1}, {"slots": 3}])
def test_resources_limit_concurrency(resources):
    world = start_world(create_task(5, 4, **resources), node_count=1, slots=4, memory_mb=1000, gpus=1)
    assert world.queue.counts["running"] == 1
    assert world.list_messages(Renew)[-1].desired_node_count == 4


def test_task_that_fits_no_node_is_explained_and_blocks_nothing():
    world = start_world(create_task(1, gpus=1, priority=9), create_task(0.1))
    assert world.queue.get_state(2) == "succeeded"
    assert "gpus=1" in explain_task(world.dispatcher, 1).explanation
    assert world.list_messages(Renew)[-1].desired_node_count == 0


def test_new_incarnation_adopts_attempts_whose_placement_was_not_committed():
    world = start_world(create_task(1, 4), create_task(10, 4))
    world.is_store_available = False
    world.run_for(2)
    world.start_incarnation()
    world.is_store_available = True
    world.run_until_finished()
    assert sorted(world.list_started_ids()) == list(range(1, 9))


def test_attempt_that_died_unlogged_with_its_node_is_counted():
    world = start_world(create_task(1, 2), create_task(10, 2), node_count=1)
    world.is_store_available = False
    world.run_for(2)
    world.pilot.is_paused = True
    world.restart_node("n0")
    world.start_incarnation()
    world.is_store_available = True
    world.run_for(1)
    world.grant("n0")
    world.run_until_finished()
    assert world.list_started_ids().count(3) == 2
    task = world.queue.tasks[3]
    assert (len(task.history), task.unlocated_attempt_count) == (1, 1)


def test_fenced_incarnation_does_not_confirm_its_successors_outcomes():
    world = World(node_count=1)
    world.grant()
    world.run_for(1)
    world.start_incarnation(is_predecessor_killed=False)
    world.submit(create_task(2))
    world.run_for(1)
    world.pilot.is_paused = True
    world.run_for(3)
    assert len(world.nodes["n0"].spool) == 1


@pytest.mark.parametrize("is_predecessor_killed", [True, False])
def test_silent_node_is_timed_out_only_after_every_renewer_has_stopped(is_predecessor_killed):
    world = start_world(create_task(100), node_count=1)
    world.nodes["n0"].is_cut_off = True
    world.start_incarnation(is_predecessor_killed=is_predecessor_killed)
    started_at_s = world.now_s
    world.run_until(lambda: world.queue.get_state(1) == "queued")
    renewal_s = TIMEOUTS.node_timeout_s if is_predecessor_killed else TIMEOUTS.outage_limit_s
    minimum_s = renewal_s + TIMEOUTS.node_lease_s + TIMEOUTS.lease_margin_s
    assert minimum_s < world.now_s - started_at_s < minimum_s + 3
    assert world.list_messages(Release)[0].reason == "unreachable"


def test_task_that_would_outlast_a_holder_is_not_started():
    world = start_world(create_task(1e9, estimate_s=1e7), node_count=1, holder=Holder("1"))
    world.run_for(10)
    assert world.queue.get_state(1) == "queued"


def test_silence_does_not_count_while_handshakes_are_queued():
    world = start_world(create_task(100), node_count=1)
    world.nodes["n0"].is_cut_off = world.dispatcher.has_queued_handshakes = True
    world.run_for(2 * TIMEOUTS.node_timeout_s)
    assert world.list_messages(Release) == []
    world.dispatcher.has_queued_handshakes = False
    world.run_for(TIMEOUTS.node_timeout_s + 2)
    assert world.list_messages(Release)[0].reason == "unreachable"


def test_pause_of_the_pilot_releases_no_node():
    world = start_world(create_task(100, 4))
    for _ in range(12):  # Covers every phase of the probe interval.
        world.pilot.is_paused = True
        world.run_for(2 * TIMEOUTS.node_timeout_s)
        world.pilot.is_paused = False
        world.run_for(0.3)
    assert not world.list_messages(Release)
    assert len(world.starts) == 4


def test_node_leases_are_renewed_until_the_outage_limit():
    world = start_world(create_task(100))
    world.is_scheduler_available = False
    world.run_for(TIMEOUTS.outage_limit_s)
    assert list_outcomes(world, 1) == ["running"]
    world.run_for(TIMEOUTS.node_lease_s + 1)
    assert list_outcomes(world, 1) == ["lost"]


def test_reclaimed_node_is_released_when_it_has_drained():
    world = start_world(create_task(2, 100), node_count=1)
    world.reclaim("n0", 30, is_drained=True)
    world.run_for(2)
    assert [release.reason for release in world.list_messages(Release)] == ["drained"]
    assert (len(world.starts), world.queue.killed_slot_s) == (2, 0)


def test_node_with_younger_tasks_is_proposed_instead():
    world = start_world(create_task(100), node_count=2, slots=1)
    world.run_for(20)
    world.submit(create_task(100))
    world.run_for(1)
    (_, old_node, _), (_, young_node, _) = world.starts
    world.reclaim(old_node, 1)
    world.run_for(0.5)
    assert world.list_messages(Propose) == [Propose({old_node: young_node})]


@pytest.mark.parametrize("estimate_s", [3.0, None])
def test_loan_runs_only_tasks_that_end_before_the_return(estimate_s):
    world = World(node_count=1, slots=1)
    world.submit(create_task(3, 100, estimate_s=estimate_s))
    world.grant(loan_s=13)
    world.run_for(15)
    assert (len(world.starts), world.queue.counts["succeeded"]) == (3, 3)


def test_killed_attempt_ends_the_demand_for_equally_short_loans():
    world = World(node_count=1)
    world.submit(create_task(100, 100))
    workload = world.pilot.core.negotiator.workload
    assert workload.get_node_demand(4) > 0
    world.grant(loan_s=5)
    world.run_for(6)
    assert workload.get_node_demand(4) == 0
    assert workload.get_node_demand(60) > 0


def test_stopping_pilot_settles_and_keeps_its_tasks_queued():
    world = start_world(create_task(100, 10))
    world.phase = "stopping"
    for name in world.nodes:
        world.revoke(name)
    world.run_until(lambda: world.list_messages(Renew)[-1].is_settled)
    queue = world.replay_log()
    assert (queue.counts["queued"], queue.sessions) == (10, {})
    assert {task.phase for task in queue.unfinished_tasks.values()} == {"queued"}


def test_node_lease_is_renewed_before_the_first_confirmed_pilot_renewal():
    world = World(node_count=1)
    world.is_scheduler_available = False
    world.submit(create_task(2 * TIMEOUTS.node_lease_s))
    world.step()
    world.grant()
    world.run_for(2 * TIMEOUTS.node_lease_s + 2)
    assert list_outcomes(world, 1) == ["exited"]


def test_node_lease_is_renewed_before_the_first_launch():
    world = World(node_count=1)
    world.submit(create_task(3))
    world.run_for(1)
    world.is_scheduler_available = False
    world.nodes["n0"].is_cut_off = True
    world.grant()
    world.run_for(TIMEOUTS.node_lease_s - 0.7)
    world.nodes["n0"].is_cut_off = False
    world.run_for(5)
    assert list_outcomes(world, 1) == ["exited"]
