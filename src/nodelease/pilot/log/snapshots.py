"""Snapshots: the changing state of a queue, and the addresses of its immutable pages.

A snapshot writes only the pages that are new since the previous one. Its own size grows with the admitted
tasks and by a few addresses for each 1,024 tasks.
"""

from collections import deque
from collections.abc import Callable, Iterator
from typing import NamedTuple

import msgspec
from msgspec import Raw, Struct

from nodelease.pilot.queue import states
from nodelease.pilot.queue.accepted_calls import AcceptedCall
from nodelease.pilot.queue.blocks import (
    BLOCK_DECODER,
    Block,
    SavedBlock,
    group_blocks,
    merge_blocks,
)
from nodelease.pilot.queue.durations import DurationModel, DurationState
from nodelease.pilot.queue.entries import AttemptRecord, Phase, TaskStatus
from nodelease.pilot.queue.keys import KeyIndex
from nodelease.pilot.queue.pages import ENCODER, ListPage, PageAddress, PageSource, SegmentBuilder
from nodelease.pilot.queue.records import SessionOpened
from nodelease.pilot.queue.results import Buckets, get_bucket_ids
from nodelease.pilot.queue.task_queue import TaskQueue
from nodelease.pilot.queue.used_directories import UsedDirectories
from nodelease.pilot.queue.written_results import ResultsByNode, WrittenResults
from nodelease.protocol.tasks import TaskState

ITEMS_PER_STEP = 1_000
PAGES_PER_READ = 256

# The fields of a `TaskStatus`, without `entry`.
_TaskRow = tuple[int, Phase, int, tuple[str, int] | None, tuple[AttemptRecord, ...], bool, int]


class _State(Struct):
    next_id: int
    counts: dict[TaskState, int]
    killed_slot_s: float
    completed_slot_s: float
    states: dict[int, int | bytes]
    sessions: list[SessionOpened]
    tasks: list[_TaskRow]
    durations: DurationState
    array_durations: list[tuple[int, int, DurationState]]  # With the start and the stop of the array's ids.
    incomplete_output_ids: set[int] = set()
    unlocated_task_ids: set[int] = set()
    start_times: dict[int, float] = {}  # Of the running tasks, by id.
    generation_base: int = 0
    restored_stop_id: int = 0
    skipped_ranges: list[tuple[int, int]] = []  # Half-open.
    may_have_unlogged_attempts: bool = False
    call_stop_ids: list[tuple[str, int]] = []  # Oldest first, as is the next.
    accepted_calls: list[AcceptedCall] = []
    used_directories: list[int] = []  # `UsedDirectories.hashes`.
    leased_ranges: dict[str, list[tuple[int, int]]] = {}
    worker_slot_s: float = 0.0
    killed_worker_count: int = 0
    written_results: ResultsByNode = {}
    preempted_slot_s: float = 0.0


class _SavedList(Struct, array_like=True):
    pages: list[ListPage]
    item_count: int


class Snapshot(Struct):
    state: Raw  # A `_State`.
    blocks: list[SavedBlock]
    buckets: Buckets
    buckets_with_files: set[int]
    lists: list[_SavedList]  # `finished_ids`, `receipts` and `key_batches`.

    def iterate_addresses(self) -> Iterator[PageAddress]:
        yield from (block.address for block in self.blocks)
        yield from (address for addresses in self.buckets.values() for address in addresses)
        yield from (page.address for saved in self.lists for page in saved.pages)


class _Merge(NamedTuple):
    parts: list[Block]
    block: Block


