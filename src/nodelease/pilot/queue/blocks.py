"""Blocks: consecutive entries in compressed form. Only those with an unfinished task stay in memory."""

import zlib
from bisect import bisect_right
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

import msgspec
from msgspec import Raw, Struct

from nodelease.pilot.queue.entries import (
    Entry,
    IdRange,
    Shape,
    SubmissionContext,
    compute_program,
    compute_shape,
    count_tasks,
)
from nodelease.pilot.queue.pages import PageAddress, PageCache, PageSource, decompress_page, pack_page
from nodelease.protocol.tasks import TaskSpec

MAX_BLOCK_ENTRIES = 1024
MAX_BLOCK_BYTES = 256 * 2**10  # Before compression. Only a block of one entry can exceed it.
MAX_BLOCK_PRIORITIES = 64  # A block is decompressed once for each of its priorities.
DECODED_ENTRY_BYTES = 100  # The memory of an entry in a decoded block, besides its encoding.

# (first, last, whether both are offsets from the block's first id instead of ids)
StoredDependency = tuple[int, int, bool]


class NewEntry(Struct, gc=False):
    spec: TaskSpec
    encoded_spec: Raw
    submission: SubmissionContext
    dependencies: tuple[StoredDependency, ...] = ()


class StoredLane(Struct, array_like=True, gc=False):
    """The entries of a block that have one shape and the same dependencies."""

    shape: Shape
    dependencies: tuple[StoredDependency, ...]
    runs: list[int]  # Sorted triples of (-priority, start offset, stop offset).


class PackedBlock(Struct, array_like=True, frozen=True, gc=False):
    """Offsets count from the block's first id, so it can be packed before its ids are known."""

    task_count: int
    entry_count: int
    byte_count: int  # Of its specs before compression.
    specs: bytes  # A page with a `_SpecPage`.
    lanes: bytes  # A page with a list of `StoredLane`.
    priorities: tuple[int, ...] = ()
    context_sizes: dict[int, int] = {}  # The bytes of each distinct `SubmissionContext`, by its CRC-32.


class _SpecPage(Struct, array_like=True):
    specs: list[Raw]
    contexts: list[SubmissionContext]
    context_indexes: list[int]  # For each entry; empty if there is one context.
    offsets: list[int]  # For each entry; empty if there is no array.
    dependencies: dict[int, tuple[StoredDependency, ...]]  # By entry index.


class SavedBlock(NamedTuple):
    start_id: int
    stop_id: int
    address: PageAddress


@dataclass(slots=True, eq=False)
class Block:
    ids: range
    packed: PackedBlock


@dataclass(slots=True)
class BlockSize:
    entry_count: int = 0
    byte_count: int = 0
    priorities: set[int] = field(default_factory=set)
    context_sizes: dict[int, int] = field(default_factory=dict)

    @property
    def is_exceeded(self) -> bool:
        return (
            self.entry_count > MAX_BLOCK_ENTRIES
            or self.byte_count > MAX_BLOCK_BYTES
            or sum(self.context_sizes.values()) > MAX_BLOCK_BYTES
            or len(self.priorities) > MAX_BLOCK_PRIORITIES
        )

    def add_entries(self, entry_count: int, byte_count: int, priorities: tuple[int, ...]) -> None:
        self.entry_count += entry_count
        self.byte_count += byte_count
        self.priorities.update(priorities)


BLOCK_DECODER = msgspec.msgpack.Decoder(PackedBlock)
SPEC_DECODER = msgspec.msgpack.Decoder(TaskSpec)
_SPEC_ENCODER = msgspec.msgpack.Encoder(order="deterministic")  # Equal specs have equal encodings.
_MAP16_PREFIX, _FIXMAP, _FIXMAP_LIMIT = b"\xde\x00", 0x80, 16  # From the MessagePack specification.
_PAGE_DECODER = msgspec.msgpack.Decoder(_SpecPage)
_LANE_DECODER = msgspec.msgpack.Decoder(list[StoredLane])


