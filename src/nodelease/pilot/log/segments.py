"""Segments: the pages of one snapshot, written once, as a file in the archive or as keys in the store.

Each snapshot takes two numbers: an even one for its pages, and the next for itself, always in the store.
"""

import logging
import re
from collections import defaultdict
from collections.abc import Callable, Mapping, Sequence
from typing import Protocol, TypeVar

from nodelease.pilot.queue.pages import PageAddress, SegmentBuilder
from nodelease.protocol.errors import NodeleaseError, UnavailableError
from nodelease.protocol.identifiers import get_generation_base

PART_BYTES = 128 * 2**10  # Of one key. A read of a page fetches whole parts.
RANGES_PER_COMMIT = 100

KeyRange = tuple[str, str]  # Half-open.
Locations = dict[int, int | None]  # By segment: the term in its file's name, or None if it is in the store.
ValueT = TypeVar("ValueT")
_logger = logging.getLogger(__name__)


class QueueStorage(Protocol):
    """The store, through the fenced writer of one incarnation, and the archive. File errors are `OSError`."""

    term: int
    has_archive: bool

    async def read_prefix(self, prefix: str) -> dict[str, bytes]: ...

    async def read_keys(self, keys: Sequence[str]) -> list[bytes | None]: ...

    async def commit(self, puts: Mapping[str, bytes], delete_ranges: Sequence[KeyRange] = ()) -> None: ...

    async def write_file(self, name: str, data: bytes) -> None:
        """Return when the new file is durable."""

    async def read_file(self, name: str, extents: Sequence[tuple[int, int]]) -> list[bytes]:
        """Return the bytes at each (offset, length). Length -1 is the rest of the file."""

    async def delete_files(self, is_deleted: Callable[[str], bool]) -> None: ...

    async def run_in_thread(self, function: Callable[[], ValueT]) -> ValueT: ...

    async def yield_control(self) -> None: ...


def format_segment_prefix(queue_id: str, number: int) -> str:
    return f"queues/{queue_id}/segments/{number:012d}/"


def format_file_name(queue_id: str, number: int, term: int) -> str:
    return f"{queue_id}.segment{number}.{term}"


