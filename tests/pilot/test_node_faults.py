"""A node's fault is not the task's, and a task's fault is not the node's."""

import random

import pytest

from nodelease.pilot.dispatch.retries import LAST_ATTEMPT_WAIT_S
from nodelease.pilot.queue.attempt_limits import MAX_NODE_ERROR_COUNT, MAX_OOM_SUSPECT_COUNT
from nodelease.protocol.allocation import Accept, Offer, Release, Renew
from tests.pilot.calls import explain_task
from tests.pilot.harness import MISSING_DIRECTORY_EXIT_CODE, TIMEOUTS, Harness, create_task


def start_harness(*specs, broken_nodes=(), node_error="", **options):
    harness = Harness(**options)
    for name in broken_nodes:
        harness.nodes[name].is_broken, harness.nodes[name].node_error = True, node_error
    harness.submit(*specs)
    harness.grant()
    return harness


def get_faulty_nodes(harness):
    return {node for r in harness.list_messages(Release) if r.reason == "faulty" for node in r.nodes}


@pytest.mark.parametrize(("node_count", "broken_nodes"), [(2, ["n0"]), (8, ["n3"]), (8, ["n0", "n1", "n2"])])
def test_broken_nodes_fail_no_task_with_retries_and_are_released_as_faulty(node_count, broken_nodes):
    harness = start_harness(
        create_task(1, 200, retries=len(broken_nodes)), broken_nodes=broken_nodes, node_count=node_count
    )
    harness.run_until_finished()
    assert harness.queue.counts["succeeded"] == 200
    assert get_faulty_nodes(harness) == set(broken_nodes)
    assert "exit code 1" in harness.list_messages(Release)[0].detail


def test_broken_node_fails_few_tasks_without_retries_before_any_success():
    harness = start_harness(create_task(600, 2000), broken_nodes=["n0"], node_count=4)
    harness.run_for(500)
    assert 0 < harness.queue.counts["failed"] < 20
    assert "n0 starts fewer tasks" in harness.list_messages(Renew)[-1].wait_reason


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a failure is final before the node is judged")
def test_broken_node_fails_no_task_without_retries():
    harness = start_harness(create_task(1, 200), broken_nodes=["n0"])
    harness.run_until_finished()
    assert harness.queue.counts["succeeded"] == 200


@pytest.mark.parametrize(
    ("kill_count", "expected_state"),
    [(1, "succeeded"), (MAX_OOM_SUSPECT_COUNT, "succeeded"), (1000, "failed")],
)
def test_exit_with_0_beside_an_oom_kill_uses_no_retry_up_to_a_limit(kill_count, expected_state):
    harness = start_harness(create_task(1), node_count=1)
    harness.nodes["n0"].oom_suspect_count = kill_count
    harness.run_until_finished()
    assert harness.queue.counts[expected_state] == 1
    assert len(harness.starts) == min(kill_count, MAX_OOM_SUSPECT_COUNT) + 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the suspects of a kill run together again")
def test_task_beside_one_that_loses_a_child_to_the_oom_killer_in_each_attempt_succeeds():
    """Task 1 is the cause, so an attempt of task 2 is a suspect only if it has run beside task 1."""
    harness = start_harness(create_task(1, 2), node_count=1)
    node = harness.nodes["n0"]

    def count_suspects():
        task_ids = [attempt_id.task_id for attempt_id in node.processes]
        node.oom_suspect_count = len(task_ids) if 1 in task_ids else 0
        return harness.queue.counts["failed"] + harness.queue.counts["succeeded"] == 2

    harness.run_until(count_suspects)
    assert harness.queue.counts["succeeded"] == 1


def test_faulty_node_is_declined_if_the_scheduler_offers_it_again():
    harness = start_harness(create_task(1, 500, retries=1), broken_nodes=["n0"], node_count=3)
    harness.run_until(lambda: get_faulty_nodes(harness))
    harness.offers = [Offer("o1", "regrow", ["n0", "n9"], harness.now_s + 2)]
    harness.publish_allocation()
    harness.step()
    assert harness.list_messages(Accept)[0].nodes == ["n9"]


