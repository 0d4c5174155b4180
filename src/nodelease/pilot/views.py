"""Answers to queries about tasks. They read the pages of finished tasks that have left memory."""

from msgspec.structs import asdict

from nodelease.pilot.dispatch.dispatcher import Dispatcher
from nodelease.pilot.dispatch.wait_reasons import explain_backlog, explain_wait
from nodelease.pilot.queue import states
from nodelease.pilot.queue.attempt_limits import explain_exhausted_attempts
from nodelease.pilot.queue.entries import POOL_VARIABLE, AttemptRecord, IdRange, TaskStatus
from nodelease.pilot.queue.task_queue import TaskQueue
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

MAX_RESULT_COUNT = 1_000  # For one page.
MAX_RESULT_BYTES = 16 * 2**20  # Of inline output in one page.
SCAN_ID_COUNT = 2**20  # For one step of a listing.
MISSING_OUTPUT_ERROR = "an output file was deleted, and the restore of a backup does not bring it back"

_MASKS: dict[TaskState | None, bytes] = {
    None: states.IS_UNPURGED,
    "queued": states.IS_UNFINISHED,
    "running": states.create_mask([states.ACTIVE]),
    "succeeded": states.IS_SUCCEEDED,
    "failed": states.IS_FAILED,
    "cancelled": states.IS_CANCELLED,
}


def summarize_tasks(dispatcher: Dispatcher) -> TaskSummary:
    queue = dispatcher.queue
    incomplete_count = len(queue.incomplete_output_ids) + len(queue.missing_output_ids)
    summary = TaskSummary(dict(queue.counts), dispatcher.is_active, incomplete_count)
    summary.wait_reason = explain_backlog(dispatcher) or None
    return summary


async def list_tasks(queue: TaskQueue, after: int, limit: int, state: TaskState | None) -> TaskPage:
    """Return up to `limit` tasks with ids above `after`."""
    if state is not None and not queue.counts[state]:
        return TaskPage([], None)
    tasks: list[Task] = []
    task_id = max(after, 0) + 1
    while task_id < queue.next_id and len(tasks) < limit:
        if skipped_ids := queue.states.find_skipped_range(task_id):
            task_id = skipped_ids.stop
        ids = range(task_id, min(task_id + SCAN_ID_COUNT, queue.next_id))
        if (found_id := queue.states.find_id(ids, _MASKS[state])) is not None:
            status = await find_status(queue, found_id)
            if status is not None and state in (None, queue.get_state(found_id)):
                tasks.append(_describe_status(queue, status))
        task_id = ids.stop if found_id is None else found_id + 1
        await queue.source.yield_control()
    return TaskPage(tasks, task_id - 1 if task_id < queue.next_id else None)


async def list_results(queue: TaskQueue, cursor: int | None) -> ResultPage:
    """Return the tasks that finished after `cursor`. None is the present."""
    last_cursor = queue.cursor_base + len(queue.finished_ids)
    if cursor is None:
        cursor = last_cursor
    elif cursor > last_cursor:
        raise NotFoundError(f"{cursor=} is beyond the last result, {last_cursor}")
    elif 0 < cursor < queue.cursor_base:
        raise NotFoundError(f"{cursor=} is from before the store was restored from a backup")
    index = max(cursor - queue.cursor_base, 0)
    start, items = await queue.finished_ids.read_items(index, MAX_RESULT_COUNT)
    page, byte_count = ResultPage([], [], queue.cursor_base + start), 0
    if start > index:  # The ids of the skipped items are deleted too.
        page.purged_id_ranges = _list_id_ranges(queue, (1, queue.next_id - 1), states.IS_PURGED)
    if not cursor:  # Its reader may wait for tasks that a restore has lost.
        page.purged_id_ranges += [(ids.start, ids[-1]) for ids in queue.states.skipped_ranges]
    for item in items:
        page.next_cursor += 1
        if not isinstance(item, int):
            page.cancelled_id_ranges += _list_id_ranges(queue, item, states.IS_CANCELLED)
            page.purged_id_ranges += _list_id_ranges(queue, item, states.IS_PURGED)
        elif (status := await find_status(queue, item)) is None:
            page.purged_id_ranges.append((item, item))
        else:
            output = status.history[-1].outcome.stdout
            stdout = b"" if output is None else None if output.path else output.inline
            page.results.append(TaskResult(_describe_status(queue, status), stdout))
            if (byte_count := byte_count + len(stdout or b"")) >= MAX_RESULT_BYTES:
                break
        await queue.source.yield_control()
    return page


async def list_stdout_files(queue: TaskQueue, task_ids: list[int]) -> list[str]:
    """Return the paths of every attempt of those tasks that exist and are finished."""
    paths = []
    for task_id in task_ids:
        status = await find_status(queue, task_id) if 1 <= task_id < queue.next_id else None
        if status is not None and task_id not in queue.unfinished_tasks:
            outputs = (record.outcome.stdout for record in status.history)
            paths += [output.path for output in outputs if output is not None and output.path]
        await queue.source.yield_control()
    return paths


def _list_id_ranges(queue: TaskQueue, id_range: IdRange, mask: bytes) -> list[IdRange]:
    return [(ids.start, ids[-1]) for ids in queue.states.list_runs(range(id_range[0], id_range[1] + 1), mask)]