class SnapshotWriter:
    """Captures `queue` as it is at construction. Call `build_snapshot`, store it, then `release_memory`.

    The queue changes meanwhile, but it has at most one writer at a time.
    """

    def __init__(self, queue: TaskQueue) -> None:
        self.position = queue.position
        self._queue = queue
        packed_states = queue.states.pack_chunks()
        self._states = states.StateColumn(packed_states)
        state = _State(
            queue.next_id,
            queue.counts,
            queue.killed_slot_s,
            queue.completed_slot_s,
            packed_states,
            list(queue.sessions.values()),
            [
                (
                    t.id,
                    t.phase,
                    t.attempt,
                    t.placement,
                    t.history,
                    t.is_cancel_requested,
                    t.unlocated_attempt_count,
                )
                for t in queue.unfinished_tasks.values()
            ],
            queue.durations.export_state(),
            [(ids.start, ids.stop, model.export_state()) for ids, model in queue.array_durations.items()],
            queue.incomplete_output_ids,
            queue.unlocated_task_ids,
            {t.id: t.start_time for t in queue.unfinished_tasks.values() if t.start_time is not None},
            queue.generation_base,
            queue.restored_stop_id,
        )
        self._states.skipped_ranges = list(queue.states.skipped_ranges)
        state.skipped_ranges = [(ids.start, ids.stop) for ids in queue.states.skipped_ranges]
        state.may_have_unlogged_attempts = queue.may_have_unlogged_attempts
        state.call_stop_ids = list(queue.call_stop_ids.items())
        state.accepted_calls = list(queue.accepted_calls.by_call_id.values())
        state.leased_ranges = {id: list(ranges) for id, ranges in queue.leased_ranges.items()}
        state.used_directories = list(queue.used_directories.hashes)
        state.worker_slot_s, state.killed_worker_count = queue.worker_slot_s, queue.killed_worker_count
        state.preempted_slot_s = queue.preempted_slot_s
        state.written_results = queue.written_results.by_node
        self._state = Raw(ENCODER.encode(state))
        self._list_lengths = list(map(len, queue.paged_lists))
        saved_stop_id = queue.blocks.saved[-1].stop_id if queue.blocks.saved else 1
        self._new_blocks = queue.blocks.list_resident(range(saved_stop_id, queue.next_id + 1))
        self._finished_tasks, queue.unsaved_tasks = queue.unsaved_tasks, []
        self.is_cleanup, queue.is_cleanup_requested = queue.is_cleanup_requested, False
        self._stop_id = queue.next_id
        self._merges: list[_Merge] = []

    async def build_snapshot(self, segment: SegmentBuilder) -> Snapshot:
        """Add the new pages to `segment`."""
        queue, blocks = self._queue, list(self._queue.blocks.saved)
        for parts in group_blocks(self._new_blocks):
            block = parts[0]
            if len(parts) > 1:
                self._merges.append(_Merge(parts, block := merge_blocks(parts)))
            address = segment.add_page(ENCODER.encode(block.packed))
            blocks.append(SavedBlock(block.ids.start, block.ids.stop, address))
            await queue.source.yield_control()
        buckets, buckets_with_files = await queue.results.write_pages(self._finished_tasks, segment)
        lists = [
            _SavedList(await paged_list.write_pages(length, segment), length)
            for paged_list, length in zip(queue.paged_lists, self._list_lengths, strict=True)
        ]
        snapshot = Snapshot(self._state, blocks, buckets, buckets_with_files, lists)
        if self.is_cleanup:
            await self._drop_purged_pages(snapshot)
        return snapshot

    async def release_memory(self, snapshot: Snapshot) -> None:
        """Free what the stored `snapshot` has in its pages."""
        queue = self._queue
        _adopt_pages(queue, snapshot)
        for start in range(0, len(self._finished_tasks), ITEMS_PER_STEP):
            for task in self._finished_tasks[start : start + ITEMS_PER_STEP]:
                del queue.tasks[task.id]
            await queue.source.yield_control()
        for parts, block in self._merges:
            queue.replace_blocks(parts, block)
            await queue.source.yield_control()
        await self._evict_blocks()
        for ids in list(queue.array_durations):
            if queue.states.find_id(ids, states.IS_UNFINISHED) is None:
                del queue.array_durations[ids]
        if self.is_cleanup:
            await self._prune_keys(queue.entry_keys, queue.blocks.has_task)
            await self._prune_keys(queue.submission_keys, queue.receipts.has_item)

    async def _evict_blocks(self) -> None:
        queue, evicted = self._queue, set()
        for block in list(queue.blocks.resident):
            if (
                block.ids.stop <= self._stop_id
                and queue.states.find_id(block.ids, states.IS_UNFINISHED) is None
            ):
                evicted.add(block)
                queue.ready.remove_block(block)
            await queue.source.yield_control()
        queue.blocks.remove_blocks(evicted)

    async def _drop_purged_pages(self, snapshot: Snapshot) -> None:
        blocks, buckets = [], {}
        for block in snapshot.blocks:
            if not self._is_purged(range(block.start_id, block.stop_id)):
                blocks.append(block)
            await self._queue.source.yield_control()
        for bucket, addresses in snapshot.buckets.items():
            if self._states.find_id(get_bucket_ids(bucket), states.IS_FINISHED) is not None:
                buckets[bucket] = addresses
            await self._queue.source.yield_control()
        snapshot.blocks, snapshot.buckets = blocks, buckets
        snapshot.buckets_with_files &= buckets.keys()
        masks = (states.IS_FINISHED, states.IS_UNPURGED, states.IS_UNPURGED)
        for saved, mask in zip(snapshot.lists, masks, strict=True):
            pages = []
            for page in saved.pages:
                if self._states.find_id(range(page.start_id, page.stop_id), mask) is not None:
                    pages.append(page)
                await self._queue.source.yield_control()
            saved.pages = pages

    async def _prune_keys(self, index: KeyIndex, is_retained: Callable[[int], bool]) -> None:
        await self._queue.finish_key_index(index)
        for _ in index.prune_values(is_retained):
            await self._queue.source.yield_control()

    def _is_purged(self, ids: range) -> bool:
        return self._states.find_id(ids, states.IS_UNPURGED) is None


