"""Keeps a `Standby` current with the store, from the end of one term until the start of the next."""

import asyncio

from nodelease.scheduler.records import LOADED_PREFIX
from nodelease.scheduler.service.standby import Standby
from nodelease.store.client import StoreClient
from nodelease.store.mirror import Mirror

SLICE_KEY_COUNT = 200  # A few milliseconds.
APPLY_INTERVAL_S = 0.02  # A key that changes several times within it is decoded once.
MAX_WARM_PENDING_COUNT = 20_000  # About half a second.


class Follower:
    """It starts its tasks at once. `catch_up` or `close` ends them."""

    def __init__(self, client: StoreClient, standby: Standby, group: asyncio.TaskGroup) -> None:
        self._standby = standby
        self._mirror = Mirror(client, LOADED_PREFIX, standby)
        self._tasks = [group.create_task(self._mirror.run()), group.create_task(self._apply_changes())]

    @property
    def is_loaded(self) -> bool:
        return self._mirror.is_loaded and self._standby.pending_count <= MAX_WARM_PENDING_COUNT

    @property
    def node_count(self) -> int:
        return len(self._standby.node_index.nodes)

    @property
    def is_cold(self) -> bool:
        """Whether another follower would probably serve requests sooner."""
        return not self.is_loaded or self._standby.lacks_most_agents

    async def catch_up(self, term: int, barrier_revision: int) -> Standby:
        await self._mirror.wait_for_revision(term, barrier_revision)
        self.close()
        await self._apply_pending_changes()
        return self._standby

    def close(self) -> None:
        for task in self._tasks:
            task.cancel()

    async def _apply_changes(self) -> None:
        while True:
            await self._mirror.has_changed.wait()
            self._mirror.has_changed.clear()
            await self._apply_pending_changes()
            await asyncio.sleep(APPLY_INTERVAL_S)

    async def _apply_pending_changes(self) -> None:
        while self._standby.pending_count:
            self._standby.apply_pending_changes(SLICE_KEY_COUNT)
            await asyncio.sleep(0)