class SegmentStore:
    """The `PageSource` of a stored queue."""

    def __init__(self, storage: QueueStorage, queue_id: str) -> None:
        self._storage, self._queue_id = storage, queue_id
        self._locations: Locations = {}  # Those of the stored snapshot.
        self._next_number = 0

    def adopt_locations(self, locations: Locations, snapshot_address: PageAddress) -> None:
        self._locations, self._next_number = locations, snapshot_address.segment + 1

    def create_builder(self) -> SegmentBuilder:
        return SegmentBuilder(self._next_number)

    async def write_pages(self, segment: SegmentBuilder, used_numbers: set[int]) -> Locations:
        """Store `segment` if it is in `used_numbers`, and return the locations of those."""
        # An earlier incarnation may have ended while it wrote segments with these numbers.
        await self._storage.commit({}, [self._get_key_range(segment.number, segment.number + 2)])
        locations = {number: term for number, term in self._locations.items() if number in used_numbers}
        if segment.number not in used_numbers:
            return locations
        data = bytes(segment.data)
        if self._storage.has_archive:
            name = self._format_file_name(segment.number, self._storage.term)
            try:
                await self._storage.write_file(name, data)
            except OSError as error:
                _logger.warning(
                    "cannot write to archive_directory, so %s stays in the store: %s", name, error
                )
            else:
                return locations | {segment.number: self._storage.term}
        await self._write_to_store(segment.number, data)
        return locations | {segment.number: None}

    async def write_snapshot(self, data: bytes) -> tuple[PageAddress, list[KeyRange]]:
        """Return its address, and the keys of the previous snapshot."""
        number = self._next_number + 1
        await self._write_to_store(number, data)
        return PageAddress(number, 0, len(data)), [self._get_key_range(number - 2, number - 1)] * (number > 1)

    async def read_snapshot(self, address: PageAddress) -> bytes:
        return (await self._read_from_store([address]))[0]

    async def delete_unused(self) -> None:
        """Delete what the stored snapshot does not use, including the files of log format version 1.

        This is safe even if a successor has the queue by now: it uses only the segments of this snapshot,
        and files of its own, higher term. Files of earlier generations stay, because data that is newer than
        the restored backup may use them, and may be restored next.
        """
        stored_numbers = [number for number, term in sorted(self._locations.items()) if term is None]
        gaps = zip([-1, *stored_numbers], [*stored_numbers, self._next_number - 1], strict=True)
        key_ranges = [self._get_key_range(last + 1, stop) for last, stop in gaps if last + 1 < stop]
        for start in range(0, len(key_ranges), RANGES_PER_COMMIT):
            await self._storage.commit({}, key_ranges[start : start + RANGES_PER_COMMIT])
        used_names = {
            self._format_file_name(number, term) for number, term in self._locations.items() if term
        }
        pattern = re.compile(rf"{re.escape(self._queue_id)}\.(?:segment)?[0-9]+\.([0-9]+)")
        terms = range(get_generation_base(self._storage.term), self._storage.term + 1)

        def is_unused(name: str) -> bool:
            match = pattern.fullmatch(name)
            return match is not None and int(match[1]) in terms and name not in used_names

        if self._storage.has_archive:
            try:
                await self._storage.delete_files(is_unused)
            except OSError as error:
                _logger.warning("cannot delete purged segments in archive_directory: %s", error)

    async def read_pages(self, addresses: Sequence[PageAddress]) -> list[bytes]:
        by_segment: dict[int, list[PageAddress]] = defaultdict(list)
        for address in addresses:
            by_segment[address.segment].append(address)
        pages: dict[PageAddress, bytes] = {}
        for number, members in by_segment.items():
            try:
                if (term := self._locations.get(number)) is None:
                    values = await self._read_from_store(members)
                else:
                    extents = [(address.offset, address.length) for address in members]
                    values = await self.read_file(self._format_file_name(number, term), extents)
            except NodeleaseError:
                if number not in self._locations:
                    raise UnavailableError("a purge has deleted tasks during this call; repeat it") from None
                raise
            pages.update(zip(members, values, strict=True))
        return [pages[address] for address in addresses]

    async def read_file(self, name: str, extents: Sequence[tuple[int, int]]) -> list[bytes]:
        if not self._storage.has_archive:
            raise NodeleaseError(f"the segment {name} is archived, but archive_directory is not set")
        try:
            return await self._storage.read_file(name, extents)
        except OSError as error:
            raise NodeleaseError(f"cannot read the segment {name} in archive_directory: {error}") from None

    async def yield_control(self) -> None:
        await self._storage.yield_control()

    async def _write_to_store(self, number: int, data: bytes) -> None:
        for index, start in enumerate(range(0, len(data), PART_BYTES)):
            await self._storage.commit({self._format_key(number, index): data[start : start + PART_BYTES]})

    async def _read_from_store(self, addresses: list[PageAddress]) -> list[bytes]:
        """All `addresses` are in one segment."""
        number = addresses[0].segment
        spans = [
            range(a.offset // PART_BYTES, (a.offset + a.length - 1) // PART_BYTES + 1) for a in addresses
        ]
        indexes = sorted(set().union(*spans))
        parts = {}
        for index, part in zip(
            indexes,
            await self._storage.read_keys([self._format_key(number, index) for index in indexes]),
            strict=True,
        ):
            if part is None:
                raise NodeleaseError(f"the store has no key {self._format_key(number, index)}")
            parts[index] = part
        return [
            b"".join(parts[index] for index in span)[address.offset % PART_BYTES :][: address.length]
            for address, span in zip(addresses, spans, strict=True)
        ]

    def _format_key(self, number: int, part_index: int) -> str:
        return f"{format_segment_prefix(self._queue_id, number)}{part_index:06d}"

    def _get_key_range(self, start_number: int, stop_number: int) -> KeyRange:
        return self._format_key(start_number, 0), self._format_key(stop_number, 0)

    def _format_file_name(self, number: int, term: int) -> str:
        return format_file_name(self._queue_id, number, term)
