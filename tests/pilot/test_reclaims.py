"""What a pilot does on a node between its reclaim and its SIGKILL."""

import pytest

from nodelease.protocol.allocation import Propose, Release
from nodelease.protocol.node import Revoke
from tests.pilot.world import TIMEOUTS, World, create_task

NOTICE_S = 5 * TIMEOUTS.node_lease_s


@pytest.fixture
def signalled_world():
    """Task 1 ignores the signal on n0, whose notice period has just started. n1 is free."""
    world = World(slots=1)
    world.submit(create_task(1000))
    world.grant("n0")
    world.run_for(1)
    del world.grants["n0"]
    world.nodes["n0"].send(Revoke(world.take_number(), world.now_s, world.now_s + NOTICE_S))
    world.grant("n1")
    return world


@pytest.mark.parametrize("is_pilot_replaced", [False, True])
def test_notice_period_outlasts_the_node_lease(signalled_world, is_pilot_replaced):
    world = signalled_world
    world.run_for(NOTICE_S / 2)
    if is_pilot_replaced:
        world.start_incarnation()
    world.run_for(NOTICE_S / 2 - 1)
    assert world.nodes["n0"].processes and not world.nodes["n1"].processes
    world.run_for(2)
    assert world.nodes["n1"].processes and not world.nodes["n0"].processes


def test_node_that_is_cut_off_in_its_notice_period_is_empty_before_the_next_attempt(signalled_world):
    world = signalled_world
    world.run_for(2 * TIMEOUTS.node_lease_s)
    world.nodes["n0"].is_cut_off = True
    world.run_until(lambda: world.nodes["n1"].processes, timeout_s=2 * TIMEOUTS.node_lease_s)
    assert not world.nodes["n0"].processes


def test_reclaimed_node_runs_tasks_that_end_before_the_signal():
    world = World(node_count=1, slots=1)
    world.submit(create_task(5, 100, estimate_s=5))
    world.grant()
    world.run_for(1)
    world.reclaim("n0", 19)  # The signal comes after 17 s.
    world.run_until(lambda: world.list_messages(Release), timeout_s=18)
    assert (len(world.starts), world.queue.counts["succeeded"], world.queue.killed_slot_s) == (3, 3, 0)


def test_reclaimed_node_starts_the_longest_task_that_fits():
    world = World(node_count=1, slots=1)
    world.submit(*(create_task(duration_s, estimate_s=duration_s) for duration_s in (3, 1, 100, 10)))
    world.grant()
    world.run_for(1)
    world.reclaim("n0", 20)
    world.run_for(20)
    assert world.list_started_ids() == [1, 4, 2]


def test_node_that_became_cheaper_is_proposed_just_before_the_signal():
    world = World(slots=1)
    world.submit(create_task(1000), create_task(25), create_task(1000))
    world.grant()
    world.run_for(1)
    (_, reclaimed_node, _), (_, other_node, _) = world.starts
    world.reclaim(reclaimed_node, 30)
    world.run_for(26)
    assert not world.list_messages(Propose)
    world.run_for(1.5)
    assert world.list_messages(Propose) == [Propose({reclaimed_node: other_node})]


def test_empty_node_takes_new_tasks_until_the_next_owner_needs_it():
    world = World(node_count=1)
    world.grant()
    world.reclaim("n0", 60, needed_time_s=world.now_s + 30)
    world.run_for(10)
    world.submit(create_task(5, estimate_s=5))
    world.run_for(15)
    assert (world.queue.counts["succeeded"], world.list_messages(Release)) == (1, [])
    world.run_for(5)
    assert [release.reason for release in world.list_messages(Release)] == ["drained"]


def test_reclaimed_node_tries_a_task_if_many_earlier_ones_would_have_fitted():
    world = World(node_count=1, slots=1)
    world.submit(*map(create_task, (40, 2, 2, 2, 2)))
    world.grant()
    world.run_until(lambda: len(world.starts) == 4)
    world.reclaim("n0", 10)
    world.run_for(7)
    assert world.queue.counts["succeeded"] == 5
