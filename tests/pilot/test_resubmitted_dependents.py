"""The dependents that a resubmission copies."""

from nodelease.pilot.queue.records import Admitted, Ended, Placed
from nodelease.protocol.attempts import AttemptId, Outcome
from tests.pilot.harness import Harness, create_task
from tests.pilot.test_resubmissions import fail_tasks, list_started_originals, resubmit


def test_dependent_is_copied_although_its_id_precedes_the_cancelled_copy_of_a_dependency():
    dependencies = {"fetch": (), "align": ("fetch",), "calibrate": (), "merge": ("align", "calibrate")}
    harness = fail_tasks(*(create_task(0.1, key=key, after=after) for key, after in dependencies.items()))
    harness.nodes["n0"].is_broken = True
    resubmit(harness, (1, 1))
    harness.run_until_finished()
    harness.nodes["n0"].is_broken, start_count = False, len(harness.starts)
    resubmit(harness)
    assert sorted(list_started_originals(harness, start_count)) == [1, 2, 3, 4]


def test_dependent_of_a_large_unfinished_array_is_copied():
    harness, failure_count = Harness(), 10_000
    harness.submit(create_task(1, 120_000, key="slices"), create_task(1, after=("slices",)))
    for task_id in range(1, failure_count + 1):
        harness.queue.append(Admitted(task_id))
        harness.queue.append(Placed(task_id, "n0", 1))
        harness.queue.append(Ended(Outcome(AttemptId(task_id, 1), 1, "exited", 1, 1.0)))
    assert resubmit(harness).task_count == failure_count + 1
