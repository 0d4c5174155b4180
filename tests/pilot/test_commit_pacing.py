import pytest

from nodelease.pilot.core import COMMIT_INTERVAL_S
from nodelease.pilot.dispatch.window import EXTRA_SLOT_COUNT, MAX_EXTRA_TASK_COUNT
from nodelease.pilot.queue.submissions import append_tasks
from nodelease.protocol.tasks import Submission
from tests.pilot.harness import Harness, create_task


def start_paced_harness():
    """Return a busy harness in which a commit has just ended, and one more is needed."""
    harness = Harness(node_count=2)
    harness.submit(create_task(100, 500))
    harness.grant("n0")
    harness.run_for(1)
    harness.dispatcher.handle_commit(harness.pilot.core.start_commit(harness.queue)[1])
    harness.queue.append_barrier()
    return harness


def add_urgent_task(harness):
    submission = Submission(key="urgent", tasks=[create_task(100, priority=5)])
    append_tasks(harness.queue, submission)


def drain_window(harness):
    for _ in range(EXTRA_SLOT_COUNT - 4):
        harness.dispatcher.window.take_task(*harness.dispatcher.window.list_candidates()[0])


CASES = {  # Test ID: (action, elapsed_s, is_due)
    "nothing_waits": (lambda harness: None, COMMIT_INTERVAL_S / 2, False),
    "interval_has_passed": (lambda harness: None, COMMIT_INTERVAL_S, True),
    "client_waits": (lambda harness: harness.pilot.core.request_commit(harness.queue), 0, True),
    "new_session": (lambda harness: harness.grant("n1"), 0, True),
    "higher_priority": (add_urgent_task, 0, True),
    "low_window": (drain_window, 0, True),
}


@pytest.mark.parametrize(("action", "elapsed_s", "is_due"), CASES.values(), ids=CASES)
def test_commit_is_delayed_only_if_nothing_waits(action, elapsed_s, is_due):
    harness = start_paced_harness()
    action(harness)
    harness.pilot.core.advance(harness.now_s + elapsed_s)
    assert harness.pilot.core.is_commit_due(harness.dispatcher) == is_due


@pytest.mark.parametrize(
    ("estimate_s", "extra_count"), [(120, EXTRA_SLOT_COUNT), (0.009, 29 * 100), (1e-6, MAX_EXTRA_TASK_COUNT)]
)
def test_window_grows_for_short_tasks(estimate_s, extra_count):
    harness = Harness()
    harness.submit(create_task(1, 10_000, estimate_s=estimate_s))
    harness.dispatcher.window.refill(100)
    admitted_count = sum(task.phase == "admitted" for task in harness.queue.unfinished_tasks.values())
    assert admitted_count == pytest.approx(100 + extra_count, abs=1)