async def find_status(queue: TaskQueue, task_id: int) -> TaskStatus | None:
    """Return None for a purged task. The result is current until the caller's next `await`."""
    if queue.get_state(task_id) is None:
        return None
    if (status := queue.tasks.get(task_id)) is not None:
        return status
    if queue.states.get_code(task_id) == states.PENDING:
        return TaskStatus(task_id, queue.blocks.get_entry(task_id))
    entry = await queue.blocks.load_entry(task_id)
    history, unlocated_attempt_count = await queue.results.load_row(task_id)
    if entry is None or (state := queue.get_state(task_id)) is None:
        return None
    return TaskStatus(task_id, entry, state, history=history, unlocated_attempt_count=unlocated_attempt_count)


async def load_status(queue: TaskQueue, task_id: int) -> TaskStatus:
    if not 1 <= task_id < queue.next_id:
        raise NotFoundError(f"{task_id=} does not exist; the highest task id is {queue.next_id - 1}")
    queue.require_unskipped_id(task_id)
    if (status := await find_status(queue, task_id)) is None:
        raise NotFoundError(f"{task_id=} was purged")
    return status


def _describe_status(queue: TaskQueue, status: TaskStatus) -> Task:
    entry, attempt_count = status.entry, len(status.history) + status.unlocated_attempt_count
    state = "queued" if status.phase == "admitted" else status.phase
    task = Task(
        status.id,
        state,
        None,
        attempt_count,
        None,
        entry.get_array_index(status.id),
        name=entry.spec.name,
        original_id=entry.get_original_id(status.id),
    )
    if status.placement is not None:
        task.attempt_count += 1
        task.node, task.start_time = status.placement[0], status.start_time
    elif status.is_staged:
        task.node, task.start_time = status.history[-1].node, status.start_time
        error = queue.staging_errors.get(status.id)
        task.reason = "its result directory is not published yet" + (f": {error}" if error else "")
    elif state == "cancelled":
        code = queue.states.get_code(status.id)
        if code == states.MAX_CODE:
            task.reason = f"a dependency after the first {code - states.ABANDONED} did not succeed"
        elif code >= states.ABANDONED:
            task.reason = f"dependency {entry.spec.after[code - states.ABANDONED]!r} did not succeed"
    elif state != "queued":
        record = status.history[-1]
        task.node, task.start_time, outcome = record.node, record.start_time, record.outcome
        task.duration_s, task.cpu_time_s = outcome.duration_s, outcome.cpu_time_s
        task.peak_memory_mb = _convert_to_mb(outcome.peak_memory_bytes)
        if outcome.kind == "exited":
            task.exit_code, task.reason = outcome.exit_code, outcome.kill_reason or None
        if outcome.kind == "timed_out" and not outcome.node_error:
            task.reason = f"killed at its time limit of {entry.spec.time_limit_s:g} s"
        elif outcome.kind != "exited" or outcome.node_error:
            task.reason = explain_exhausted_attempts(status)
        is_missing = status.id in queue.missing_output_ids
        if error := MISSING_OUTPUT_ERROR if is_missing else outcome.output_error:
            task.reason = "; ".join(filter(None, (task.reason, f"its output is incomplete: {error}")))
    return task


def _convert_to_mb(byte_count: int | None) -> float | None:
    return None if byte_count is None else round(byte_count / 2**20, 1)


def _describe_attempt(record: AttemptRecord) -> Attempt:
    outcome = record.outcome
    return Attempt(
        outcome.attempt_id.attempt,
        record.node,
        outcome.epoch,
        "not_started" if outcome.node_error else "preempted" if outcome.is_preempted else outcome.kind,
        outcome.exit_code,
        outcome.duration_s,
        record.start_time,
        outcome.cpu_time_s,
        _convert_to_mb(outcome.peak_memory_bytes),
        outcome.saved_s,
        outcome.node_error or None,
    )


def _explain_cancellation(status: TaskStatus) -> str:
    """A worker pool cancels the task of each worker that has ended, because a worker never restarts."""
    if POOL_VARIABLE not in status.entry.spec.environment:
        return "cancelled by a user"
    if status.history and (record := status.history[-1]).outcome.kind in ("reclaimed", "lost"):
        return f"the worker's node {record.node} was {record.outcome.kind}; a new worker gets a new id"
    return "the worker was stopped, or its pool no longer needed it"


async def explain_task(dispatcher: Dispatcher, task_id: int) -> TaskDetail:
    status = await load_status(dispatcher.queue, task_id)
    task = _describe_status(dispatcher.queue, status)
    attempts = list(map(_describe_attempt, status.history))
    if status.placement is not None:
        saved_s = dispatcher.get_session(*status.placement).attempts[task_id].saved_s
        attempts.append(
            Attempt(
                status.attempt, *status.placement, "running", None, None, status.start_time, saved_s=saved_s
            )
        )
    if task.state == "queued":
        explanation = explain_wait(dispatcher, status.entry, task_id)
    elif task.state == "running" and not status.is_staged:
        explanation = f"{'being cancelled' if status.is_cancel_requested else 'running'} on {task.node}"
        if (session := dispatcher.granted_sessions.get(task.node or "")) is None:
            explanation += ", which the pilot has lost or is giving up"
        elif dispatcher.is_silent(session):
            explanation += ", whose agent does not answer the pilot"
    elif task.state == "cancelled":
        explanation = task.reason or _explain_cancellation(status)
    else:
        explanation = task.reason or f"exited with exit code {task.exit_code} on {task.node}"
    return TaskDetail(**asdict(task), spec=status.entry.spec, attempts=attempts, explanation=explanation)
