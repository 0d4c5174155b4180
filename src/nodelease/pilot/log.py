"""A queue's log in the store.

`queues/ID/log/SEQUENCE` holds one part of a batch: a 3-byte header (format version, is first, is last)
and a slice of the zlib-compressed MessagePack array of records. A batch counts once its last part exists.
"""

import asyncio
import logging
import struct
import zlib
from collections.abc import Awaitable, Callable, Iterable, Iterator
from typing import TypeVar

import msgspec

from nodelease.pilot.records import LOG_FORMAT_VERSION, Record
from nodelease.protocol.errors import NodeleaseError, UnavailableError
from nodelease.store.client import StoreClient
from nodelease.store.writer import FencedError, FencedWriter, acquire_writer

MAX_PART_BYTES = 512 * 2**10  # Well below the store's request limit, and short for the ledger to wait behind.
MAX_INLINE_COMPRESSION_BYTES = 256 * 2**10
RETRY_INTERVAL_S = 0.2

ValueT = TypeVar("ValueT")
_logger = logging.getLogger(__name__)
_HEADER = struct.Struct("B??")
_ENCODER = msgspec.msgpack.Encoder()
_DECODER = msgspec.msgpack.Decoder(list[Record])


class QueueLog:
    def __init__(self, writer: FencedWriter, prefix: str, next_sequence: int) -> None:
        self._writer = writer
        self._prefix = prefix
        self._next_sequence = next_sequence

    async def write_batch(self, records: list[Record]) -> None:
        """Return when `records` are durable, however long the store is unavailable."""
        encoded = _ENCODER.encode(records)
        if len(encoded) > MAX_INLINE_COMPRESSION_BYTES:
            data = await asyncio.to_thread(zlib.compress, encoded, 1)
        else:
            data = zlib.compress(encoded, 1)
        for start in range(0, len(data), MAX_PART_BYTES):
            stop = start + MAX_PART_BYTES
            part = _HEADER.pack(LOG_FORMAT_VERSION, start == 0, stop >= len(data)) + data[start:stop]
            await self._writer.commit({f"{self._prefix}{self._next_sequence:016d}": part})
            self._next_sequence += 1


async def open_log(client: StoreClient, queue_id: str, incarnation: int) -> tuple[QueueLog, Iterator[Record]]:
    """Fence every earlier incarnation, and return the log with its committed records."""
    writer = await _retry(lambda: acquire_writer(client, f"queues/{queue_id}/writer", incarnation))
    prefix = f"queues/{queue_id}/log/"
    parts = await _retry(lambda: client.get_prefix(prefix))
    next_sequence = int(next(reversed(parts)).removeprefix(prefix)) + 1 if parts else 0
    return QueueLog(writer, prefix, next_sequence), _decode_parts(parts.items())


async def _retry(call: Callable[[], Awaitable[ValueT]]) -> ValueT:
    while True:
        try:
            return await call()
        except FencedError:
            raise
        except UnavailableError as error:
            _logger.warning("cannot open the queue's log yet: %s", error)
            await asyncio.sleep(RETRY_INTERVAL_S)


def _decode_parts(parts: Iterable[tuple[str, bytes]]) -> Iterator[Record]:
    slices: list[bytes] = []
    for key, part in parts:
        version, is_first, is_last = _HEADER.unpack_from(part)
        if version != LOG_FORMAT_VERSION:
            raise NodeleaseError(f"{key} has format {version=}, and this release reads {LOG_FORMAT_VERSION}")
        if is_first:
            slices.clear()  # Drops the batch of an incarnation that ended between two parts.
        slices.append(part[_HEADER.size :])
        if is_last:
            yield from _DECODER.decode(zlib.decompress(b"".join(slices)))
