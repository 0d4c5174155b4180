from functools import partial

import pytest

from nodelease.config import Policy
from nodelease.protocol.allocation import Allocation
from tests.pilot.calls import describe_task
from tests.pilot.harness import Harness, create_task


def test_attempt_count_is_an_upper_bound_after_the_loss_of_a_pilot_and_a_node():
    harness = Harness(node_count=1, slots=1)
    harness.submit(create_task(10, 10))
    harness.grant()
    harness.run_for(2)
    harness.restart_node("n0")
    harness.start_incarnation()
    harness.run_for(20)
    harness.grant()
    harness.run_until_finished()
    tasks = [describe_task(harness.queue, task_id) for task_id in range(1, 11)]
    assert {task.attempt_count - harness.list_started_ids().count(task.id) for task in tasks} == {0, 1}
    assert {task.state for task in tasks} == {"succeeded"}  # No task has a retry.


def test_lost_work_after_a_crash_of_the_site_excludes_the_downtime(monkeypatch):
    harness = Harness(node_count=1, slots=1)
    harness.submit(create_task(10_000))
    harness.grant()
    harness.run_for(20)
    harness.restart_node("n0")
    period_s = (harness.now_s, harness.now_s + 600)
    harness.now_s += 600
    monkeypatch.setattr("tests.pilot.harness.Allocation", partial(Allocation, unobserved_period_s=period_s))
    harness.start_incarnation()
    harness.run_for(2)
    assert harness.queue.killed_slot_s == pytest.approx(20, abs=2)


def test_attempt_of_a_former_batch_job_is_reclaimed_and_not_lost(monkeypatch):
    harness = Harness(node_count=1, slots=1)
    harness.submit(create_task(10_000))
    harness.grant()
    harness.run_for(20)
    harness.restart_node("n0")
    monkeypatch.setattr("tests.pilot.harness.Policy", partial(Policy, allocation_start_time=harness.now_s))
    harness.start_incarnation()
    harness.run_for(2)
    assert [attempt.outcome.kind for attempt in harness.queue.tasks[1].history] == ["reclaimed"]
