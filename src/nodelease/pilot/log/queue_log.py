"""A queue's log: a snapshot, then batches of records.

`queues/ID/log/SEQUENCE` holds a `_HEADER` and a body. A batch is the zlib-compressed MessagePack array of
its records, in one or more parts, and it counts once its last part exists.

A snapshot is stored in three steps: the segment with its new pages, the segment with itself, and one
transaction that replaces the batches that it covers with its address. Until that transaction nothing refers
to the segments, so a crash or a successor's fence at any step loses nothing.
"""

import struct
import zlib
from collections.abc import Awaitable, Callable
from typing import NamedTuple

import msgspec
from msgspec import Struct

from nodelease.pilot.log import version1
from nodelease.pilot.log.segments import (
    KeyRange,
    Locations,
    QueueStorage,
    SegmentStore,
    format_file_name,
    format_segment_prefix,
)
from nodelease.pilot.log.snapshots import Snapshot, SnapshotWriter, restore_queue
from nodelease.pilot.queue.pages import ENCODER, PageAddress, decompress_page
from nodelease.pilot.queue.records import LOG_FORMAT_VERSION, Accepted, Record
from nodelease.pilot.queue.task_queue import TaskQueue
from nodelease.protocol.errors import NodeleaseError

MAX_PART_BYTES = 512 * 2**10  # Well below the store's request limit, and short for the ledger to wait behind.
# A snapshot is due when the encoded records, or the log's keys, reach a limit.
SNAPSHOT_LOG_BYTES = 2 * 2**20
SNAPSHOT_KEY_COUNT = 4096
ENDED_SNAPSHOT_DIVISOR = 128  # Of SNAPSHOT_LOG_BYTES, so that an ended pilot leaves a short log.
MAX_INLINE_COMPRESSION_BYTES = 256 * 2**10
RECORDS_PER_STEP = 4_000

_HEADER = struct.Struct("B??B")  # (format version, is first part, is last part, kind)
_RECORDS, _ARCHIVED_RECORDS, _SNAPSHOT = range(3)  # Only version 1 has `_ARCHIVED_RECORDS`: a file's name.
_DECODER = msgspec.msgpack.Decoder(list[Record])


class _StoredSnapshot(Struct):
    snapshot: Snapshot
    locations: Locations


class _Capture(NamedTuple):
    writer: SnapshotWriter
    last_sequence: int


def _format_log_prefix(queue_id: str) -> str:
    return f"queues/{queue_id}/log/"


async def list_archived_files(
    read_prefix: Callable[[str], Awaitable[dict[str, bytes]]], queue_id: str
) -> list[str]:
    """Return the names in `archive_directory` that the stored queue refers to."""
    names = []
    for part in (await read_prefix(_format_log_prefix(queue_id))).values():
        kind, body = _HEADER.unpack_from(part)[-1], part[_HEADER.size :]
        if kind == _ARCHIVED_RECORDS:
            names.append(body.decode())
        elif kind == _SNAPSHOT:
            address = msgspec.msgpack.decode(body, type=PageAddress)
            parts = await read_prefix(format_segment_prefix(queue_id, address.segment))
            encoded = decompress_page(b"".join(parts.values())[: address.length])
            locations = msgspec.msgpack.decode(encoded, type=_StoredSnapshot).locations
            names += [format_file_name(queue_id, number, term) for number, term in locations.items() if term]
    return names


