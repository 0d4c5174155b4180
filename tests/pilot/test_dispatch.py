import math

import pytest
from msgspec.structs import replace

from nodelease.pilot.queue.attempt_limits import MAX_LOST_ATTEMPTS
from nodelease.protocol.allocation import Accept, Offer, Propose, Release, Renew
from nodelease.protocol.node import Holder
from tests.pilot.calls import describe_task, explain_task
from tests.pilot.harness import TIMEOUTS, Harness, create_task


def start_harness(*specs, **options):
    harness = Harness(**options)
    harness.submit(*specs)
    harness.grant()
    harness.run_for(1)
    return harness


def list_outcomes(harness, task_id):
    return [attempt.outcome for attempt in explain_task(harness.dispatcher, task_id).attempts]


def test_slots_are_refilled_without_a_commit_but_outcomes_stay_spooled():
    harness = start_harness(create_task(1, 20), node_count=1)
    harness.is_store_available = False
    harness.run_until(lambda: harness.queue.counts["succeeded"] == 20)
    assert len(harness.nodes["n0"].spool) == 20
    harness.is_store_available = True
    harness.run_for(1)
    assert not harness.nodes["n0"].spool


def test_nothing_starts_before_its_session_is_committed():
    harness = Harness()
    harness.submit(create_task(1, 4))
    harness.run_for(1)
    harness.is_store_available = False
    harness.grant()
    harness.run_for(2)
    assert not harness.starts


def test_higher_priority_displaces_admitted_tasks():
    harness = start_harness(create_task(2, 500), node_count=1, slots=1)
    harness.submit(create_task(1, 100, priority=1))
    harness.run_until(lambda: len(harness.starts) == 102)
    assert harness.list_started_ids() == [1, *range(501, 601), 2]


def test_reclaimed_task_restarts_first_with_a_penalty_and_uses_no_retry():
    harness = start_harness(create_task(5, 100), node_count=1, slots=1)
    harness.revoke("n0")
    harness.run_for(1)
    harness.grant()
    harness.run_for(2)
    assert harness.list_started_ids() == [1, 1]
    assert list_outcomes(harness, 1) == ["reclaimed", "running"]
    assert [cost for renew in harness.list_messages(Renew) for cost in renew.costs][-1].penalty_s > 0


@pytest.mark.parametrize(
    ("spec", "expected_outcomes", "expected_exit_code"),
    [
        (create_task(0.1, exit_code=3), ["exited"], 3),
        (create_task(0.1, exit_code=3, retries=2), ["exited"] * 3, 3),
        (create_task(9, time_limit_s=1, retries=1), ["timed_out"] * 2, None),
    ],
)
def test_failure_is_the_result_after_the_retries(spec, expected_outcomes, expected_exit_code):
    harness = start_harness(spec)
    harness.run_until_finished()
    task = describe_task(harness.queue, 1)
    assert (task.state, task.exit_code) == ("failed", expected_exit_code)
    assert list_outcomes(harness, 1) == expected_outcomes


def test_task_that_crashes_nodes_fails():
    harness = start_harness(create_task(100), node_count=1)
    for _ in range(MAX_LOST_ATTEMPTS):
        harness.restart_node("n0")
        harness.run_for(1)
        harness.grant()
        harness.run_for(1)
    assert list_outcomes(harness, 1) == ["lost"] * MAX_LOST_ATTEMPTS
    assert harness.queue.get_state(1) == "failed"


def test_cancel_reaches_running_admitted_and_pending_tasks():
    harness = start_harness(create_task(100, 1000))
    harness.cancel()
    harness.run_for(1)
    assert harness.queue.counts["cancelled"] == 1000
    assert len(harness.starts) == 4
    assert not any(node.processes for node in harness.nodes.values())


def test_small_tasks_do_not_starve_a_large_one():
    harness = start_harness(create_task(1.5), create_task(1, 1000), node_count=1)
    large_id = harness.submit(create_task(1, slots=2, priority=1)).id_ranges[0][0]
    harness.run_for(4)
    assert harness.queue.get_state(large_id) == "succeeded"


