"""Attempts whose processes have ended, and whose output is not saved."""

import asyncio

import pytest

from nodelease.agent import outcome_delivery
from nodelease.directory_markers import write_site_id
from nodelease.pilot.output import read_output
from nodelease.pilot.queue.results import list_output_paths
from nodelease.protocol.attempts import UNCOLLECTED_OUTPUT_ERROR, AttemptId, Outcome
from tests.pilot.calls import describe_task
from tests.pilot.harness import Harness, create_task
from tests.pilot.test_dispatch import list_outcomes, start_harness


def add_unsaved_outcome(harness, task_id):
    node, attempt_id = harness.nodes["n0"], AttemptId(task_id, 1)
    node.processes.pop(attempt_id, None)
    outcome = Outcome(attempt_id, node.epoch, "exited", 0, 0.0)
    node.apply(node.fence.handle_unsaved_outcome("queue", outcome, harness.now_s))
    return outcome


def save_outcome(harness, outcome):
    node = harness.nodes["n0"]
    node.apply(node.fence.handle_saved_outcome(outcome, harness.now_s))
    harness.run_for(2)


def test_a_bounded_number_of_unsaved_attempts_give_up_their_slots(monkeypatch):
    monkeypatch.setattr(outcome_delivery, "MAX_SLOW_SAVE_COUNT", 2)
    harness = start_harness(create_task(1000, 9), node_count=1, slots=1)
    outcomes = []
    for task_id in (1, 2, 3):
        assert harness.list_started_ids()[-1] == task_id
        outcomes.append(add_unsaved_outcome(harness, task_id))
        harness.run_for(2)
    assert harness.list_started_ids() == [1, 2, 3]
    save_outcome(harness, outcomes[0])
    assert harness.list_started_ids() == [1, 2, 3, 4]
    harness.start_incarnation()
    harness.run_for(10)
    for outcome in outcomes[1:]:
        save_outcome(harness, outcome)
    assert harness.list_started_ids() == [1, 2, 3, 4]
    assert harness.dispatcher.granted_sessions["n0"].used_slots == 1
    assert harness.queue.counts["succeeded"] == 3


@pytest.mark.parametrize("is_placement_lost", [False, True])
def test_unsaved_attempt_of_a_former_agent_holds_no_other_task(is_placement_lost):
    harness = Harness(node_count=2, slots=2)
    harness.submit(create_task(2, 2), create_task(1000, 2))
    harness.grant("n0")
    harness.run_for(1)
    harness.is_store_available = not is_placement_lost
    harness.run_until(lambda: len(harness.starts) == 4)
    harness.is_store_available = True
    if is_placement_lost:
        harness.start_incarnation()
        assert harness.dispatcher.held_task_ids == {3, 4}
    harness.restart_node("n0")
    outcome = add_unsaved_outcome(harness, 3)
    harness.grant("n1")
    harness.run_for(5)
    assert harness.list_started_ids() == [1, 2, 3, 4, 4]
    save_outcome(harness, outcome)
    tasks = [describe_task(harness.queue, task_id) for task_id in (3, 4)]
    assert [(task.state, task.attempt_count) for task in tasks] == [("succeeded", 1), ("running", 2)]


@pytest.mark.parametrize("has_agent_survived", [False, True])
def test_lost_attempt_names_its_output_files(tmp_path, has_agent_survived):
    harness = start_harness(create_task(1000), node_count=1)
    if has_agent_survived:
        node = harness.nodes["n0"]
        node.processes.clear()
        node.apply(node.fence.handle_containment_end(harness.now_s))
    else:
        harness.restart_node("n0")
    harness.run_for(2)
    assert list_outcomes(harness, 1) == ["lost"]
    history = harness.queue.tasks[1].history
    assert list_output_paths(history) == ["/tasks/queue/1.1.stdout", "/tasks/queue/1.1.stderr"]
    (tmp_path / "tasks/queue").mkdir(parents=True)
    (tmp_path / "tasks/queue/1.1.stdout").write_text("saved")
    outcome = history[0].outcome
    write_site_id([tmp_path])
    assert asyncio.run(read_output(outcome.stdout, 0, str(tmp_path))) == b"saved"
    assert UNCOLLECTED_OUTPUT_ERROR.encode() in asyncio.run(read_output(outcome.stderr, 0, str(tmp_path)))