async def restore_queue(snapshot: Snapshot, source: PageSource) -> TaskQueue:
    """Read the blocks with an unfinished task, and the keys. Replay the later records next."""
    state = msgspec.msgpack.decode(snapshot.state, type=_State)
    queue = TaskQueue(source, state.states)
    queue.next_id, queue.counts = state.next_id, state.counts
    queue.killed_slot_s, queue.completed_slot_s = state.killed_slot_s, state.completed_slot_s
    queue.worker_slot_s, queue.killed_worker_count = state.worker_slot_s, state.killed_worker_count
    queue.preempted_slot_s = state.preempted_slot_s
    queue.sessions = {(record.node, record.epoch): record for record in state.sessions}
    queue.incomplete_output_ids = state.incomplete_output_ids
    queue.unlocated_task_ids = state.unlocated_task_ids
    queue.generation_base, queue.restored_stop_id = state.generation_base, state.restored_stop_id
    queue.states.skipped_ranges = [range(*bounds) for bounds in state.skipped_ranges]
    queue.may_have_unlogged_attempts = state.may_have_unlogged_attempts
    queue.call_stop_ids = dict(state.call_stop_ids)
    for call in state.accepted_calls:
        queue.accepted_calls.add_call(call)
    queue.leased_ranges = {id: deque(ranges) for id, ranges in state.leased_ranges.items()}
    queue.used_directories = UsedDirectories(state.used_directories)
    queue.written_results = WrittenResults(state.written_results)
    queue.durations.import_state(state.durations)
    for start_id, stop_id, durations in state.array_durations:
        queue.array_durations.setdefault(range(start_id, stop_id), DurationModel()).import_state(durations)
    _adopt_pages(queue, snapshot)
    for start in range(0, len(snapshot.blocks), PAGES_PER_READ):
        blocks = [
            block
            for block in snapshot.blocks[start : start + PAGES_PER_READ]
            if queue.states.find_id(range(block.start_id, block.stop_id), states.IS_UNFINISHED)
        ]
        for block, page in zip(blocks, await source.read_pages([b.address for b in blocks]), strict=True):
            queue.blocks.add_block(Block(range(block.start_id, block.stop_id), BLOCK_DECODER.decode(page)))
    for start in range(0, len(queue.key_batches.pages), PAGES_PER_READ):
        addresses = [page.address for page in queue.key_batches.pages[start : start + PAGES_PER_READ]]
        for page in await source.read_pages(addresses):
            queue.index_keys(queue.key_batches.decode_page(page))
    entries = {task_id: queue.blocks.get_entry(task_id) for task_id in sorted(row[0] for row in state.tasks)}
    for row in state.tasks:
        queue.tasks[row[0]] = queue.unfinished_tasks[row[0]] = TaskStatus(row[0], entries[row[0]], *row[1:])
        queue.tasks[row[0]].start_time = state.start_times.get(row[0])
    return queue


def _adopt_pages(queue: TaskQueue, snapshot: Snapshot) -> None:
    queue.blocks.saved = snapshot.blocks
    queue.results.buckets, queue.results.buckets_with_files = snapshot.buckets, snapshot.buckets_with_files
    for paged_list, saved in zip(queue.paged_lists, snapshot.lists, strict=True):
        paged_list.adopt_pages(saved.pages, saved.item_count)