@pytest.mark.parametrize("resources", [{"memory_mb": 600}, {"gpus": 1}, {"slots": 3}])
def test_resources_limit_concurrency(resources):
    harness = start_harness(create_task(5, 4, **resources), node_count=1, slots=4, memory_mb=1000, gpus=1)
    assert harness.queue.counts["running"] == 1
    assert harness.list_messages(Renew)[-1].desired_node_count == 4


def test_task_that_fits_no_node_is_explained_and_blocks_nothing():
    harness = start_harness(create_task(1, gpus=1, priority=9), create_task(0.1))
    assert harness.queue.get_state(2) == "succeeded"
    assert "gpus=1" in explain_task(harness.dispatcher, 1).explanation
    assert harness.list_messages(Renew)[-1].desired_node_count == 0


def test_new_incarnation_adopts_attempts_whose_placement_was_not_committed():
    harness = start_harness(create_task(1, 4), create_task(10, 4))
    harness.is_store_available = False
    harness.run_for(2)
    harness.start_incarnation()
    harness.is_store_available = True
    harness.run_until_finished()
    assert sorted(harness.list_started_ids()) == list(range(1, 9))


def test_attempt_that_died_unlogged_with_its_node_is_counted():
    harness = start_harness(create_task(1, 2), create_task(10, 2), node_count=1)
    harness.is_store_available = False
    harness.run_for(2)
    harness.pilot.is_paused = True
    harness.restart_node("n0")
    harness.start_incarnation()
    harness.is_store_available = True
    harness.run_for(1)
    harness.grant("n0")
    harness.run_until_finished()
    assert harness.list_started_ids().count(3) == 2
    task = harness.queue.tasks[3]
    assert (len(task.history), task.unlocated_attempt_count) == (1, 1)


def test_unlogged_attempt_is_counted_after_a_second_failover():
    harness = start_harness(create_task(1, 4), create_task(10, 4))
    harness.is_store_available = False
    harness.run_for(2)
    harness.pilot.is_paused = True
    harness.restart_node("n0")
    harness.nodes["n1"].is_partitioned = True  # Its silence keeps the admitted tasks held.
    harness.start_incarnation()
    harness.is_store_available = True
    harness.run_for(1)
    harness.nodes["n1"].is_partitioned = False
    harness.start_incarnation()
    harness.run_until_finished()
    started_ids = harness.list_started_ids()
    assert len(started_ids) == 10
    for task in harness.queue.tasks.values():
        assert len(task.history) + task.unlocated_attempt_count == started_ids.count(task.id)


def test_fenced_incarnation_does_not_confirm_its_successors_outcomes():
    harness = Harness(node_count=1)
    harness.grant()
    harness.run_for(1)
    harness.start_incarnation(is_predecessor_killed=False)
    harness.submit(create_task(2))
    harness.run_for(1)
    harness.pilot.is_paused = True
    harness.run_for(3)
    assert len(harness.nodes["n0"].spool) == 1


@pytest.mark.parametrize("is_predecessor_killed", [True, False])
def test_silent_node_is_timed_out_only_after_every_renewer_has_stopped(is_predecessor_killed):
    harness = start_harness(create_task(100), node_count=1)
    harness.nodes["n0"].is_partitioned = True
    harness.start_incarnation(is_predecessor_killed=is_predecessor_killed)
    started_at_s = harness.now_s
    harness.run_until(lambda: harness.queue.get_state(1) == "queued")
    renewal_s = TIMEOUTS.node_timeout_s if is_predecessor_killed else TIMEOUTS.outage_limit_s
    minimum_s = renewal_s + TIMEOUTS.node_lease_s + TIMEOUTS.lease_margin_s
    assert minimum_s < harness.now_s - started_at_s < minimum_s + 3
    assert harness.list_messages(Release)[0].reason == "unreachable"


