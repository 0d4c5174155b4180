import pytest

from nodelease.pilot.core import COMMIT_INTERVAL_S
from nodelease.pilot.dispatch.window import EXTRA_SLOT_COUNT, MAX_EXTRA_TASK_COUNT
from nodelease.pilot.queue.submissions import append_tasks
from nodelease.protocol.tasks import Submission
from tests.pilot.world import World, create_task


def start_paced_world():
    """Return a busy world in which a commit has just ended, and one more is needed."""
    world = World(node_count=2)
    world.submit(create_task(100, 500))
    world.grant("n0")
    world.run_for(1)
    world.dispatcher.handle_commit(world.pilot.core.start_commit(world.queue)[1])
    world.queue.append_barrier()
    return world


def add_urgent_task(world):
    submission = Submission(key="urgent", tasks=[create_task(100, priority=5)])
    append_tasks(world.queue, submission)


def drain_window(world):
    for _ in range(EXTRA_SLOT_COUNT - 4):
        world.dispatcher.window.take_task(world.dispatcher.window.list_candidates()[0][1])


CASES = {  # Test ID: (action, elapsed_s, is_due)
    "nothing_waits": (lambda world: None, COMMIT_INTERVAL_S / 2, False),
    "interval_has_passed": (lambda world: None, COMMIT_INTERVAL_S, True),
    "client_waits": (lambda world: world.pilot.core.request_commit(world.queue), 0, True),
    "new_session": (lambda world: world.grant("n1"), 0, True),
    "higher_priority": (add_urgent_task, 0, True),
    "low_window": (drain_window, 0, True),
}


@pytest.mark.parametrize(("action", "elapsed_s", "is_due"), CASES.values(), ids=CASES)
def test_commit_is_delayed_only_if_nothing_waits(action, elapsed_s, is_due):
    world = start_paced_world()
    action(world)
    world.pilot.core.advance(world.now_s + elapsed_s)
    assert world.pilot.core.is_commit_due(world.dispatcher) == is_due


@pytest.mark.parametrize(
    ("estimate_s", "extra_count"), [(120, EXTRA_SLOT_COUNT), (0.009, 29 * 100), (1e-6, MAX_EXTRA_TASK_COUNT)]
)
def test_window_grows_for_short_tasks(estimate_s, extra_count):
    world = World()
    world.submit(create_task(1, 10_000, estimate_s=estimate_s))
    world.dispatcher.window.refill(100)
    admitted_count = sum(task.phase == "admitted" for task in world.queue.unfinished_tasks.values())
    assert admitted_count == pytest.approx(100 + extra_count, abs=1)
