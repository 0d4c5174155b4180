"""Answers to queries about tasks."""

from msgspec.structs import asdict

from nodelease.pilot.dispatcher import Dispatcher
from nodelease.pilot.entries import Entry, TaskStatus, compute_shape
from nodelease.pilot.queue import MAX_LOST_ATTEMPTS, TaskQueue
from nodelease.protocol.errors import NotFoundError
from nodelease.protocol.tasks import (
    Attempt,
    ResultPage,
    Task,
    TaskDetail,
    TaskPage,
    TaskResult,
    TaskState,
    TaskSummary,
)

MAX_SCANNED_TASKS = 50_000  # For one page, so that a filter cannot block the dispatcher for long.
MAX_RESULT_COUNT = 1_000  # For one page.


def summarize_tasks(dispatcher: Dispatcher) -> TaskSummary:
    return TaskSummary(dict(dispatcher.queue.counts), dispatcher.is_active)


def list_tasks(queue: TaskQueue, after: int, limit: int, state: TaskState | None) -> TaskPage:
    """Return up to `limit` tasks with ids above `after`. With a `state`, even a middle page may be empty."""
    if state is not None and not queue.counts[state]:
        return TaskPage([], None)
    tasks: list[Task] = []
    task_id = max(after, 0) + 1
    for _ in range(MAX_SCANNED_TASKS):
        if task_id >= queue.next_id or len(tasks) == limit:
            break
        if state is None or queue.get_state(task_id) == state:
            tasks.append(describe_task(queue, task_id))
        elif task_id not in queue.tasks and (ids := queue.get_entry(task_id).get_pending_range(task_id)):
            task_id = ids[-1]
        task_id += 1
    return TaskPage(tasks, task_id - 1 if task_id < queue.next_id else None)


def list_results(queue: TaskQueue, cursor: int | None) -> ResultPage:
    """Return the tasks that finished after `cursor`. None is the present."""
    if cursor is None:
        cursor = len(queue.finished_ids)
    elif cursor > len(queue.finished_ids):
        raise NotFoundError(f"{cursor=} is beyond the last result, {len(queue.finished_ids)}")
    page = ResultPage([], [], min(cursor + MAX_RESULT_COUNT, len(queue.finished_ids)))
    for item in queue.finished_ids[cursor : page.next_cursor]:
        if isinstance(item, range):
            page.cancelled_id_ranges.append((item[0], item[-1]))
        else:
            output = get_task_status(queue, item).history[-1].outcome.stdout
            stdout = b"" if output is None else None if output.path else output.inline
            page.results.append(TaskResult(describe_task(queue, item), stdout))
    return page


def get_task_status(queue: TaskQueue, task_id: int) -> TaskStatus:
    if not 1 <= task_id < queue.next_id:
        raise NotFoundError(f"{task_id=} does not exist; the highest task id is {queue.next_id - 1}")
    if (status := queue.tasks.get(task_id)) is not None:
        return status
    return TaskStatus(task_id, queue.get_entry(task_id), queue.get_state(task_id))


def describe_task(queue: TaskQueue, task_id: int) -> Task:
    status, state = get_task_status(queue, task_id), queue.get_state(task_id)
    attempt_count = len(status.history) + status.unlocated_attempt_count
    task = Task(task_id, state, None, attempt_count, None, status.entry.get_array_index(task_id))
    if status.placement is not None:
        task.attempt_count += 1
        task.node = status.placement[0]
    elif state == "cancelled":
        dependency = status.entry.failed_dependency
        task.reason = None if dependency is None else f"dependency {dependency!r} did not succeed"
    elif state != "queued":
        task.node, outcome = status.history[-1].node, status.history[-1].outcome
        task.duration_s = outcome.duration_s
        if outcome.kind == "exited":
            task.exit_code = outcome.exit_code
        elif outcome.kind == "timed_out":
            task.reason = f"killed at time_limit_s={status.entry.spec.time_limit_s}"
        else:
            task.reason = f"lost with its node {MAX_LOST_ATTEMPTS} times"
    return task


def explain_task(dispatcher: Dispatcher, task_id: int) -> TaskDetail:
    status, task = get_task_status(dispatcher.queue, task_id), describe_task(dispatcher.queue, task_id)
    attempts = [
        Attempt(
            record.outcome.attempt_id.attempt,
            record.node,
            record.outcome.epoch,
            record.outcome.kind,
            record.outcome.exit_code,
            record.outcome.duration_s,
        )
        for record in status.history
    ]
    if status.placement is not None:
        attempts.append(Attempt(status.attempt, *status.placement, "running", None, None))
    if task.state == "queued":
        explanation = _explain_wait(dispatcher, status.entry, task_id)
    elif task.state == "running":
        explanation = f"{'being cancelled' if status.is_cancel_requested else 'running'} on {task.node}"
    elif task.state == "cancelled":
        explanation = task.reason or "cancelled by a user"
    else:
        explanation = task.reason or f"exited with exit code {task.exit_code} on {task.node}"
    return TaskDetail(**asdict(task), spec=status.entry.spec, attempts=attempts, explanation=explanation)


def _explain_wait(dispatcher: Dispatcher, entry: Entry, task_id: int) -> str:
    spec = entry.spec
    sessions = dispatcher.granted_sessions.values()
    if entry.blocking_count:
        return f"waiting for {entry.blocking_count} of its dependencies, after={list(spec.after)}"
    if task_id in dispatcher.held_task_ids:
        return "the pilot restarted, and waits for its nodes to report whether they started this task"
    if not dispatcher.is_active:
        return "the pilot is not running; start a pilot of this name to resume its tasks"
    if not sessions:
        return "the pilot holds no nodes"
    if not any(session.capacity.count_tasks(compute_shape(spec)) for session in sessions):
        return f"no node of the pilot has slots={spec.slots}, memory_mb={spec.memory_mb} and gpus={spec.gpus}"
    return "waiting for a free slot on a node that the pilot keeps long enough"
