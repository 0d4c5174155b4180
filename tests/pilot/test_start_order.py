"""A waiting task keeps only what it needs, and no task of a lower priority takes that."""

import pytest
from msgspec.structs import replace

from nodelease.pilot import views
from nodelease.pilot.dispatch.placement import MAX_PUBLICATION_WAIT_S
from nodelease.pilot.queue.records import Ended
from nodelease.protocol.coroutines import run_synchronously
from nodelease.results.directories import STAGING_VARIABLE
from tests.pilot.harness import Harness, create_task


@pytest.mark.parametrize("resources", [{"gpus": 1}, {"memory_mb": 600}], ids=["gpu", "memory"])
def test_backlog_for_one_resource_leaves_the_other_slots_to_later_tasks(resources):
    harness = Harness(node_count=1, slots=8, gpus=1, memory_mb=1000)
    harness.submit(create_task(30, 6, **resources), create_task(1000, 20))
    harness.grant()
    harness.run_for(2)
    assert harness.list_started_ids() == [1, *range(7, 14)]
    harness.run_for(5 * 31)
    assert harness.list_started_ids()[8:] == [2, 3, 4, 5, 6]


def test_later_tasks_leave_the_slots_that_the_waiting_task_needs_beside_its_gpu():
    harness = Harness(node_count=1, slots=8, gpus=1)
    harness.submit(create_task(30, gpus=1), create_task(30, gpus=1, slots=4), create_task(1000, 20))
    harness.grant()
    harness.run_for(2)
    assert harness.list_started_ids() == [1, 3, 4, 5, 6]
    assert "kept for a task" in run_synchronously(views.explain_task(harness.dispatcher, 7)).explanation
    harness.run_for(30)
    assert harness.list_started_ids()[5:] == [2]


def start_backlog(slots):
    harness = Harness(node_count=1, slots=slots)
    harness.submit(create_task(10), create_task(1000, 200))
    harness.grant()
    harness.run_for(1)
    return harness


def create_chain(length, **fields):
    return [
        create_task(0.1, priority=10, key=str(index), after=(str(index - 1),) if index else (), **fields)
        for index in range(length)
    ]


@pytest.mark.parametrize("fields", [{}, {"estimate_s": 0.1}], ids=["same_shape", "other_shape"])
def test_dependent_of_a_higher_priority_gets_the_slot_of_its_parent(fields):
    harness = start_backlog(slots=2)
    harness.submit(*create_chain(5, **fields))
    harness.run_for(15)
    assert harness.list_started_ids() == [1, 2, *range(202, 207), 3]


def test_task_that_waits_for_its_commit_keeps_only_one_slot():
    harness = Harness(node_count=1, slots=4)
    harness.submit(*create_chain(2)[:1], create_task(0.1, 3), create_task(1000, 200), create_chain(2)[1])
    harness.grant()
    harness.run_until(lambda: len(harness.starts) == 4)
    harness.is_store_available = False
    harness.run_for(2)
    assert harness.list_started_ids()[4:] == [5, 6, 7]
    harness.is_store_available = True
    harness.run_for(1)
    assert harness.list_started_ids()[7] == 205


@pytest.mark.parametrize(("publication_s", "expected_id"), [(1, 202 + 1), (MAX_PUBLICATION_WAIT_S + 1, 2)])
def test_slot_waits_briefly_for_the_publication_of_the_parent(publication_s, expected_id):
    harness = start_backlog(slots=1)
    parent, dependent = create_chain(2)
    harness.submit(replace(parent, environment={STAGING_VARIABLE: "/results/.attempts-p"}), dependent)
    harness.run_until(lambda: (task := harness.queue.tasks.get(202)) and task.is_staged)
    harness.run_for(publication_s)
    harness.queue.append(Ended(harness.queue.tasks[202].history[-1].outcome))
    harness.run_for(0.5)
    assert harness.list_started_ids()[:3] == [1, 202, expected_id]


def test_new_nodes_start_no_lower_priority_while_a_higher_one_of_another_shape_waits():
    harness = Harness(node_count=50, slots=8)
    harness.submit(create_task(1000, 1000, memory_mb=1), create_task(1000, 1000, priority=10))
    harness.grant()
    harness.run_for(2)
    assert sorted(harness.list_started_ids()) == list(range(1001, 1401))
