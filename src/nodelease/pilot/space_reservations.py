"""Announces a large submission to the other pilots, until a reading of the store's usage shows it."""

import asyncio
import contextlib
import itertools
from collections.abc import AsyncIterator, Callable, Coroutine
from typing import Any

from nodelease.pilot.log.storage import SiteStorage
from nodelease.pilot.queue.task_queue import TaskQueue
from nodelease.pilot.store_usage import READING_LAG_S, StoreUsage
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.quota import MAX_LARGE_SHARE_USAGE_FRACTION, MAX_UNRESERVED_SHARE
from nodelease.store.client import StoreClient, get_prefix_range
from nodelease.store.reservations import count_earlier_bytes, get_reservation_prefix

COMMIT_POLL_INTERVAL_S = 0.1
EARLIER_RESERVATION_TIMEOUT_S = 3 * READING_LAG_S


class SpaceReservations:
    def __init__(
        self,
        client: StoreClient,
        storage: SiteStorage,
        queue: TaskQueue,
        queue_id: str,
        usage: StoreUsage,
        start_task: Callable[[Coroutine[Any, Any, None]], None],
    ) -> None:
        """Every write runs through `start_task`, because a cancelled commit would end the incarnation."""
        self._client, self._storage, self._queue, self._usage = client, storage, queue, usage
        self._prefix, self._start_task = get_reservation_prefix(queue_id), start_task
        self._keys = (f"{self._prefix}{storage.term}.{index}" for index in itertools.count())

    async def delete_former_reservations(self) -> None:
        """Call it before the first reservation. What an earlier incarnation wrote is in the reading."""
        start, end = get_prefix_range(self._prefix)
        await self._storage.commit({}, [(start.decode(), end.decode())])

    @contextlib.asynccontextmanager
    async def reserve_space(self, byte_count: int) -> AsyncIterator[float]:
        """Yield the fraction of the quota that other pilots reserved earlier. The block appends the bytes."""
        usage, queue = self._usage, self._queue
        unread_fraction = usage.predict_fraction(queue.count_uncommitted_bytes() + byte_count, read_clock_s())
        if not byte_count or unread_fraction - usage.read_fraction <= MAX_UNRESERVED_SHARE:
            yield 0.0
            return
        key, is_stored, has_ended, is_appended = next(self._keys), asyncio.Event(), asyncio.Event(), False

        async def hold_reservation() -> None:
            await self._storage.commit({key: b"%d" % (usage.copy_count * byte_count)})
            is_stored.set()
            await has_ended.wait()
            if is_appended:
                position = queue.position
                while queue.committed_position < position:
                    await asyncio.sleep(COMMIT_POLL_INTERVAL_S)
                await asyncio.sleep(READING_LAG_S)
            await self._storage.commit({}, [(key, f"{key}\0")])

        self._start_task(hold_reservation())
        try:
            await is_stored.wait()
            yield await self._read_earlier_fraction(key, byte_count)
            is_appended = True
        finally:
            has_ended.set()

    async def _read_earlier_fraction(self, key: str, byte_count: int) -> float:
        """Wait for reservations that could cause a refusal: each may be refused, or be in the reading."""
        usage, deadline_s = self._usage, read_clock_s() + EARLIER_RESERVATION_TIMEOUT_S
        while True:
            fraction = await count_earlier_bytes(self._client, key, self._prefix) / usage.quota_bytes
            usage.read_fraction = await self._client.get_usage_fraction()  # It has those that have ended.
            now_s = read_clock_s()
            own_fraction = usage.predict_fraction(self._queue.count_uncommitted_bytes() + byte_count, now_s)
            if (
                not fraction
                or own_fraction + fraction <= MAX_LARGE_SHARE_USAGE_FRACTION
                or now_s > deadline_s
            ):
                return fraction
            await asyncio.sleep(COMMIT_POLL_INTERVAL_S)
