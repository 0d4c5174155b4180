"""A queue's log in the store.

`queues/ID/log/SEQUENCE` holds one part of a batch: a header (format version, is first, is last, is archived)
and a slice of the zlib-compressed MessagePack array of records. A batch counts once its last part exists.
Consecutive batches are later sealed: replaced by one part with all their records, or, if the site has an
`archive_directory`, with the name of a file there that holds them.
"""

import asyncio
import logging
import os
import struct
import zlib
from collections.abc import AsyncIterator, Awaitable, Callable
from pathlib import Path
from typing import TypeVar

import msgspec

from nodelease.pilot.records import LOG_FORMAT_VERSION, Record
from nodelease.protocol.errors import NodeleaseError, UnavailableError
from nodelease.store.client import StoreClient
from nodelease.store.writer import FencedError, FencedWriter, acquire_writer

MAX_PART_BYTES = 512 * 2**10  # Well below the store's request limit, and short for the ledger to wait behind.
SEGMENT_BYTES = 2**20  # Batches are sealed when their encoded records, or their count, reach a limit.
SEGMENT_BATCH_COUNT = 4096
MAX_INLINE_COMPRESSION_BYTES = 256 * 2**10
RETRY_INTERVAL_S = 0.2

ValueT = TypeVar("ValueT")
_logger = logging.getLogger(__name__)
_HEADER = struct.Struct("B???")
_ENCODER = msgspec.msgpack.Encoder()
_DECODER = msgspec.msgpack.Decoder(list[Record])


class QueueLog:
    """Exhaust `read_batches` before the first `write_batch`. Both wait out an outage of the store."""

    def __init__(
        self, client: StoreClient, writer: FencedWriter, queue_id: str, archive_directory: str | None
    ) -> None:
        self._client = client
        self._writer = writer
        self._queue_id = queue_id
        self._prefix = f"queues/{queue_id}/log/"
        self._archive_directory = archive_directory
        self._next_sequence = 0
        self._unsealed_sequences = range(0)
        self._unsealed_records: list[Record] = []
        self._unsealed_byte_count = 0
        self._is_segment_full = asyncio.Event()

    @classmethod
    async def open(
        cls, client: StoreClient, queue_id: str, incarnation: int, archive_directory: str | None
    ) -> "QueueLog":
        """Fence every earlier incarnation."""
        writer = await _retry(lambda: acquire_writer(client, f"queues/{queue_id}/writer", incarnation))
        return cls(client, writer, queue_id, archive_directory)

    async def read_batches(self) -> AsyncIterator[list[Record]]:
        slices: list[bytes] = []
        for key, part in (await _retry(lambda: self._client.get_prefix(self._prefix))).items():
            self._next_sequence = int(key.removeprefix(self._prefix)) + 1
            version, is_first, is_last, is_archived = _HEADER.unpack_from(part)
            if version != LOG_FORMAT_VERSION:
                raise NodeleaseError(f"{key} has format {version=}; this release reads {LOG_FORMAT_VERSION}")
            if is_first:
                slices.clear()  # Drops the batch of an incarnation that ended between two parts.
            data = part[_HEADER.size :]
            slices.append(await asyncio.to_thread(self._read_archive, data.decode()) if is_archived else data)
            if is_last:
                yield _DECODER.decode(zlib.decompress(b"".join(slices)))
        self._start_segment(self._next_sequence)

    async def write_batch(self, records: list[Record]) -> None:
        """Return when `records` are durable. Without records, only confirm that this writer is not fenced."""
        if not records:
            await self._writer.commit({})
            return
        encoded = _ENCODER.encode(records)
        data = await _compress(encoded)
        for start in range(0, len(data), MAX_PART_BYTES):
            stop = start + MAX_PART_BYTES
            part = _HEADER.pack(LOG_FORMAT_VERSION, start == 0, stop >= len(data), False) + data[start:stop]
            await self._writer.commit({self._format_key(self._next_sequence): part})
            self._next_sequence += 1
        self._unsealed_sequences = range(self._unsealed_sequences.start, self._next_sequence)
        self._unsealed_records += records
        self._unsealed_byte_count += len(encoded)
        if self._unsealed_byte_count >= SEGMENT_BYTES or len(self._unsealed_sequences) >= SEGMENT_BATCH_COUNT:
            self._is_segment_full.set()

    async def read_value(self, name: str) -> bytes | None:
        """Return a small value that is stored beside the log."""
        return await _retry(lambda: self._client.get(f"queues/{self._queue_id}/{name}"))

    async def write_value(self, name: str, value: bytes | None) -> None:
        """Store `value`, or delete it for None. The write is fenced like that of a batch."""
        key = f"queues/{self._queue_id}/{name}"
        await self._writer.commit({} if value is None else {key: value}, deletes=[key])

    async def seal_segment(self) -> None:
        """Wait for a full segment and seal it. Batches are written meanwhile."""
        await self._is_segment_full.wait()
        sequences, records = self._unsealed_sequences, self._unsealed_records
        self._start_segment(sequences.stop)
        data, is_archived = await _compress(_ENCODER.encode(records)), False
        if self._archive_directory is not None:
            name = f"{self._queue_id}.{sequences.start}.{self._writer.term}"
            try:
                await asyncio.to_thread(_write_synced_file, Path(self._archive_directory, name), data)
                data, is_archived = name.encode(), True
            except OSError as error:
                _logger.warning(
                    "cannot write to archive_directory, so %s stays in the store: %s", name, error
                )
        if len(data) <= MAX_PART_BYTES:
            part = _HEADER.pack(LOG_FORMAT_VERSION, True, True, is_archived) + data
            replaced_keys = (self._format_key(sequences.start + 1), self._format_key(sequences.stop))
            await self._writer.commit(
                {self._format_key(sequences.start): part},
                delete_ranges=[replaced_keys] if len(sequences) > 1 else [],
            )

    def _start_segment(self, sequence: int) -> None:
        self._unsealed_sequences = range(sequence, sequence)
        self._unsealed_records, self._unsealed_byte_count = [], 0
        self._is_segment_full.clear()

    def _format_key(self, sequence: int) -> str:
        return f"{self._prefix}{sequence:016d}"

    def _read_archive(self, name: str) -> bytes:
        archive_directory = self._archive_directory
        if archive_directory is None:
            raise NodeleaseError(f"the log segment {name} is archived, but archive_directory is not set")
        try:
            return Path(archive_directory, name).read_bytes()
        except OSError as error:
            raise NodeleaseError(
                f"cannot read the log segment {name} in {archive_directory=}: {error}"
            ) from None


async def _compress(encoded: bytes) -> bytes:
    if len(encoded) > MAX_INLINE_COMPRESSION_BYTES:
        return await asyncio.to_thread(zlib.compress, encoded, 1)
    return zlib.compress(encoded, 1)


def _write_synced_file(path: Path, data: bytes) -> None:
    """Create `path` for this account only: records hold users' environments and grant credentials."""
    with open(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600), "wb") as file:
        file.write(data)
        file.flush()
        os.fsync(file.fileno())
    directory_descriptor = os.open(path.parent, os.O_RDONLY)
    try:
        os.fsync(directory_descriptor)
    finally:
        os.close(directory_descriptor)


async def _retry(call: Callable[[], Awaitable[ValueT]]) -> ValueT:
    while True:
        try:
            return await call()
        except FencedError:
            raise
        except UnavailableError as error:
            _logger.warning("cannot open the queue's log yet: %s", error)
            await asyncio.sleep(RETRY_INTERVAL_S)
