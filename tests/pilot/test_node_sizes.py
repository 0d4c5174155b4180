import math
import re
from functools import reduce

import pytest

from nodelease.pilot.queue.task_queue import TaskQueue
from nodelease.protocol.errors import InvalidInputError
from nodelease.protocol.node import NodeDescription
from nodelease.scheduler.node_sizes import add_node_size
from tests.pilot.calls import submit_tasks
from tests.pilot.harness import Harness, create_task

MIXED_NODES = [(4, 1000, 0), (64, 8000, 0), (8, 4000, 2), (64, 8000, 0), (8, 4000, 1)]


def list_sizes(nodes):
    return reduce(add_node_size, (NodeDescription("host:1", *node) for node in nodes), [])


def test_only_the_largest_nodes_are_listed():
    assert list_sizes(MIXED_NODES) == [(64, 8000, 0), (8, 4000, 2)]
    assert list_sizes([(4, 1000, 0), (4, 0, 0), (4, 9000, 0)]) == [(4, 0, 0)]


@pytest.mark.parametrize(
    ("fields", "expected_message"),
    [
        ({"slots": 65}, "tasks[1].slots=65 fits no node: the largest has 64"),
        ({"memory_mb": 8001}, "tasks[1].memory_mb=8001 fits no node: the largest has 8000"),
        ({"gpus": 3}, "tasks[1].gpus=3 fits no node: the largest has 2"),
        (
            {"slots": 9, "gpus": 1},
            "slots=9 and tasks[1].gpus=1 together fit no node: the largest have (64 slots, ",
        ),
    ],
)
def test_task_that_fits_no_node_rejects_the_whole_submission(fields, expected_message):
    queue = TaskQueue()
    with pytest.raises(InvalidInputError, match=re.escape(expected_message)):
        submit_tasks(queue, create_task(1), create_task(1, **fields), node_sizes=list_sizes(MIXED_NODES))
    assert queue.position == 0


@pytest.mark.parametrize("nodes", [[], [(8, 0, 2)], [(8, 4000, 2)]], ids=["none", "no_memory", "exact"])
def test_task_that_may_fit_is_accepted_and_its_retry_outlives_the_node(nodes):
    queue, task = TaskQueue(), create_task(1, slots=8, memory_mb=4000, gpus=2)
    assert not submit_tasks(queue, task, node_sizes=list_sizes(nodes)).is_duplicate
    assert submit_tasks(queue, task, node_sizes=[(1, 0, 0)]).is_duplicate


@pytest.mark.parametrize("has_node_sizes", [True, False])
def test_pilot_asks_for_another_node_only_while_no_waiting_task_fits_its_own(has_node_sizes):
    harness = Harness(node_count=1, slots=4)
    harness.grant()
    harness.submit(create_task(100), create_task(1, gpus=1))
    harness.run_for(5)
    core = harness.pilot.core
    core.negotiator.node_sizes = [(4, 0, 2)] if has_node_sizes else []
    assert core.workload.get_node_demand(math.inf) == 2
    core.negotiator.node_sizes = [(4, 0, 0)]
    assert core.workload.get_node_demand(math.inf) == 1


def test_tasks_of_an_unknown_node_size_add_no_demand_while_smaller_tasks_wait():
    harness = Harness(node_count=1, slots=4)
    harness.grant()
    harness.submit(create_task(100, 5), create_task(1, 20, slots=64))
    harness.run_for(5)
    harness.pilot.core.negotiator.node_sizes = []  # As with `refuses_oversized_tasks = false`.
    assert harness.pilot.core.workload.get_node_demand(math.inf) == 2
