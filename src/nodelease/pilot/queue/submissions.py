"""Acceptance of submissions: idempotency keys, dependencies and the queue's limits."""

import math
from collections.abc import Callable, Sequence
from contextlib import AbstractAsyncContextManager, nullcontext
from itertools import accumulate, groupby
from typing import NamedTuple

from msgspec import Raw
from msgspec.structs import replace

from nodelease.pilot.queue import states
from nodelease.pilot.queue.accepted_calls import AcceptedCall
from nodelease.pilot.queue.blocks import SPEC_DECODER, NewEntry, PackedBlock, StoredDependency, pack_block
from nodelease.pilot.queue.entries import Entry, IdRange, create_command
from nodelease.pilot.queue.keys import KeyIndex, create_item
from nodelease.pilot.queue.node_sizes import find_oversized_task
from nodelease.pilot.queue.pages import NoPages
from nodelease.pilot.queue.records import Accepted, StoredReceipt
from nodelease.pilot.queue.task_queue import TaskQueue
from nodelease.pilot.queue.validation import (
    Chunk,
    ValidatedSubmission,
    require_few_shapes,
    validate_submission,
)
from nodelease.protocol.coroutines import run_synchronously
from nodelease.protocol.errors import ConflictError, InvalidInputError, RefusedError
from nodelease.protocol.node import NodeSize
from nodelease.protocol.quota import require_pilot_share, require_small_share, require_store_space
from nodelease.protocol.tasks import Receipt, Submission, TaskSpec

MAX_UNFINISHED_TASKS = 1_000_000_000
MAX_RESIDENT_BYTES = 2 * 2**30  # Of the compressed blocks that have an unfinished task.
ENTRIES_PER_STEP = 20_000  # Of a receipt.


class Conditions(NamedTuple):
    """What decides, apart from the queue, whether a new submission is refused, and its audit."""

    store_usage_fraction: float = 0.0
    node_sizes: Sequence[NodeSize] = ()
    store_quota_bytes: float = math.inf
    user_pilot_count: int = 1
    # Returns the fraction once this many further bytes are written. Default: `store_usage_fraction`.
    predict_store_usage: Callable[[int], float] | None = None
    record_acceptance: Callable[[StoredReceipt], None] | None = None  # Called as new tasks are appended.
    # Encloses the append of this many bytes, and yields the fraction that other pilots are about to write.
    reserve_space: Callable[[int], AbstractAsyncContextManager[float]] = lambda _: nullcontext(0.0)


async def submit_tasks(queue: TaskQueue, validated: ValidatedSubmission, conditions: Conditions) -> Receipt:
    """Append a submission unless it is a repeat. The receipt is valid once `queue.position` is committed.

    Calls whose submission `has_references` must not overlap.
    """
    is_duplicate, known_task_count = True, 0
    stored: StoredReceipt | None
    if call := find_call(queue, validated.call_id, validated.key):  # The answer is that of its first copy.
        stored, is_duplicate = call.receipt, not call.new_task_count
        known_task_count = 0 if is_duplicate else validated.task_count - call.new_task_count
    elif (stored := await find_receipt(queue, validated.key)) is None:
        _check_limits(queue, validated, conditions)
        plan = await plan_submission(queue, validated)
        record = plan.create_record()
        async with conditions.reserve_space(record.count_bytes()) as reserved_fraction:
            if (stored := await find_receipt(queue, validated.key)) is None:  # A retry may have overtaken it.
                record = plan.create_record()
                _check_share(queue, record, conditions, reserved_fraction)
                queue.append_submission(record)
                if record.blocks and conditions.record_acceptance is not None:
                    conditions.record_acceptance(record.receipt)
                stored, is_duplicate = record.receipt, not record.blocks
                known_task_count = 0 if is_duplicate else validated.task_count - plan.new_task_count
        if not is_duplicate and len(record.blocks) > 1:
            await queue.finish_jobs()
    if stored.digest not in (validated.digest, validated.legacy_digest):
        raise ConflictError("$key was already submitted with other content", key=validated.key)
    receipt = await expand_receipt(queue, stored, is_duplicate=is_duplicate)
    return replace(receipt, known_task_count=known_task_count)


def append_tasks(queue: TaskQueue, submission: Submission) -> None:
    """Append the pilot's own `submission` at once. Its key is new, and no entry has `key` or `after`."""
    plan = SubmissionPlan(queue, run_synchronously(validate_submission(submission, NoPages())))
    for chunk in plan.validated.chunks:
        run_synchronously(plan.add_chunk(chunk))
    queue.append(plan.create_record())
    while len(plan.validated.chunks) > 1 and queue.jobs:  # The caller may admit any of the tasks.
        queue.run_jobs()