def test_task_that_fails_everywhere_takes_no_node_and_is_not_slowed():
    durations_s = []
    for exit_code in (0, 1):
        harness = start_harness(create_task(0.1, 600, exit_code), node_count=4)
        harness.run_until_finished()
        durations_s.append(harness.starts[-1][0] - harness.starts[0][0])
        assert not harness.list_messages(Release)
    assert durations_s[1] <= durations_s[0] + 0.5


@pytest.mark.parametrize("failure_rate", [0.1, 0.5, 0.9])
def test_tasks_that_fail_at_random_take_no_node(failure_rate):
    generator = random.Random(1)
    specs = [
        create_task(0, exit_code=1)
        if generator.random() < failure_rate
        else create_task(generator.uniform(1, 3))
        for _ in range(1000)
    ]
    harness = start_harness(*specs, node_count=6)
    harness.run_until_finished()
    assert not harness.list_messages(Release)


def test_failing_program_is_not_slowed_by_the_successes_of_another():
    harness = start_harness(create_task(1000, slots=2), node_count=2)
    harness.run_for(1)
    harness.submit(create_task(0, 100, exit_code=1))
    harness.run_until(lambda: harness.queue.counts["failed"] == 100, timeout_s=20)


def test_last_retry_waits_for_another_node_while_later_tasks_pass_it():
    harness = Harness(node_count=2, slots=1)
    harness.submit(create_task(100))
    harness.grant("n1")
    harness.run_for(1)
    harness.submit(create_task(1, exit_code=1, retries=1), create_task(1, exit_code=2))
    harness.grant("n0")
    harness.run_for(90)
    assert explain_task(harness.dispatcher, 2).explanation.endswith("another node than n0")
    harness.run_until_finished()
    assert [(node, each.task_id) for _, node, each in harness.starts[1:]] == [("n0", 2), ("n0", 3), ("n1", 2)]


@pytest.mark.parametrize("task_count", [1, 2, 3])
def test_last_retry_does_not_wait_forever_for_a_busy_node(task_count):
    harness = Harness(node_count=2, slots=1)
    harness.submit(create_task(10_000))
    harness.grant("n1")
    harness.run_for(1)
    harness.submit(create_task(1, task_count, exit_code=1, retries=1))
    harness.grant("n0")
    harness.run_for(LAST_ATTEMPT_WAIT_S + 10)
    assert harness.list_started_ids().count(2) == 2


def test_node_with_a_long_streak_starts_last_attempts_at_growing_intervals():
    harness = Harness(node_count=2, slots=2)
    harness.submit(create_task(10_000, slots=2))
    harness.grant("n1")
    harness.run_for(1)
    harness.submit(create_task(1, 20, exit_code=1, retries=1))
    harness.grant("n0")
    failed_counts = []
    for _ in range(5):
        harness.run_for(LAST_ATTEMPT_WAIT_S + 10)
        failed_counts.append(harness.queue.counts["failed"])
    assert failed_counts == [1, 2, 2, 3, 3]


def test_retry_uses_the_same_node_at_once_if_there_is_no_other():
    harness = start_harness(create_task(0, exit_code=1, retries=3), node_count=1)
    harness.run_until(lambda: harness.queue.counts["failed"], timeout_s=5)
    assert len(harness.starts) == 4


@pytest.mark.parametrize("outage_s", [3, 300])
def test_failure_of_the_account_lookup_on_all_nodes_fails_no_task(outage_s):
    names = [f"n{index}" for index in range(8)]
    harness = start_harness(create_task(0.1, 300), broken_nodes=names, node_error="no account", node_count=8)
    harness.run_for(outage_s)
    assert "no account" in harness.list_messages(Renew)[-1].wait_reason
    assert len(harness.starts) < 8 * 30
    for node in harness.nodes.values():
        node.is_broken, node.node_error = False, ""
    harness.run_until_finished()
    assert harness.queue.counts["succeeded"] == 300
    assert not harness.list_messages(Release)


