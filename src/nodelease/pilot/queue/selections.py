"""The requests that take a `TaskSelection`: cancellation, purge and waiting."""

from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable, Iterator, Sequence
from itertools import pairwise

from nodelease.pilot.queue import states
from nodelease.pilot.queue.entries import IdRange
from nodelease.pilot.queue.records import CallLimited, Cancelled, Purged
from nodelease.pilot.queue.results import BUCKET_SIZE, get_bucket_ids, list_output_paths
from nodelease.pilot.queue.task_queue import FINISHED_MASKS, TaskQueue
from nodelease.protocol.errors import InvalidInputError, NotFoundError, RefusedError
from nodelease.protocol.tasks import TaskSelection, TaskState, TaskSummary

MAX_RANGE_COUNT = 100_000  # Of one selection.
CANCELLATION_BLOCK_COUNT = 8  # For one record.
PURGE_ID_COUNT = 4 * states.CHUNK_SIZE  # For one record.

_SUMMARY_MASKS: dict[TaskState, bytes] = {"queued": states.IS_UNFINISHED, **FINISHED_MASKS}


def limit_selection(queue: TaskQueue, selection: TaskSelection, call_id: str) -> TaskSelection:
    """Return the tasks of `selection` that existed when the first copy of the call was applied."""
    id_ranges = merge_ranges(queue, selection)
    if call_id and call_id not in queue.call_stop_ids:
        queue.append(CallLimited(call_id, queue.next_id))
    stop_id = queue.call_stop_ids.get(call_id, queue.next_id)
    return TaskSelection(
        id_ranges=[(first, min(last, stop_id - 1)) for first, last in id_ranges if first < stop_id]
    )


def plan_cancellation(queue: TaskQueue, selection: TaskSelection) -> list[Cancelled]:
    """Return records that are each quick to apply, highest ids first so that no freed slot starts one."""
    start_ids = [block.ids.start for block in queue.blocks.resident[::CANCELLATION_BLOCK_COUNT]]
    start_ids = [1, *start_ids[1:], queue.next_id]
    ranges_by_record: dict[int, list[IdRange]] = defaultdict(list)
    for first, last in merge_ranges(queue, selection):
        for index in range(bisect_right(start_ids, first) - 1, bisect_right(start_ids, last)):
            ranges_by_record[index].append(
                (max(first, start_ids[index]), min(last, start_ids[index + 1] - 1))
            )
    return [Cancelled(id_ranges) for id_ranges in reversed(ranges_by_record.values())]


def _exclude_ids(id_ranges: list[IdRange], sorted_ids: Sequence[int]) -> Iterator[IdRange]:
    for first, last in id_ranges:
        inner_ids = sorted_ids[bisect_left(sorted_ids, first) : bisect_right(sorted_ids, last)]
        bounds = pairwise([first - 1, *inner_ids, last + 1])
        yield from ((lower + 1, upper - 1) for lower, upper in bounds if upper - lower > 1)


