from functools import partial

import pytest

from nodelease.protocol.allocation import Allocation
from tests.pilot.harness import Harness, create_task


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="nobody knows which admitted tasks a lost node has started"
)
def test_loss_of_a_pilot_and_a_node_counts_only_attempts_that_started():
    harness = Harness(node_count=1, slots=1)
    harness.submit(create_task(100, 10))
    harness.grant()
    harness.run_for(2)
    harness.restart_node("n0")
    harness.start_incarnation()
    harness.run_for(20)
    tasks = harness.queue.tasks.values()
    counted_ids = {task.id for task in tasks if task.history or task.unlocated_attempt_count}
    assert counted_ids == set(harness.list_started_ids())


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