def test_node_that_cannot_start_tasks_is_faulty_and_uses_no_retry():
    harness = start_harness(create_task(1, 100), broken_nodes=["n0"], node_error="EIO", node_count=3)
    harness.run_until_finished()
    assert (harness.queue.counts["succeeded"], get_faulty_nodes(harness)) == (100, {"n0"})
    harness.commit_now()
    assert harness.replay_log().counts == harness.queue.counts


def test_task_that_no_node_can_start_ends_with_the_cause():
    harness = start_harness(create_task(1), broken_nodes=["n0", "n1"], node_error="no account")
    harness.run_until(lambda: harness.queue.counts["failed"], timeout_s=1000)
    task = explain_task(harness.dispatcher, 1)
    assert [attempt.outcome for attempt in task.attempts] == ["not_started"] * MAX_NODE_ERROR_COUNT
    assert task.reason.endswith("no account")
    assert not harness.list_messages(Release)


@pytest.mark.parametrize("is_scheduler_available", [True, False])
def test_stalled_connection_is_replaced_before_anything_is_lost(is_scheduler_available):
    harness = start_harness(create_task(2, 4), node_count=1)
    harness.run_for(1)
    harness.pilot.links["n0"].is_stalled, harness.is_scheduler_available = True, is_scheduler_available
    harness.run_until(lambda: harness.queue.counts["succeeded"] == 4, timeout_s=2 * TIMEOUTS.node_lease_s)
    assert len(harness.starts) == 4
    assert not harness.list_messages(Release)


def test_node_that_the_pilot_cannot_reach_is_named_with_its_address():
    harness = start_harness(create_task(1), node_count=1)
    harness.pilot.unreachable_nodes.add("n0")
    harness.run_until(lambda: harness.list_messages(Release))
    assert "host:1 does not answer" in harness.list_messages(Release)[0].detail
    assert any("n0 at host:1 does not answer" in r.wait_reason for r in harness.list_messages(Renew))


def test_missing_working_directory_fails_soon_and_delays_no_other_program():
    spec = create_task(0, 20, MISSING_DIRECTORY_EXIT_CODE, slots=2, working_directory="/misspelled")
    harness = start_harness(spec, node_count=4)
    harness.run_for(1)
    harness.submit(create_task(0.1, 100))
    harness.run_until(lambda: harness.queue.counts["failed"] == 20, timeout_s=15)
    assert harness.queue.counts["succeeded"] == 100
    assert not harness.list_messages(Release)


def test_one_retry_is_enough_with_several_broken_nodes():
    harness = start_harness(create_task(10, 200, retries=1), broken_nodes=["n1", "n2", "n3"], node_count=8)
    harness.run_until_finished()
    assert harness.queue.counts["succeeded"] == 200


@pytest.mark.parametrize("is_restarted", [False, True])
def test_task_outlasts_a_lost_mount_of_a_working_directory_that_has_existed(is_restarted):
    harness = start_harness(create_task(0.1, working_directory="/mount"))
    harness.run_until_finished()
    if is_restarted:
        harness.commit_now()
        harness.start_incarnation()
    harness.submit(create_task(0, 1, MISSING_DIRECTORY_EXIT_CODE, working_directory="/mount"))
    harness.submit(create_task(0, 1, MISSING_DIRECTORY_EXIT_CODE, working_directory="/misspelled"))
    harness.run_for(300)
    assert [harness.queue.get_state(task_id) == "failed" for task_id in (2, 3)] == [False, True]


def test_without_retries_only_the_tasks_that_reveal_a_broken_node_fail():
    harness = start_harness(create_task(10, 200), broken_nodes=["n0"], node_count=8)
    harness.run_until_finished()
    failed_ids = {task.id for task in harness.queue.tasks.values() if task.phase == "failed"}
    assert failed_ids == {attempt_id.task_id for _, node, attempt_id in harness.starts if node == "n0"}
    assert 0 < len(failed_ids) <= 20 and len(harness.starts) == 200
    assert get_faulty_nodes(harness) == {"n0"}