@pytest.mark.parametrize(
    ("former_changes", "changes", "is_node_partitioned"),
    [
        ({}, {"node_lease_s": 1.5, "heartbeat_interval_s": 0.1, "node_timeout_s": 0.2}, True),
        ({"node_lease_s": 60}, {}, True),
        ({}, {"outage_limit_s": 3}, False),
        ({"outage_limit_s": 60}, {}, False),
    ],
    ids=["shorter_lease", "longer_former_lease", "shorter_outage_limit", "longer_former_outage_limit"],
)
def test_attempts_do_not_overlap_if_a_service_host_has_other_timeouts(
    former_changes, changes, is_node_partitioned
):
    harness = Harness(slots=1)
    harness.start_incarnation(timeouts=replace(TIMEOUTS, **former_changes))
    harness.submit(create_task(1000))
    harness.grant("n0")
    harness.run_for(3)
    harness.start_incarnation(
        is_predecessor_killed=is_node_partitioned, timeouts=replace(TIMEOUTS, **changes)
    )
    harness.nodes["n0"].is_partitioned = is_node_partitioned
    harness.pilot.unreachable_nodes.add("n0")  # A predecessor that lives still reaches it.
    del harness.grants["n0"]
    harness.grant("n1")
    harness.run_until(lambda: len(harness.starts) == 2)  # `record_start` checks for an overlap.


@pytest.mark.parametrize("time_limit_s", [None, 5e6])
def test_task_that_would_outlast_a_holder_is_not_started(time_limit_s):
    harness = start_harness(
        create_task(1e9, estimate_s=1e7, time_limit_s=time_limit_s), node_count=1, holder=Holder("1")
    )
    harness.run_for(10)
    assert harness.queue.get_state(1) == "queued"


@pytest.mark.parametrize(("lifetime_s", "expected_start_count"), [(20, 2), (15, 1)])
def test_task_that_was_killed_late_starts_again_only_on_a_new_holder(lifetime_s, expected_start_count):
    harness = Harness(node_count=2, holder=Holder("1"))
    harness.submit(create_task(100))
    harness.grant("n0", lifetime_s=20)
    harness.run_for(21)
    harness.revoke("n0")
    harness.grant("n1", lifetime_s=lifetime_s)
    harness.run_for(5)
    assert len(harness.starts) == expected_start_count


def test_silence_does_not_count_while_handshakes_are_queued():
    harness = start_harness(create_task(100), node_count=1)
    harness.nodes["n0"].is_partitioned = harness.dispatcher.has_queued_handshakes = True
    harness.run_for(2 * TIMEOUTS.node_timeout_s)
    assert harness.list_messages(Release) == []
    harness.dispatcher.has_queued_handshakes = False
    harness.run_for(TIMEOUTS.node_timeout_s + 2)
    assert harness.list_messages(Release)[0].reason == "unreachable"


def test_pause_of_the_pilot_releases_no_node():
    harness = start_harness(create_task(100, 4))
    for _ in range(12):  # Covers every phase of the probe interval.
        harness.pilot.is_paused = True
        harness.run_for(2 * TIMEOUTS.node_timeout_s)
        harness.pilot.is_paused = False
        harness.run_for(0.3)
    assert not harness.list_messages(Release)
    assert len(harness.starts) == 4


def test_node_leases_are_renewed_until_the_outage_limit():
    harness = start_harness(create_task(100))
    harness.is_scheduler_available = False
    for node in harness.nodes.values():
        node.reaches_permits = False
    harness.run_for(TIMEOUTS.outage_limit_s)
    assert list_outcomes(harness, 1) == ["running"]
    harness.run_for(TIMEOUTS.node_lease_s + 1)
    assert list_outcomes(harness, 1) == ["lost"]


def test_task_that_a_longer_outage_has_killed_runs_again_and_gets_one_result():
    harness = start_harness(create_task(100), node_count=1)
    harness.is_scheduler_available = False
    harness.run_for(2 * TIMEOUTS.outage_limit_s + TIMEOUTS.node_lease_s + 1)
    assert not harness.nodes["n0"].processes
    harness.is_scheduler_available = True
    harness.revoke("n0")
    harness.run_for(2)
    harness.grant()
    harness.run_until_finished()
    assert (list_outcomes(harness, 1), harness.queue.get_state(1)) == (["lost", "exited"], "succeeded")