def pack_block(entries: Sequence[NewEntry]) -> PackedBlock:
    page = _SpecPage([entry.encoded_spec for entry in entries], [], [], [], {})
    runs_by_lane: dict[tuple[Shape, tuple[StoredDependency, ...]], list[list[int]]] = {}
    offset, has_arrays = 0, False
    context_indexes: dict[bytes, int] = {}  # By encoding.
    submission = None
    for index, entry in enumerate(entries):
        spec, dependencies = entry.spec, entry.dependencies
        if entry.submission is not submission and entry.submission != submission:
            submission = entry.submission
            context_index = context_indexes.setdefault(_SPEC_ENCODER.encode(submission), len(page.contexts))
            if context_index == len(page.contexts):
                page.contexts.append(submission)
        page.context_indexes.append(context_index)
        page.offsets.append(offset)
        if dependencies:
            page.dependencies[index] = dependencies
        has_arrays = has_arrays or bool(spec.array)
        runs = runs_by_lane.setdefault((compute_shape(spec), dependencies), [])
        if not runs or runs[-1][2] != offset or runs[-1][0] != -spec.priority:
            runs.append([-spec.priority, offset, offset])
        runs[-1][2] = offset = offset + count_tasks(spec)
    if len(page.contexts) == 1:
        page.context_indexes = []
    if not has_arrays:
        page.offsets = []
    lanes = [
        StoredLane(shape, dependencies, [value for run in sorted(runs) for value in run])
        for (shape, dependencies), runs in runs_by_lane.items()
    ]
    byte_count, priorities = sum(map(len, page.specs)), tuple({entry.spec.priority for entry in entries})
    sizes = {zlib.crc32(encoded): len(encoded) for encoded in context_indexes}
    return PackedBlock(offset, len(entries), byte_count, pack_page(page), pack_page(lanes), priorities, sizes)


def resolve_dependencies(dependencies: tuple[StoredDependency, ...], first_id: int) -> tuple[IdRange, ...]:
    return tuple(
        (first + first_id, last + first_id) if is_relative else (first, last)
        for first, last, is_relative in dependencies
    )


def unpack_lanes(packed: PackedBlock) -> list[StoredLane]:
    return _LANE_DECODER.decode(decompress_page(packed.lanes))


def group_blocks(blocks: Sequence[Block]) -> Iterator[list[Block]]:
    """Yield the runs of consecutive `blocks` that fit one block."""
    group: list[Block] = []
    size = BlockSize()
    for block in blocks:
        packed = block.packed
        size.add_entries(packed.entry_count, packed.byte_count, packed.priorities)
        size.context_sizes |= packed.context_sizes
        if group and (size.is_exceeded or group[-1].ids.stop != block.ids.start):
            yield group
            group, size = [], BlockSize(packed.entry_count, packed.byte_count, set(packed.priorities))
            size.context_sizes |= packed.context_sizes
        group.append(block)
    if group:
        yield group


def merge_blocks(blocks: Sequence[Block]) -> Block:
    """Return one block with the entries of consecutive `blocks`."""
    entries = [entry for block in blocks for entry in _DecodedBlock(block.ids, block.packed).list_entries()]
    return Block(range(blocks[0].ids.start, blocks[-1].ids.stop), pack_block(entries))


def encode_spec(spec: TaskSpec) -> Raw:
    """Stored digests cover these bytes, so a new field of `TaskSpec` must not change them."""
    encoded = _SPEC_ENCODER.encode(spec)
    # For a type with 16 fields or more, msgspec writes a long header however many of them are set.
    if encoded[:2] == _MAP16_PREFIX and encoded[2] < _FIXMAP_LIMIT:
        encoded = bytes([_FIXMAP | encoded[2]]) + encoded[3:]
    return Raw(encoded)


