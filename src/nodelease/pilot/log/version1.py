"""Replay of log format version 1, with the same task ids, results and cursors of `finished_ids`.

That format logs whole submissions, does not log the cancellation of dependents, and has one item of
`finished_ids` for each cancelled entry.
"""

from collections.abc import Iterator

from nodelease.pilot.queue.entries import IdRange
from nodelease.pilot.queue.records import Cancelled, Record, Submitted
from nodelease.pilot.queue.submissions import plan_submission
from nodelease.pilot.queue.task_queue import TaskQueue
from nodelease.pilot.queue.validation import validate_submission


async def replay_records(queue: TaskQueue, records: list[Record]) -> None:
    """`queue` has no snapshot, because none precedes a batch of this version."""
    for record in records:
        finished_count = len(queue.finished_ids)
        if isinstance(record, Submitted):
            validated = await validate_submission(record.submission, queue.source, is_stored=True)
            queue.replay([(await plan_submission(queue, validated)).create_record()])
        elif isinstance(record, Cancelled):
            await _replay_cancellation(queue, record)
        else:
            queue.replay([record])
        if queue.jobs:
            await queue.finish_jobs()
            queue.take_records()  # The `Abandoned` records, which this format implies.
        if len(queue.finished_ids) > finished_count:
            items = queue.finished_ids.tail[finished_count:]
            queue.finished_ids.tail[finished_count:] = [
                part
                for item in items
                for part in ([item] if isinstance(item, int) else _split_by_entry(queue, item))
            ]
        await queue.source.yield_control()
    queue.take_records()
    queue.committed_position = queue.position


async def _replay_cancellation(queue: TaskQueue, record: Cancelled) -> None:
    queue.cancel_admitted(record.id_ranges)
    for id_range in record.id_ranges:
        # A dependent of an earlier entry is cancelled for its dependency, even if it is selected too.
        for part in (
            _split_by_entry(queue, id_range) if queue.ready.has_dependencies or queue.jobs else [id_range]
        ):
            await queue.finish_jobs()
            queue.cancel_pending([part])


def _split_by_entry(queue: TaskQueue, id_range: IdRange) -> Iterator[IdRange]:
    first, last = id_range
    while first <= last:
        stop = min(queue.blocks.get_entry(first).ids.stop, last + 1)
        yield (first, stop - 1)
        first = stop
