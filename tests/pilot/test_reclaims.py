"""What a pilot does on a node between its reclaim and its SIGKILL."""

import pytest

from nodelease.protocol.allocation import Propose, Release
from nodelease.protocol.node import Revoke
from tests.pilot.harness import TIMEOUTS, Harness, create_task

NOTICE_S = 5 * TIMEOUTS.node_lease_s


@pytest.fixture
def signalled_harness():
    """Task 1 ignores the signal on n0, whose notice period has just started. n1 is free."""
    harness = Harness(slots=1)
    harness.submit(create_task(1000))
    harness.grant("n0")
    harness.run_for(1)
    del harness.grants["n0"]
    harness.nodes["n0"].send(Revoke(harness.take_number(), harness.now_s, harness.now_s + NOTICE_S))
    harness.grant("n1")
    return harness


@pytest.mark.parametrize("is_pilot_replaced", [False, True])
def test_notice_period_outlasts_the_node_lease(signalled_harness, is_pilot_replaced):
    harness = signalled_harness
    harness.run_for(NOTICE_S / 2)
    if is_pilot_replaced:
        harness.start_incarnation()
    harness.run_for(NOTICE_S / 2 - 1)
    assert harness.nodes["n0"].processes and not harness.nodes["n1"].processes
    harness.run_for(2)
    assert harness.nodes["n1"].processes and not harness.nodes["n0"].processes


def test_node_that_is_cut_off_in_its_notice_period_is_empty_before_the_next_attempt(signalled_harness):
    harness = signalled_harness
    harness.run_for(2 * TIMEOUTS.node_lease_s)
    harness.nodes["n0"].is_partitioned = True
    harness.run_until(lambda: harness.nodes["n1"].processes, timeout_s=2 * TIMEOUTS.node_lease_s)
    assert not harness.nodes["n0"].processes


def test_reclaimed_node_runs_tasks_that_end_before_the_signal():
    harness = Harness(node_count=1, slots=1)
    harness.submit(create_task(5, 100, estimate_s=5))
    harness.grant()
    harness.run_for(1)
    harness.reclaim("n0", 19)  # The signal comes after 17 s.
    harness.run_until(lambda: harness.list_messages(Release), timeout_s=18)
    assert (len(harness.starts), harness.queue.counts["succeeded"], harness.queue.killed_slot_s) == (3, 3, 0)


def test_reclaimed_node_starts_the_longest_task_that_fits():
    harness = Harness(node_count=1, slots=1)
    harness.submit(*(create_task(duration_s, estimate_s=duration_s) for duration_s in (3, 1, 100, 10)))
    harness.grant()
    harness.run_for(1)
    harness.reclaim("n0", 20)
    harness.run_for(20)
    assert harness.list_started_ids() == [1, 4, 2]


def test_node_that_became_cheaper_is_proposed_just_before_the_signal():
    harness = Harness(slots=1)
    harness.submit(create_task(1000), create_task(25), create_task(1000))
    harness.grant()
    harness.run_for(1)
    (_, reclaimed_node, _), (_, other_node, _) = harness.starts
    harness.reclaim(reclaimed_node, 30)
    harness.run_for(26)
    assert not harness.list_messages(Propose)
    harness.run_for(1.5)
    assert harness.list_messages(Propose) == [Propose({reclaimed_node: other_node})]


def test_empty_node_takes_new_tasks_until_the_next_owner_needs_it():
    harness = Harness(node_count=1)
    harness.grant()
    harness.reclaim("n0", 60, needed_time_s=harness.now_s + 30)
    harness.run_for(10)
    harness.submit(create_task(5, estimate_s=5))
    harness.run_for(15)
    assert (harness.queue.counts["succeeded"], harness.list_messages(Release)) == (1, [])
    harness.run_for(5)
    assert [release.reason for release in harness.list_messages(Release)] == ["drained"]


def test_reclaimed_node_tries_a_task_if_many_earlier_ones_would_have_fitted():
    harness = Harness(node_count=1, slots=1)
    harness.submit(*map(create_task, (40, 2, 2, 2, 2)))
    harness.grant()
    harness.run_until(lambda: len(harness.starts) == 4)
    harness.reclaim("n0", 10)
    harness.run_for(7)
    assert harness.queue.counts["succeeded"] == 5
