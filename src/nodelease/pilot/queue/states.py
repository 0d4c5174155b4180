"""One byte of state for each task id, in chunks. A chunk whose tasks share one state is a single integer."""

import re
import zlib
from collections.abc import Iterable, Iterator

CHUNK_BITS = 14
CHUNK_SIZE = 1 << CHUNK_BITS

# These codes are stored in snapshots.
PENDING = 0  # Queued, and never admitted.
ACTIVE = 1  # Unfinished, with a `TaskStatus`.
SUCCEEDED = 2
PURGED_SUCCESS = 3
PURGED_FAILURE = 4
FAILED = 5
CANCELLED = 6
ABANDONED = 7  # `ABANDONED + i` is cancelled because the dependency `after[i]` did not succeed.
MAX_CODE = 255  # Also stands for every later dependency.

PackedStates = dict[int, int | bytes]  # By chunk index: its only code, or its zlib-compressed codes.


def create_mask(codes: Iterable[int]) -> bytes:
    """Return the translation table that maps `codes` to 1 and the other codes to 0."""
    members = set(codes)
    return bytes(code in members for code in range(MAX_CODE + 1))


IS_PENDING = create_mask([PENDING])
IS_NOT_PENDING = create_mask(range(ACTIVE, MAX_CODE + 1))
IS_UNFINISHED = create_mask([PENDING, ACTIVE])
IS_SUCCEEDED = create_mask([SUCCEEDED])
IS_FAILED = create_mask([FAILED])
IS_CANCELLED = create_mask(range(CANCELLED, MAX_CODE + 1))
IS_FINISHED = create_mask([SUCCEEDED, *range(FAILED, MAX_CODE + 1)])  # And not purged.
IS_UNSUCCESSFUL = create_mask(range(PURGED_FAILURE, MAX_CODE + 1))
IS_PURGED = create_mask([PURGED_SUCCESS, PURGED_FAILURE])
IS_UNPURGED = create_mask([PENDING, ACTIVE, SUCCEEDED, *range(FAILED, MAX_CODE + 1)])

_RUN_PATTERN = re.compile(b"\x01+")


class StateColumn:
    """Every id starts as `PENDING`. A `mask` is a result of `create_mask`."""

    def __init__(self, packed: PackedStates | None = None) -> None:
        self._packed = dict(packed or {})
        self._chunks: dict[int, bytearray] = {}  # Unpacked since the last `pack_chunks`.
        self._changed_indexes: set[int] = set()
        self.skipped_ranges: list[range] = []  # Sorted. They have no chunks, and scans omit them.

    def find_skipped_range(self, task_id: int) -> range | None:
        return next((ids for ids in self.skipped_ranges if task_id in ids), None)

    def list_unskipped_ranges(self, ids: range) -> list[range]:
        starts = [ids.start, *(max(ids.start, skipped.stop) for skipped in self.skipped_ranges)]
        stops = [*(min(ids.stop, skipped.start) for skipped in self.skipped_ranges), ids.stop]
        return list(filter(None, map(range, starts, stops)))

    def get_code(self, task_id: int) -> int:
        if self.skipped_ranges and self.find_skipped_range(task_id):
            return PURGED_FAILURE
        chunk = self._chunks.get(task_id >> CHUNK_BITS) or self._read_chunk(task_id >> CHUNK_BITS)
        return chunk if isinstance(chunk, int) else chunk[task_id % CHUNK_SIZE]

    def set_code(self, task_id: int, code: int) -> None:
        index = task_id >> CHUNK_BITS
        chunk = self._chunks[index] if index in self._changed_indexes else self._open_for_writing(index)
        chunk[task_id % CHUNK_SIZE] = code

    def count_ids(self, ids: range, mask: bytes) -> int:
        if len(ids) == 1:
            return mask[self.get_code(ids.start)]
        return sum(
            mask[codes] * len(part) if isinstance(codes, int) else codes.translate(mask).count(1)
            for part, codes in self._iterate_parts(ids)
        )

    def find_id(self, ids: range, mask: bytes) -> int | None:
        """Return the first of `ids` whose code is in `mask`."""
        if ids and mask[self.get_code(ids.start)]:
            return ids.start
        for part, codes in self._iterate_parts(ids[1:]) if len(ids) > 1 else ():
            offset = mask[codes] - 1 if isinstance(codes, int) else codes.translate(mask).find(1)
            if offset >= 0:
                return part.start + offset
        return None

    def list_runs(self, ids: range, mask: bytes) -> list[range]:
        """Return the maximal ranges of `ids` whose codes are in `mask`."""
        runs: list[range] = []
        for part, codes in self._iterate_parts(ids):
            if isinstance(codes, int):
                found = [part] * mask[codes]
            else:
                found = [part[m.start() : m.end()] for m in _RUN_PATTERN.finditer(codes.translate(mask))]
            if runs and found and runs[-1].stop == found[0].start:
                found[0] = range(runs.pop().start, found[0].stop)
            runs += found
        return runs

    def fill_range(self, ids: range, code: int) -> None:
        for part in _split_range(ids):
            index, offset = divmod(part.start, CHUNK_SIZE)
            if len(part) == CHUNK_SIZE:
                self._packed[index] = code
                self._chunks.pop(index, None)
                self._changed_indexes.discard(index)
            else:
                self._open_for_writing(index)[offset : offset + len(part)] = bytes([code]) * len(part)

    def translate_range(self, ids: range, table: bytes) -> None:
        for part, codes in self._iterate_parts(ids):
            if isinstance(codes, int):
                self.fill_range(part, table[codes])
            else:
                index, offset = divmod(part.start, CHUNK_SIZE)
                self._open_for_writing(index)[offset : offset + len(part)] = codes.translate(table)

    def pack_chunks(self) -> PackedStates:
        """Return a copy of the column, and free its unpacked chunks."""
        for index in sorted(self._changed_indexes):
            chunk = self._chunks[index]
            self._packed[index] = chunk[0] if chunk.count(chunk[0]) == CHUNK_SIZE else zlib.compress(chunk, 1)
        self._chunks.clear()
        self._changed_indexes.clear()
        return dict(self._packed)

    def _iterate_parts(self, ids: range) -> Iterator[tuple[range, int | bytearray]]:
        for part in (part for each in self.list_unskipped_ranges(ids) for part in _split_range(each)):
            index, offset = divmod(part.start, CHUNK_SIZE)
            chunk = self._chunks.get(index) or self._read_chunk(index)
            yield part, chunk if isinstance(chunk, int) else chunk[offset : offset + len(part)]

    def _read_chunk(self, index: int) -> int | bytearray:
        packed = self._packed.get(index, PENDING)
        if isinstance(packed, int):
            return packed
        chunk = self._chunks[index] = bytearray(zlib.decompress(packed))
        return chunk

    def _open_for_writing(self, index: int) -> bytearray:
        chunk = self._chunks.get(index) or self._read_chunk(index)
        if isinstance(chunk, int):
            chunk = self._chunks[index] = bytearray([chunk]) * CHUNK_SIZE
        self._changed_indexes.add(index)
        return chunk


def _split_range(ids: range) -> Iterator[range]:
    start = ids.start
    while start < ids.stop:
        stop = min(ids.stop, (start | (CHUNK_SIZE - 1)) + 1)
        yield range(start, stop)
        start = stop