def _plan_purge(queue: TaskQueue, selection: TaskSelection, kept_ids: Sequence[int]) -> Iterator[Purged]:
    """Yield records that are each quick to apply, with the tasks that have finished by then, if any."""
    parts_by_record: dict[int, list[range]] = defaultdict(list)
    for first, last in _exclude_ids(merge_ranges(queue, selection), kept_ids):
        for index in range(first // PURGE_ID_COUNT, last // PURGE_ID_COUNT + 1):
            start = index * PURGE_ID_COUNT
            parts_by_record[index].append(range(max(first, start), min(last + 1, start + PURGE_ID_COUNT)))
    for parts in parts_by_record.values():
        runs = (run for part in parts for run in queue.states.list_runs(part, states.IS_FINISHED))
        yield Purged([(ids.start, ids[-1]) for ids in runs])


async def purge_tasks(
    queue: TaskQueue,
    selection: TaskSelection,
    delete_outputs: Callable[[list[str]], Awaitable[None]],
    kept_ids: Iterable[int] = (),
) -> None:
    """Purge the finished tasks of `selection`, except `kept_ids`. The next snapshot deletes their pages.

    Output files go first, so that a repeat of an interrupted purge still finds those that remain.
    `delete_outputs` waits for the commit of the results.
    """
    for record in _plan_purge(queue, selection, sorted(kept_ids)):
        await queue.source.yield_control()
        if record.id_ranges:
            await delete_outputs(await list_output_files(queue, record.id_ranges))
            queue.append(record)
    queue.is_cleanup_requested = True


async def list_output_files(queue: TaskQueue, id_ranges: list[IdRange]) -> list[str]:
    """Return the paths of the outputs that are not inline. All tasks of `id_ranges` are finished."""
    paths = []
    for first, last in id_ranges:
        for bucket in range(first // BUCKET_SIZE, last // BUCKET_SIZE + 1):
            bucket_ids = get_bucket_ids(bucket)
            ids = range(max(first, bucket_ids.start), min(last + 1, bucket_ids.stop))
            for task_id in ids if bucket in queue.results.buckets_with_files else queue.tasks.keys() & ids:
                if (task := queue.tasks.get(task_id)) is not None:
                    paths += list_output_paths(task.history)
                else:
                    paths += list_output_paths((await queue.results.load_row(task_id))[0])
            await queue.source.yield_control()
    return paths


def create_finish_check(queue: TaskQueue, selection: TaskSelection) -> Callable[[], bool]:
    """Return a test of whether every task of `selection` has finished. It scans each id once in all."""
    for first, last in selection.id_ranges or ():
        if first <= last and (first < 1 or last >= queue.next_id):
            task_id = first if first < 1 else max(first, queue.next_id)
            raise NotFoundError(f"{task_id=} does not exist; the highest task id is {queue.next_id - 1}")
    remaining = [range(first, last + 1) for first, last in reversed(merge_ranges(queue, selection))]

    def is_finished() -> bool:
        while remaining:
            if (task_id := queue.states.find_id(remaining[-1], states.IS_UNFINISHED)) is not None:
                remaining[-1] = range(task_id, remaining[-1].stop)
                return False
            remaining.pop()
        return True

    return is_finished


def summarize_selection(queue: TaskQueue, selection: TaskSelection, *, is_pilot_active: bool) -> TaskSummary:
    id_ranges = merge_ranges(queue, selection)
    counts = {
        state: sum(queue.states.count_ids(range(first, last + 1), mask) for first, last in id_ranges)
        for state, mask in _SUMMARY_MASKS.items()
    }
    running_ids = (task.id for task in queue.unfinished_tasks.values() if task.phase == "running")
    running_count = len(filter_task_ids(queue, selection, running_ids))
    counts |= {"queued": counts["queued"] - running_count, "running": running_count}
    incomplete_ids = queue.incomplete_output_ids | queue.missing_output_ids
    summary = TaskSummary(counts, is_pilot_active, len(filter_task_ids(queue, selection, incomplete_ids)))
    if selection.id_ranges is not None:
        summary.purged_count = sum(last - first + 1 for first, last in id_ranges) - sum(counts.values())
    return summary


def filter_task_ids(queue: TaskQueue, selection: TaskSelection, task_ids: Iterable[int]) -> list[int]:
    id_ranges = merge_ranges(queue, selection)
    first_ids = [first for first, _ in id_ranges]
    return [
        task_id
        for task_id in task_ids
        if (index := bisect_right(first_ids, task_id)) > 0 and task_id <= id_ranges[index - 1][1]
    ]


def merge_ranges(queue: TaskQueue, selection: TaskSelection) -> list[IdRange]:
    """Ids in a range that no task has are ignored, unless the range has no task."""
    last_id = queue.next_id - 1
    id_ranges = [(1, last_id)] if selection.id_ranges is None and last_id else selection.id_ranges or []
    if len(id_ranges) > MAX_RANGE_COUNT:
        raise RefusedError(f"id_ranges has {len(id_ranges)} ranges, above {MAX_RANGE_COUNT=}; split the call")
    merged_ranges: list[IdRange] = []
    for first, last in sorted(id_ranges):
        if first > last:
            raise InvalidInputError(f"id_ranges contains {first}-{last}, whose first id exceeds its last")
        if first > last_id or last < 1:
            raise NotFoundError(f"id_ranges contains {first}-{last}, but the highest task id is {last_id}")
        if selection.id_ranges is not None:
            queue.require_unskipped_id(first)
            queue.require_unskipped_id(last)
        first, last = max(first, 1), min(last, last_id)
        if merged_ranges and first <= merged_ranges[-1][1] + 1:
            first, previous_last = merged_ranges.pop()
            last = max(last, previous_last)
        merged_ranges.append((first, last))
    return [
        (ids.start, ids[-1])
        for first, last in merged_ranges
        for ids in queue.states.list_unskipped_ranges(range(first, last + 1))
    ]