def test_cancelled_task_is_running_until_its_node_has_ended_it():
    harness = start_harness(create_task(100), node_count=1)
    harness.pilot.unreachable_nodes = {"n0"}
    harness.break_links("n0")
    harness.cancel((1, 1))
    harness.run_for(2)
    assert harness.nodes["n0"].processes and describe_task(harness.queue, 1).state == "running"
    harness.pilot.unreachable_nodes = set()
    harness.run_until(lambda: describe_task(harness.queue, 1).state == "cancelled")
    assert not harness.nodes["n0"].processes


def test_reclaimed_node_is_released_when_it_has_drained():
    harness = start_harness(create_task(2, 100), node_count=1)
    harness.reclaim("n0", 30, is_drained=True)
    harness.run_for(2)
    assert [release.reason for release in harness.list_messages(Release)] == ["drained"]
    assert (len(harness.starts), harness.queue.killed_slot_s) == (2, 0)


def test_node_with_younger_tasks_is_proposed_instead():
    harness = start_harness(create_task(100), node_count=2, slots=1)
    harness.run_for(20)
    harness.submit(create_task(100))
    harness.run_for(1)
    (_, old_node, _), (_, young_node, _) = harness.starts
    harness.reclaim(old_node, 1)
    harness.run_for(0.5)
    assert harness.list_messages(Propose) == [Propose({old_node: young_node})]


@pytest.mark.parametrize("estimate_s", [3.0, None])
def test_loan_runs_only_tasks_that_end_before_the_return(estimate_s):
    harness = Harness(node_count=1, slots=1)
    harness.submit(create_task(3, 100, estimate_s=estimate_s))
    harness.grant(loan_s=13 + harness.notice_s)
    harness.run_for(17)
    assert (len(harness.starts), harness.queue.counts["succeeded"]) == (3, 3)


def test_loan_runs_only_tasks_that_end_before_its_notice_period():
    harness = Harness(node_count=2, slots=1)
    harness.notice_s = 6.0
    harness.submit(create_task(3, 100, estimate_s=3.0))
    harness.grant("n0", loan_s=19)
    harness.offers = [Offer("short", "loan", ["n1"], harness.now_s + 2, harness.now_s + 10)]
    harness.publish_allocation()
    harness.run_for(21)
    assert (len(harness.starts), harness.queue.counts["succeeded"]) == (3, 3)
    assert harness.list_messages(Accept)[0] == Accept("short", [])


def test_holder_runs_only_tasks_that_end_before_its_notice_period():
    harness = Harness(node_count=1, slots=1, holder=Holder("1"))
    harness.notice_s = 6.0
    harness.submit(create_task(3, 100, estimate_s=3.0))
    harness.grant(lifetime_s=19)
    harness.run_for(18)
    assert (len(harness.starts), harness.queue.counts["succeeded"]) == (3, 3)


def test_node_before_a_maintenance_runs_only_tasks_that_end_in_time():
    harness = Harness(node_count=1, slots=1)
    harness.notice_s = 6.0
    harness.grant(lifetime_s=19)
    harness.grants["n0"] = replace(harness.grants["n0"], has_maintenance=True)
    harness.publish_allocation()
    harness.submit(create_task(3, 100, estimate_s=3.0))
    harness.run_for(18)
    assert (len(harness.starts), harness.queue.counts["succeeded"]) == (3, 3)


def test_node_whose_maintenance_admits_no_task_does_not_meet_the_demand():
    harness = Harness(node_count=1, slots=1)
    harness.grant(lifetime_s=190)
    harness.grants["n0"] = replace(harness.grants["n0"], has_maintenance=True)
    harness.publish_allocation()
    harness.submit(create_task(200, estimate_s=200))
    harness.run_for(10)
    assert (len(harness.starts), harness.pilot.core.negotiator.workload.get_node_demand(math.inf)) == (0, 2)
    window_time_s = harness.grants.pop("n0").end_time_s
    assert harness.list_messages(Renew)[-1].unfit_window_time_s == window_time_s
    harness.publish_allocation()
    harness.run_for(5)
    renew = harness.list_messages(Renew)[-1]
    assert (renew.desired_node_count, renew.unfit_window_time_s) == (1, window_time_s)
    harness.submit(create_task(130, estimate_s=130))  # It has the same shape, and a later rank.
    harness.run_for(5)
    assert harness.list_messages(Renew)[-1].unfit_window_time_s is None


