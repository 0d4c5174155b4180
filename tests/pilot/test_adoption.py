"""A new process of a pilot adopts running tasks, as after a restart of all head machines."""

import pytest

from nodelease.protocol.allocation import Release
from tests.pilot.harness import TIMEOUTS, Harness, create_task

NODE_COUNT = 6


@pytest.fixture
def harness():
    harness = Harness(NODE_COUNT, slots=1)
    harness.submit(create_task(1000, NODE_COUNT))
    harness.grant()
    harness.run_until(lambda: len(harness.starts) == NODE_COUNT)
    harness.commit_now()
    return harness


def list_busy_nodes(harness):
    return [name for name, node in harness.nodes.items() if node.processes]


def test_slow_reconnects_release_only_the_node_that_never_answers(harness):
    *live_names, dead_name = harness.nodes
    harness.start_incarnation()
    harness.pilot.unreachable_nodes = set(harness.nodes)
    for name in live_names:
        harness.run_for(TIMEOUTS.node_timeout_s / 2)
        harness.pilot.unreachable_nodes.remove(name)
    harness.run_for(TIMEOUTS.node_timeout_s + 2)
    assert list_busy_nodes(harness) == live_names
    assert [list(release.nodes) for release in harness.list_messages(Release)] == [[dead_name]]


def test_tasks_outlive_an_outage_of_the_schedulers_and_their_pilot(harness):
    harness.is_scheduler_available, harness.pilot.is_paused = False, True
    harness.run_for(TIMEOUTS.outage_limit_s)
    harness.is_scheduler_available = True
    harness.start_incarnation()
    harness.run_for(2)
    assert list_busy_nodes(harness) == list(harness.nodes)
    assert len(harness.starts) == NODE_COUNT


def test_nodes_extend_their_leases_for_at_most_the_outage_limit(harness):
    harness.is_scheduler_available, harness.pilot.is_paused = False, True
    harness.run_for(TIMEOUTS.outage_limit_s + TIMEOUTS.node_lease_s + 0.2)
    assert list_busy_nodes(harness) == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the file system can revoke a permit")
def test_task_of_a_dead_node_is_repeated_soon_although_the_output_directory_hangs():
    harness = Harness(slots=1)
    harness.submit(create_task(1000))
    harness.grant("n0")
    harness.run_for(3)
    harness.pilot.reaches_permits = harness.nodes["n0"].reaches_permits = False
    harness.nodes["n0"].is_partitioned = True
    harness.nodes["n0"].restart()
    harness.grant("n1")
    harness.run_for(TIMEOUTS.outage_limit_s)
    assert len(harness.starts) == 2


@pytest.mark.parametrize("outage_s", [0, TIMEOUTS.outage_limit_s / 2])
@pytest.mark.parametrize("reaches_permits", [True, False])
def test_task_of_a_node_that_reaches_only_the_file_system_is_repeated_after_its_end(
    outage_s, reaches_permits
):
    harness = Harness(slots=1)
    harness.submit(create_task(1000))
    harness.grant("n0")
    harness.run_for(3)
    harness.is_scheduler_available, harness.pilot.is_paused = False, True
    harness.run_for(outage_s)
    harness.is_scheduler_available = harness.nodes["n0"].is_partitioned = True
    harness.start_incarnation()
    harness.pilot.reaches_permits = reaches_permits
    harness.grant("n1")
    started_at_s = harness.now_s
    harness.run_until(lambda: len(harness.starts) == 2)  # `record_start` checks for an overlap.
    assert (harness.now_s - started_at_s < TIMEOUTS.outage_limit_s) == reaches_permits