class QueueLog:
    """Call `recover_queue` first. Then one task writes the batches, and another one calls `save_snapshot`."""

    def __init__(
        self, storage: QueueStorage, queue_id: str, snapshot_log_bytes: int = SNAPSHOT_LOG_BYTES
    ) -> None:
        self._storage, self._segments = storage, SegmentStore(storage, queue_id)
        self._snapshot_log_bytes = snapshot_log_bytes
        self._prefix = _format_log_prefix(queue_id)
        self._next_sequence = 0
        self._byte_count = self._key_count = 0  # Of the log since the latest capture.
        self._snapshot_byte_count = 0
        self.unarchived_result_byte_count = 0  # Of the stored snapshot's pages.
        self.written_byte_count = 0  # Of all batches of this process, as they are stored.
        self._uncommitted_writer: SnapshotWriter | None = None
        self._capture: _Capture | None = None
        self._attached_changes: tuple[dict[str, bytes], list[KeyRange]] = ({}, [])

    @property
    def has_capture(self) -> bool:
        return self._capture is not None

    async def recover_queue(self) -> TaskQueue:
        queue = TaskQueue(self._segments)
        slices: list[bytes] = []
        for key, part in (await self._storage.read_prefix(self._prefix)).items():
            self._next_sequence = int(key.removeprefix(self._prefix)) + 1
            self._key_count += 1
            version, is_first, is_last, kind = _HEADER.unpack_from(part)
            if not 1 <= version <= LOG_FORMAT_VERSION:
                raise NodeleaseError(
                    f"{key} has format {version=}; this release reads 1 to {LOG_FORMAT_VERSION}"
                )
            body = part[_HEADER.size :]
            if kind == _SNAPSHOT:
                queue = await self._read_snapshot(msgspec.msgpack.decode(body, type=PageAddress))
                continue
            if is_first:
                slices.clear()  # Drops the batch of an incarnation that ended between two parts.
            if kind == _ARCHIVED_RECORDS:
                (body,) = await self._segments.read_file(body.decode(), [(0, -1)])
            slices.append(body)
            if is_last:
                await self._replay_batch(queue, version, b"".join(slices))
        await queue.rebuild_index()
        return queue

    def capture_if_due(self, queue: TaskQueue, *, is_pilot_ended: bool = False) -> None:
        """Call it right after the records of the next batch are taken, so that it covers exactly those."""
        byte_limit = self._snapshot_log_bytes // (ENDED_SNAPSHOT_DIVISOR if is_pilot_ended else 1)
        # Waiting for the snapshot's own size bounds the bytes that are written for each byte of the log.
        is_due = (
            self._byte_count >= max(byte_limit, self._snapshot_byte_count)
            or self._key_count >= SNAPSHOT_KEY_COUNT
            or queue.is_cleanup_requested
        )
        if is_due and self._capture is None:
            self._uncommitted_writer = SnapshotWriter(queue)

    def attach_changes(self, puts: dict[str, bytes], delete_ranges: list[KeyRange]) -> None:
        """The next `write_batch` applies them to the store in the transaction that completes its batch."""
        self._attached_changes = puts, delete_ranges

    async def write_batch(self, records: list[Record]) -> None:
        """Return when `records` are durable. Without records, only confirm that this writer is not fenced."""
        changes, self._attached_changes = self._attached_changes, ({}, [])
        if records:
            await self._write_parts(records, *changes)
        else:
            await self._storage.commit(*changes)
        if (writer := self._uncommitted_writer) is not None:
            self._next_sequence = max(1, self._next_sequence)
            self._capture, self._uncommitted_writer = _Capture(writer, self._next_sequence - 1), None
            self._byte_count = self._key_count = 0

    async def save_snapshot(self) -> int:
        """Store the captured queue, and return its position. Batches are written meanwhile."""
        if (capture := self._capture) is None:
            raise RuntimeError("save_snapshot needs has_capture")
        segment = self._segments.create_builder()
        snapshot = await capture.writer.build_snapshot(segment)
        locations = await self._segments.write_pages(
            segment, {a.segment for a in snapshot.iterate_addresses()}
        )
        encoded = ENCODER.encode(_StoredSnapshot(snapshot, locations))
        address, obsolete_keys = await self._segments.write_snapshot(await self._compress(encoded, 1))
        key = self._format_key(capture.last_sequence)
        value = _HEADER.pack(LOG_FORMAT_VERSION, True, True, _SNAPSHOT) + ENCODER.encode(address)
        await self._storage.commit({key: value}, [(self._prefix, key), *obsolete_keys])
        self._adopt_snapshot(_StoredSnapshot(snapshot, locations), address)
        self._snapshot_byte_count = len(encoded)
        await capture.writer.release_memory(snapshot)
        if capture.writer.is_cleanup:
            await self._segments.delete_unused()
        self._capture = None
        return capture.writer.position

    def _adopt_snapshot(self, stored: _StoredSnapshot, address: PageAddress) -> None:
        self._segments.adopt_locations(stored.locations, address)
        numbers = {number for number, term in stored.locations.items() if term is None}
        buckets = stored.snapshot.buckets.values() if numbers else ()
        self.unarchived_result_byte_count = sum(
            page.length for pages in buckets for page in pages if page.segment in numbers
        )

    async def _write_parts(
        self, records: list[Record], puts: dict[str, bytes], delete_ranges: list[KeyRange]
    ) -> None:
        encoded = ENCODER.encode(records)
        self._byte_count += len(encoded)
        is_compressed = len(encoded) > MAX_INLINE_COMPRESSION_BYTES and any(
            isinstance(record, Accepted) and len(record.blocks) > 1 for record in records
        )
        data = await self._compress(encoded, 0 if is_compressed else 1)
        for start in range(0, len(data), MAX_PART_BYTES):
            stop = start + MAX_PART_BYTES
            is_last = stop >= len(data)
            part = _HEADER.pack(LOG_FORMAT_VERSION, start == 0, is_last, _RECORDS) + data[start:stop]
            part_puts = {self._format_key(self._next_sequence): part, **(puts if is_last else {})}
            await self._storage.commit(part_puts, delete_ranges if is_last else ())
            self.written_byte_count += len(part)
            self._next_sequence += 1
            self._key_count += 1

    async def _compress(self, encoded: bytes, level: int) -> bytes:
        if len(encoded) > MAX_INLINE_COMPRESSION_BYTES:
            return await self._storage.run_in_thread(lambda: zlib.compress(encoded, level))
        return zlib.compress(encoded, level)

    async def _read_snapshot(self, address: PageAddress) -> TaskQueue:
        encoded = decompress_page(await self._segments.read_snapshot(address))
        stored = msgspec.msgpack.decode(encoded, type=_StoredSnapshot)
        self._adopt_snapshot(stored, address)
        self._snapshot_byte_count = len(encoded)
        return await restore_queue(stored.snapshot, self._segments)

    async def _replay_batch(self, queue: TaskQueue, version: int, data: bytes) -> None:
        encoded = decompress_page(data)
        self._byte_count += len(encoded)
        records = _DECODER.decode(encoded)
        if version == 1:
            await version1.replay_records(queue, records)
            return
        for start in range(0, len(records), RECORDS_PER_STEP):
            queue.replay(records[start : start + RECORDS_PER_STEP])
            await self._storage.yield_control()

    def _format_key(self, sequence: int) -> str:
        return f"{self._prefix}{sequence:016d}"