async def plan_submission(queue: TaskQueue, validated: ValidatedSubmission) -> "SubmissionPlan":
    plan = SubmissionPlan(queue, validated)
    for chunk in validated.chunks:
        await plan.add_chunk(chunk)
        await queue.source.yield_control()
    return plan


class SubmissionPlan:
    """New tasks are offsets until `create_record`, because other submissions take ids meanwhile."""

    def __init__(self, queue: TaskQueue, validated: ValidatedSubmission) -> None:
        self.validated = validated
        self._queue = queue
        self._legacy_context = validated.context.convert_to_legacy()
        self._blocks: list[tuple[PackedBlock, bytes]] = []
        self._runs: list[tuple[int, int, int, bool]] = []  # Those of the receipt, and whether each is new.
        self._new_keys: dict[str, tuple[int, int, bytes]] = {}  # (first offset, last offset, encoded spec)
        self._entry_count = self._task_count = 0

    async def add_chunk(self, chunk: Chunk) -> None:
        if chunk.packed is not None:
            self._blocks.append((chunk.packed, b""))
            for size, members in groupby(chunk.sizes):
                self._add_new_entries(size, len(list(members)))
            return
        entries, items, block_offset = [], [], self._task_count
        for stop, length, size in zip(accumulate(chunk.lengths), chunk.lengths, chunk.sizes, strict=True):
            encoded = chunk.encoded_specs[stop - length : stop]
            spec = SPEC_DECODER.decode(encoded)
            await self._queue.source.yield_control()
            dependencies = [await self._resolve_dependency(item, block_offset) for item in spec.after]
            if spec.key is not None:
                if await self._add_known_entry(spec.key, spec, encoded):
                    continue
                self._new_keys[spec.key] = (self._task_count, self._task_count + size - 1, encoded)
                items.append(create_item(spec.key, self._task_count - block_offset))
            entries.append(
                NewEntry(spec, Raw(encoded), self.validated.get_context(spec), tuple(dependencies))
            )
            self._add_new_entries(size, 1)
        if entries:
            self._blocks.append((pack_block(entries), b"".join(items)))

    @property
    def new_task_count(self) -> int:
        return self._task_count

    def create_record(self) -> Accepted:
        """The caller appends it before its next `await`."""
        next_id = self._queue.next_id
        runs = [(first + next_id * is_new, size, count) for first, size, count, is_new in self._runs]
        validated = self.validated
        receipt = StoredReceipt(
            validated.key, validated.digest, runs, validated.earlier_id_ranges, validated.skipped_id_ranges
        )
        return Accepted(receipt, self._blocks, validated.call_id)

    async def _resolve_dependency(self, dependency: int | str, block_offset: int) -> StoredDependency:
        if isinstance(dependency, int):
            if 1 <= dependency < self._queue.next_id and not self._queue.states.find_skipped_range(
                dependency
            ):
                return (dependency, dependency, False)
            expected = "a task's id"
        elif (new := self._new_keys.get(dependency)) is not None:
            return (new[0] - block_offset, new[1] - block_offset, True)
        elif id_range := self.validated.dependency_ranges.get(dependency):
            return (*id_range, False)
        elif ids := await find_key_ids(self._queue, dependency):
            await self._queue.source.yield_control()
            return (ids.start, ids[-1], False)
        else:
            expected = "the key of an earlier entry, or of an earlier submission with consecutive ids"
        name = f"tasks[{self._entry_count}].after"
        raise InvalidInputError(f"${name} is not {expected}", **{name: dependency})

    async def _add_known_entry(self, key: str, spec: TaskSpec, encoded: bytes) -> bool:
        """Add the entry that already has `key` to the receipt, and return whether there is one."""
        if (new := self._new_keys.get(key)) is not None:
            is_same, ids = new[2] == encoded, range(new[0], new[1] + 1)
        elif entry := await find_entry(self._queue, key):
            is_same, ids = entry.spec == spec and self._has_same_context(entry), entry.ids
        else:
            return False
        if not is_same:
            name = f"tasks[{self._entry_count}].key"
            raise ConflictError(f"${name} was already submitted with other content", **{name: key})
        self._add_run(ids.start, len(ids), 1, is_new=new is not None)
        return True

    def _has_same_context(self, entry: Entry) -> bool:
        stored = create_command(entry.spec, replace(entry.submission, inheritance=None))
        return stored == create_command(entry.spec, replace(self.validated.context, inheritance=None)) or (
            entry.submission.inheritance is None
            and stored == create_command(entry.spec, self._legacy_context)
        )

    def _add_new_entries(self, size: int, count: int) -> None:
        self._add_run(self._task_count, size, count, is_new=True)
        self._task_count += size * count

    def _add_run(self, first: int, size: int, count: int, *, is_new: bool) -> None:
        self._entry_count += count
        if self._runs:
            last_first, last_size, last_count, was_new = self._runs[-1]
            if (last_first + last_size * last_count, last_size, was_new) == (first, size, is_new):
                self._runs[-1] = (last_first, size, last_count + count, is_new)
                return
        self._runs.append((first, size, count, is_new))


