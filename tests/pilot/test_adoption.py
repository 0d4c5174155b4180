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


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="K-30: only a leader or the pilot renews a node lease"
)
def test_tasks_outlive_an_outage_of_the_schedulers_and_their_pilot(harness):
    harness.is_scheduler_available, harness.pilot.is_paused = False, True
    harness.run_for((TIMEOUTS.node_lease_s + TIMEOUTS.outage_limit_s) / 2)
    harness.is_scheduler_available = True
    harness.start_incarnation()
    harness.run_for(2)
    assert list_busy_nodes(harness) == list(harness.nodes)
    assert len(harness.starts) == NODE_COUNT
