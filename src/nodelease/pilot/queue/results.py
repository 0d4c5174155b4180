"""The attempts of finished tasks that have left memory, in buckets of consecutive ids.

Each snapshot adds one page to every bucket in which a task has finished, so no page is ever rewritten.
"""

from collections import defaultdict

import msgspec
from msgspec import Raw

from nodelease.pilot.queue.entries import AttemptRecord, TaskStatus
from nodelease.pilot.queue.pages import (
    PageAddress,
    PageCache,
    PageSource,
    SegmentBuilder,
    decompress_page,
    pack_page,
)

BUCKET_SIZE = 1024
DECODED_ROW_BYTES = 150  # The memory of a row in a decoded bucket, besides its encoding.
ROWS_PER_STEP = 4096

Row = tuple[tuple[AttemptRecord, ...], int]  # (history, unlocated attempt count)
Buckets = dict[int, list[PageAddress]]

EMPTY_ROW: Row = ((), 0)
_PAGE_DECODER = msgspec.msgpack.Decoder(dict[int, Raw])
_ROW_DECODER = msgspec.msgpack.Decoder(Row)


def get_bucket_ids(bucket: int) -> range:
    return range(bucket * BUCKET_SIZE, (bucket + 1) * BUCKET_SIZE)


def list_output_paths(history: tuple[AttemptRecord, ...]) -> list[str]:
    outputs = (output for record in history for output in (record.outcome.stdout, record.outcome.stderr))
    return [output.path for output in outputs if output is not None and output.path]


class ResultTable:
    def __init__(self, source: PageSource, cache: PageCache) -> None:
        self.buckets: Buckets = {}
        self.buckets_with_files: set[int] = set()  # Those with an output that is not inline.
        self._source, self._cache = source, cache

    async def load_row(self, task_id: int) -> Row:
        """A task that was cancelled before its first admission has `EMPTY_ROW`."""
        if (addresses := self.buckets.get(task_id // BUCKET_SIZE)) is None:
            return EMPTY_ROW
        rows: dict[int, Raw] | None = self._cache.get_value(addresses[-1])
        if rows is None:
            rows, byte_count = {}, 0
            for data in map(decompress_page, await self._source.read_pages(addresses)):
                rows |= _PAGE_DECODER.decode(data)
                byte_count += len(data)
            self._cache.add_value(addresses[-1], rows, byte_count + DECODED_ROW_BYTES * len(rows))
        return _ROW_DECODER.decode(rows[task_id]) if task_id in rows else EMPTY_ROW

    async def write_pages(self, tasks: list[TaskStatus], segment: SegmentBuilder) -> tuple[Buckets, set[int]]:
        """Return the values that `buckets` and `buckets_with_files` have once `segment` is stored."""
        tasks_by_bucket: dict[int, list[TaskStatus]] = defaultdict(list)
        for start in range(0, len(tasks), ROWS_PER_STEP):
            for task in tasks[start : start + ROWS_PER_STEP]:
                if task.history or task.unlocated_attempt_count:
                    tasks_by_bucket[task.id // BUCKET_SIZE].append(task)
            await self._source.yield_control()
        buckets, buckets_with_files = dict(self.buckets), set(self.buckets_with_files)
        for bucket, members in tasks_by_bucket.items():
            rows = {task.id: (task.history, task.unlocated_attempt_count) for task in members}
            buckets[bucket] = [*buckets.get(bucket, ()), segment.add_page(pack_page(rows))]
            if list_output_paths(tuple(record for task in members for record in task.history)):
                buckets_with_files.add(bucket)
            await self._source.yield_control()
        return buckets, buckets_with_files