def test_new_holder_starts_a_task_that_can_only_end_in_a_notice_period():
    harness = Harness(node_count=1, holder=Holder("1"))
    harness.notice_s = 20.0
    harness.submit(create_task(90, estimate_s=90))
    harness.grant(lifetime_s=100)
    harness.run_for(5)
    assert len(harness.starts) == 1


def test_killed_attempt_ends_the_demand_for_equally_short_loans():
    harness = Harness(node_count=1)
    harness.submit(create_task(100, 100))
    workload = harness.pilot.core.negotiator.workload
    assert workload.get_node_demand(4) > 0
    harness.grant(loan_s=5)
    harness.run_for(6)
    assert workload.get_node_demand(4) == 0
    assert workload.get_node_demand(60) > 0


def test_stopping_pilot_settles_and_keeps_its_tasks_queued():
    harness = start_harness(create_task(100, 10))
    harness.phase = "stopping"
    for name in harness.nodes:
        harness.revoke(name)
    harness.run_until(lambda: harness.list_messages(Renew)[-1].is_settled)
    queue = harness.replay_log()
    assert (queue.counts["queued"], queue.sessions) == (10, {})
    assert {task.phase for task in queue.unfinished_tasks.values()} == {"queued"}


def test_node_lease_is_renewed_before_the_first_confirmed_pilot_renewal():
    harness = Harness(node_count=1)
    harness.is_scheduler_available = False
    harness.submit(create_task(2 * TIMEOUTS.node_lease_s))
    harness.step()
    harness.grant()
    harness.run_for(2 * TIMEOUTS.node_lease_s + 2)
    assert list_outcomes(harness, 1) == ["exited"]


def test_node_lease_is_renewed_before_the_first_launch():
    harness = Harness(node_count=1)
    harness.submit(create_task(3))
    harness.run_for(1)
    harness.is_scheduler_available = False
    harness.nodes["n0"].is_partitioned = True
    harness.grant()
    harness.run_for(TIMEOUTS.node_lease_s - 0.7)
    harness.nodes["n0"].is_partitioned = False
    harness.run_for(5)
    assert list_outcomes(harness, 1) == ["exited"]


@pytest.mark.parametrize("priority", [0, 1])
def test_only_dependents_wait_for_an_unpublished_result_directory(priority):
    harness = start_harness(create_task(2), node_count=1, slots=8)
    dependent_ids, independent_ids = range(2, 203), range(203, 303)  # Each exceeds the launch window.
    harness.submit(*(create_task(0.1, count, after=(1,), priority=priority) for count in (1, 200)))
    harness.run_until(lambda: harness.queue.get_state(1) == "succeeded")
    harness.queue.unpublished_attempts[1] = ("directory", 1, 1)  # As `Publisher` does within the commit.
    harness.queue.publication_error = "no space"
    harness.submit(create_task(0.1, len(independent_ids)))
    harness.run_until(lambda: harness.queue.get_state(independent_ids[-1]) == "succeeded", timeout_s=30)
    harness.queue.restore_deferred_tasks()
    harness.cancel((2, 2), (150, 150))
    harness.run_for(2)
    assert harness.list_started_ids() == [1, *independent_ids]
    assert "result directory of a dependency" in explain_task(harness.dispatcher, 3).explanation

    del harness.queue.unpublished_attempts[1]
    harness.queue.restore_deferred_tasks()
    harness.run_until_finished()
    assert harness.list_started_ids()[1 + len(independent_ids) :] == sorted(set(dependent_ids) - {2, 150})
    assert {attempt_id.attempt for _, _, attempt_id in harness.starts} == {1}


def test_explanation_of_a_running_task_says_that_its_node_is_silent():
    harness = start_harness(create_task(100), node_count=1)
    assert explain_task(harness.dispatcher, 1).explanation == "running on n0"
    harness.nodes["n0"].is_partitioned = True
    harness.run_for(TIMEOUTS.node_timeout_s / 2)
    assert explain_task(harness.dispatcher, 1).explanation.endswith("whose agent does not answer the pilot")
    harness.run_for(2 * TIMEOUTS.node_timeout_s)
    assert explain_task(harness.dispatcher, 1).explanation.startswith("running on n0, ")
