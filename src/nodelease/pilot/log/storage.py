"""The `QueueStorage` of a real pilot: etcd and `archive_directory`."""

import asyncio
import logging
import os
from collections.abc import Awaitable, Callable, Mapping, Sequence
from pathlib import Path
from typing import TypeVar

from nodelease.directory_markers import write_archive_file
from nodelease.file_calls import FileCallPool
from nodelease.pilot.log.segments import KeyRange
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.errors import UnavailableError
from nodelease.store.client import StoreClient
from nodelease.store.writer import FencedError, FencedWriter, acquire_writer

RETRY_INTERVAL_S = 0.2
CONCURRENT_READ_COUNT = 8
ARCHIVE_TIMEOUT_S = 30.0  # Of a write or a deletion.
TIME_SLICE_S = 0.004  # Long requests and snapshots let the event loop run at least this often.

ValueT = TypeVar("ValueT")
_logger = logging.getLogger(__name__)


class SiteStorage:
    """Writes wait out an outage of the store. Reads raise `UnavailableError`."""

    def __init__(
        self, client: StoreClient, writer: FencedWriter, queue_id: str, archive_directory: str | None
    ) -> None:
        self.term = writer.term
        self.has_archive = archive_directory is not None
        self._client, self._writer, self._queue_id = client, writer, queue_id
        self._archive_directory = Path(archive_directory or "")
        self._resumed_at_s = 0.0
        # One write at a time, so a late deletion cannot remove a later segment.
        self._archive_reads, self._archive_writes = FileCallPool(CONCURRENT_READ_COUNT), FileCallPool(1)

    @classmethod
    async def open(
        cls, client: StoreClient, queue_id: str, incarnation: int, archive_directory: str | None
    ) -> "SiteStorage":
        """Fence every earlier incarnation."""
        key = f"queues/{queue_id}/writer"
        writer = await retry_call(lambda: acquire_writer(client, key, incarnation))
        return cls(client, writer, queue_id, archive_directory)

    async def read_value(self, name: str) -> bytes | None:
        """Return a small value that is stored beside the log."""
        return await retry_call(lambda: self._client.get(f"queues/{self._queue_id}/{name}"))

    async def write_value(self, name: str, value: bytes | None) -> None:
        """Store `value`, or delete it for None. The write is fenced like that of a batch."""
        key = f"queues/{self._queue_id}/{name}"
        await self._writer.commit({} if value is None else {key: value}, deletes=[key])

    async def read_prefix(self, prefix: str) -> dict[str, bytes]:
        return await self._client.get_prefix(prefix)

    async def read_keys(self, keys: Sequence[str]) -> list[bytes | None]:
        values: list[bytes | None] = []
        for start in range(0, len(keys), CONCURRENT_READ_COUNT):
            values += await asyncio.gather(
                *map(self._client.get, keys[start : start + CONCURRENT_READ_COUNT])
            )
        return values

    async def commit(self, puts: Mapping[str, bytes], delete_ranges: Sequence[KeyRange] = ()) -> None:
        await self._writer.commit(puts, delete_ranges=delete_ranges)

    async def write_file(self, name: str, data: bytes) -> None:
        await self._archive_writes.run_call(
            lambda: write_archive_file(self._archive_directory, name, data),
            ARCHIVE_TIMEOUT_S,
        )

    async def read_file(self, name: str, extents: Sequence[tuple[int, int]]) -> list[bytes]:
        def read_extents() -> list[bytes]:
            with open(self._archive_directory / name, "rb") as file:
                return [(file.seek(offset), file.read(length))[1] for offset, length in extents]

        return await self._archive_reads.run_call(read_extents)

    async def delete_files(self, is_deleted: Callable[[str], bool]) -> None:
        def delete_matches() -> None:
            for name in filter(is_deleted, os.listdir(self._archive_directory)):
                (self._archive_directory / name).unlink(missing_ok=True)

        await self._archive_writes.run_call(delete_matches, ARCHIVE_TIMEOUT_S)

    async def run_in_thread(self, function: Callable[[], ValueT]) -> ValueT:
        return await asyncio.to_thread(function)

    async def yield_control(self) -> None:
        if read_clock_s() > self._resumed_at_s + TIME_SLICE_S:
            await asyncio.sleep(0)
            self._resumed_at_s = read_clock_s()


async def retry_call(call: Callable[[], Awaitable[ValueT]]) -> ValueT:
    while True:
        try:
            return await call()
        except FencedError:
            raise
        except UnavailableError as error:
            _logger.warning("cannot open the queue's log yet: %s", error)
            await asyncio.sleep(RETRY_INTERVAL_S)