class _DecodedBlock:
    def __init__(self, ids: range, packed: PackedBlock) -> None:
        data = decompress_page(packed.specs)
        self.ids = ids
        self.byte_count = len(data) + DECODED_ENTRY_BYTES * packed.entry_count
        self._page = _PAGE_DECODER.decode(data)
        self._context_byte_count = (len(data) - packed.byte_count) // len(self._page.contexts)  # The mean.
        self._latest: Entry | None = None

    def get_entry(self, task_id: int) -> Entry:
        if self._latest is None or task_id not in self._latest.ids:
            offsets, index = self._page.offsets, task_id - self.ids.start
            if offsets:
                index = bisect_right(offsets, index) - 1
                task_id = self.ids.start + offsets[index]
            spec, dependencies = (stored := self._decode_entry(index)).spec, stored.dependencies
            ids = range(task_id, task_id + count_tasks(spec))
            id_ranges = resolve_dependencies(dependencies, self.ids.start) if dependencies else ()
            byte_count = len(stored.encoded_spec) + self._context_byte_count
            self._latest = Entry(
                spec,
                stored.submission,
                ids,
                compute_shape(spec),
                id_ranges,
                compute_program(spec),
                byte_count,
            )
        return self._latest

    def list_entries(self) -> list[NewEntry]:
        """Return the entries with absolute dependencies."""
        entries = list(map(self._decode_entry, range(len(self._page.specs))))
        for index, dependencies in self._page.dependencies.items():
            absolute = tuple((*ids, False) for ids in resolve_dependencies(dependencies, self.ids.start))
            entries[index].dependencies = absolute
        return entries

    def _decode_entry(self, index: int) -> NewEntry:
        page = self._page
        context = page.contexts[page.context_indexes[index] if page.context_indexes else 0]
        encoded = page.specs[index]
        return NewEntry(SPEC_DECODER.decode(encoded), encoded, context, page.dependencies.get(index, ()))


class BlockTable:
    """Every list of blocks is sorted by id."""

    def __init__(self, source: PageSource, cache: PageCache) -> None:
        self.resident: list[Block] = []
        self.resident_byte_count = 0
        self.saved: list[SavedBlock] = []
        self._source, self._cache = source, cache
        self._latest: _DecodedBlock | None = None

    def add_block(self, block: Block) -> None:
        self.resident.append(block)
        self.resident_byte_count += len(block.packed.specs)

    def replace_blocks(self, parts: list[Block], block: Block) -> None:
        start = bisect_right(self.resident, block.ids.start, key=lambda block: block.ids.stop)
        self.resident[start : start + len(parts)] = [block]
        self.resident_byte_count += len(block.packed.specs) - sum(len(part.packed.specs) for part in parts)

    def remove_blocks(self, blocks: set[Block]) -> None:
        self.resident = [block for block in self.resident if block not in blocks]
        self.resident_byte_count -= sum(len(block.packed.specs) for block in blocks)

    def list_resident(self, ids: range) -> list[Block]:
        """Return the resident blocks that overlap `ids`."""
        start = bisect_right(self.resident, ids.start, key=lambda block: block.ids.stop)
        return self.resident[start : bisect_right(self.resident, ids[-1], key=lambda block: block.ids.start)]

    def get_entry(self, task_id: int) -> Entry:
        """`task_id` is in a resident block, as every unfinished task is."""
        if self._latest is None or task_id not in self._latest.ids:
            (block,) = self.list_resident(range(task_id, task_id + 1))
            self._latest = self._cache.get_value(block.ids) or self._decode_block(block.ids, block.packed)
        return self._latest.get_entry(task_id)

    async def load_entry(self, task_id: int) -> Entry | None:
        """For a purged task the result may be None."""
        if self._latest is not None and task_id in self._latest.ids:
            return self._latest.get_entry(task_id)
        if self.list_resident(range(task_id, task_id + 1)):
            return self.get_entry(task_id)
        if (saved := self._find_saved(task_id)) is None:
            return None
        ids = range(saved.start_id, saved.stop_id)
        decoded: _DecodedBlock | None = self._cache.get_value(ids)
        if decoded is None:
            (page,) = await self._source.read_pages([saved.address])
            decoded = self._decode_block(ids, BLOCK_DECODER.decode(page))
        self._latest = decoded
        return decoded.get_entry(task_id)

    def has_task(self, task_id: int) -> bool:
        return bool(self.list_resident(range(task_id, task_id + 1)) or self._find_saved(task_id))

    def _find_saved(self, task_id: int) -> SavedBlock | None:
        index = bisect_right(self.saved, task_id, key=lambda block: block.stop_id)
        return (
            self.saved[index] if index < len(self.saved) and self.saved[index].start_id <= task_id else None
        )

    def _decode_block(self, ids: range, packed: PackedBlock) -> _DecodedBlock:
        decoded = _DecodedBlock(ids, packed)
        return self._cache.add_value(ids, decoded, decoded.byte_count)
