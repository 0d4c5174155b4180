"""Sealed segments of the event log. Each is one immutable file in `archive_directory/events`.

Without that directory, and while it cannot be written, a segment is a value in the store.
"""

import asyncio
import contextlib
import logging
import os
import re
import zlib
from collections.abc import Iterable
from functools import partial
from pathlib import Path
from typing import Literal, NamedTuple, Protocol

import msgspec
from msgspec import Struct

from nodelease.config import SiteConfig
from nodelease.directory_markers import require_mounted_directory, write_archive_file
from nodelease.file_calls import FileCallPool, start_file_call
from nodelease.protocol.errors import NodeleaseError
from nodelease.protocol.resources import Event
from nodelease.store.large_values import join_values, split_value

SEGMENT_PREFIX = "history/segments/"
SIZE_PREFIX = "history/segment-sizes/"  # The index of the stored segments, which a new leader reads.
MAX_STORE_FRACTION = 0.25  # Of `store_quota_mb`. Above it, each further stored segment logs an error.
WRITE_TIMEOUT_S = 30.0
READ_TIMEOUT_S = 10.0
READ_THREAD_COUNT = 8

_logger = logging.getLogger(__name__)


class KeyValueStore(Protocol):
    async def get_prefix(self, prefix: str) -> dict[str, bytes]: ...

    async def put(self, key: str, value: bytes) -> None: ...

    async def delete(self, key: str) -> None: ...


class Segment(Struct):
    version: Literal[1]
    checkpoint: bytes  # The encoded `History` before the first event.
    events: list[Event]


class SegmentName(NamedTuple):
    after_sequence: int  # Of the last event of the previous segment.
    term: int  # Of the leader that wrote it.
    last_sequence: int
    end_time_ms: int

    def format(self) -> str:
        return "{:016d}.{}.{}.{}".format(*self)


def _parse_names(texts: Iterable[str]) -> list[SegmentName]:
    matches = (re.fullmatch(r"(\d+)\.(\d+)\.(\d+)\.(\d+)", text) for text in texts)
    return [SegmentName(*map(int, match.groups())) for match in matches if match]


def _get_segment_key(name: SegmentName) -> str:
    return f"{SEGMENT_PREFIX}{name.format()}/"  # No other segment's key starts with it.


def _decode_segment(data: bytes) -> Segment:
    return msgspec.msgpack.decode(zlib.decompress(data), type=Segment)


class EventArchive:
    def __init__(self, config: SiteConfig, store: KeyValueStore) -> None:
        self._directory = Path(config.archive_directory, "events") if config.archive_directory else None
        self._store = store
        self._max_stored_bytes = MAX_STORE_FRACTION * (config.store_quota_mb << 20)
        self._stored_sizes: dict[SegmentName, int] = {}
        self._file_reads = FileCallPool(READ_THREAD_COUNT)
        self._file_write: asyncio.Future[None] | None = None

    async def load_index(self) -> None:
        sizes = await self._store.get_prefix(SIZE_PREFIX)
        names = _parse_names(key.removeprefix(SIZE_PREFIX) for key in sizes)
        self._stored_sizes = {name: int(sizes[SIZE_PREFIX + name.format()]) for name in names}

    async def write_segment(self, name: SegmentName, segment: Segment) -> None:
        """Return when it is durable. It counts once the store's checkpoint has passed it."""
        data = await asyncio.to_thread(lambda: zlib.compress(msgspec.msgpack.encode(segment)))
        if self._directory is not None:
            try:
                await self._write_file(self._directory, name, data)
                return
            except OSError as error:
                _logger.warning("cannot write to archive_directory, so events stay in the store: %r", error)
        await self._store.put(SIZE_PREFIX + name.format(), str(len(data)).encode())
        self._stored_sizes[name] = len(data)
        for key, value in split_value(_get_segment_key(name), data).items():
            await self._store.put(key, value)
        if sum(self._stored_sizes.values()) > self._max_stored_bytes:
            _logger.error(
                "the stored events exceed %.0f%% of store_quota_mb; set archive_directory to a writable "
                "directory",
                100 * MAX_STORE_FRACTION,
            )

    async def move_stored_segments(self) -> None:
        """Move the segments from the store to `archive_directory`, as far as it can be written."""
        while self._directory is not None and self._stored_sizes:
            name = min(self._stored_sizes)
            if (data := await self._read_stored_segment(name)) is not None:
                try:
                    await self._write_file(self._directory, name, data)
                except OSError:
                    return
            await self._delete_stored_segment(name)

    async def list_segments(self, sealed_sequence: int) -> tuple[list[SegmentName], str]:
        """Return the segments up to `sealed_sequence` in order, and why archived ones may be missing.

        Each segment names its predecessor, which leaves out those that a failover or a restore has abandoned.
        Of two with the same last sequence number, the earlier may be from a former store.
        """
        all_names, error = set(self._stored_sizes), ""
        if self._directory is not None:
            try:
                listing = partial(self._list_files, self._directory)
                file_names, error = await self._file_reads.run_call(listing, READ_TIMEOUT_S)
            except TimeoutError as timeout:
                file_names, error = [], f"cannot list the event archive: {timeout}"
            all_names.update(_parse_names(file_names))
        names: list[SegmentName] = []
        for name in sorted(all_names, key=lambda n: (n.last_sequence, n.end_time_ms, n.term), reverse=True):
            next_sequence = names[-1].after_sequence if names else sealed_sequence
            if name.last_sequence <= next_sequence and not (names and name.term > names[-1].term):
                names.append(name)
        return names[::-1], error

    def _list_files(self, directory: Path) -> tuple[list[str], str]:
        file_names: list[str] = []
        try:
            with contextlib.suppress(FileNotFoundError):
                file_names = os.listdir(directory)
            require_mounted_directory(directory.parent)
            with contextlib.suppress(FileNotFoundError):  # The mount may just have returned.
                file_names = file_names or os.listdir(directory)
        except OSError as error:
            return file_names, f"cannot list the event archive: {error}"
        return file_names, ""

    async def read_segment(self, name: SegmentName) -> Segment:
        data = await self._read_stored_segment(name) if name in self._stored_sizes else None
        try:
            if data is None:
                if self._directory is None:
                    raise FileNotFoundError("it has been deleted from the store")
                path = self._directory / name.format()
                data = await self._file_reads.run_call(path.read_bytes, READ_TIMEOUT_S)
            return await asyncio.to_thread(_decode_segment, data)
        except (OSError, zlib.error, msgspec.DecodeError) as error:
            raise NodeleaseError(f"cannot read segment {name.format()} of the event log: {error}") from None

    async def _read_stored_segment(self, name: SegmentName) -> bytes | None:
        key = _get_segment_key(name)
        parts = await self._store.get_prefix(key)
        return join_values(parts)[0][key] if key in parts else None

    async def _delete_stored_segment(self, name: SegmentName) -> None:
        del self._stored_sizes[name]
        for key in (*await self._store.get_prefix(_get_segment_key(name)), SIZE_PREFIX + name.format()):
            await self._store.delete(key)

    async def _write_file(self, directory: Path, name: SegmentName, data: bytes) -> None:
        """A hung file system raises TimeoutError, and blocks at most one thread."""

        def write_file() -> None:
            write_archive_file(directory.parent, f"{directory.name}/{name.format()}", data)

        if self._file_write is not None and not self._file_write.done():
            raise TimeoutError("an earlier write has not returned")
        self._file_write = start_file_call(write_file)
        await asyncio.wait_for(asyncio.shield(self._file_write), WRITE_TIMEOUT_S)