def _check_limits(queue: TaskQueue, validated: ValidatedSubmission, conditions: Conditions) -> None:
    if error := find_oversized_task(validated.shapes, conditions.node_sizes):
        raise error
    require_few_shapes(len(validated.shapes.keys() | queue.groups))
    unfinished_count = queue.counts["queued"] + queue.counts["running"] + validated.task_count
    if unfinished_count > MAX_UNFINISHED_TASKS:
        raise RefusedError(
            f"the queue would have {unfinished_count=}, above {MAX_UNFINISHED_TASKS=}; "
            "wait, or use another pilot"
        )
    if (byte_count := queue.blocks.resident_byte_count) > MAX_RESIDENT_BYTES:
        raise RefusedError(
            f"the compressed specs of unfinished tasks have {byte_count=}, above {MAX_RESIDENT_BYTES=}; "
            "wait, or use another pilot"
        )
    require_store_space(conditions.store_usage_fraction)
    share = byte_count / conditions.store_quota_bytes
    require_small_share(conditions.store_usage_fraction, share, "the pilot's unfinished and recent tasks")


def _check_share(
    queue: TaskQueue, record: Accepted, conditions: Conditions, reserved_fraction: float
) -> None:
    """`record` counts too. Otherwise each new pilot could add one submission of any size."""
    if new_byte_count := record.count_bytes():
        share = (queue.blocks.resident_byte_count + new_byte_count) / conditions.store_quota_bytes
        usage_fraction, byte_count = conditions.store_usage_fraction, queue.count_uncommitted_bytes()
        if conditions.predict_store_usage is not None:
            usage_fraction = conditions.predict_store_usage(byte_count + new_byte_count)
        require_pilot_share(usage_fraction + reserved_fraction, share, conditions.user_pilot_count)


async def _list_candidates(queue: TaskQueue, index: KeyIndex, key: str) -> list[int]:
    if index.unindexed_batches:
        await queue.finish_key_index(index)
    return index.list_candidates(key)


async def find_entry(queue: TaskQueue, key: str) -> Entry | None:
    """A purge of all tasks of an entry releases its key."""
    for task_id in await _list_candidates(queue, queue.entry_keys, key):
        entry = await queue.blocks.load_entry(task_id)
        if entry and entry.spec.key == key and queue.states.find_id(entry.ids, states.IS_UNPURGED):
            return entry
    return None


async def find_key_ids(queue: TaskQueue, key: str) -> range | None:
    """Return the tasks of the entry with `key`, or else those of the submission if they are consecutive."""
    if entry := await find_entry(queue, key):
        return entry.ids
    if (stored := await find_receipt(queue, key)) is None:
        return None
    stop_id = (ids := stored.get_ids()).start
    for first, size, count in sorted(stored.runs):
        if first > stop_id:
            return None
        stop_id = max(stop_id, first + size * count)
    return ids


def find_call(queue: TaskQueue, call_id: str, key: str) -> AcceptedCall | None:
    """Return what an earlier copy of this call has added, even if it is purged."""
    call = queue.accepted_calls.by_call_id.get(call_id)
    return call if call is not None and call.receipt.key == key else None


async def find_receipt(queue: TaskQueue, key: str) -> StoredReceipt | None:
    """None is current until the caller's next `await`. A purge of all its tasks releases a receipt's key."""
    checked_indexes: set[int] = set()
    while indexes := set(await _list_candidates(queue, queue.submission_keys, key)) - checked_indexes:
        checked_indexes.add(index := max(indexes))
        found_index, receipts = await queue.receipts.read_items(index, 1)
        if found_index == index and receipts[0].key == key:
            id_ranges = (range(first, first + size * count) for first, size, count in receipts[0].runs)
            if any(queue.states.find_id(ids, states.IS_UNPURGED) for ids in id_ranges):
                return receipts[0]
    return None


async def expand_receipt(queue: TaskQueue, stored: StoredReceipt, *, is_duplicate: bool) -> Receipt:
    id_ranges: list[IdRange] = []
    for first, size, count in stored.runs:
        for start in range(0, count, ENTRIES_PER_STEP):
            first_ids = range(first, first + size * count, size)[start : start + ENTRIES_PER_STEP]
            id_ranges += [(first_id, first_id + size - 1) for first_id in first_ids]
            await queue.source.yield_control()
    receipt = Receipt(sum(size * count for _, size, count in stored.runs), id_ranges, is_duplicate)
    receipt.earlier_id_ranges, receipt.skipped_id_ranges = stored.earlier_id_ranges, stored.skipped_id_ranges
    return receipt
