"""The `QueueStorage` of a simulated pilot. Every call is a step at which the pilot can fail."""

from collections import deque
from collections.abc import Callable, Mapping, Sequence
from typing import TypeVar

from nodelease.pilot.log.segments import KeyRange
from tests.simulation.faults.event_loop import Future, Process
from tests.simulation.faults.site import Site
from tests.simulation.faults.store import Writer

MAX_FILE_LATENCY_S = 0.02

ValueT = TypeVar("ValueT")


class SimulatedStorage:
    def __init__(self, site: Site, process: Process, writer: Writer, queue_id: str) -> None:
        self.term = writer.term
        self.has_archive = site.store.has_archive
        self.on_batch_applied: Callable[[], None] = lambda: None
        self._site, self._store, self._process, self._writer = site, site.store, process, writer
        self._prefix = f"queues/{queue_id}/"
        # Like `FencedWriter`, it commits one change at a time.
        self._pending_commits: deque[Future[None]] = deque()

    async def read_value(self, name: str) -> bytes | None:
        return (await self.read_keys([self._prefix + name]))[0]

    async def write_value(self, name: str, value: bytes | None) -> None:
        key = self._prefix + name
        await (self.commit({}, [(key, key + "\0")]) if value is None else self.commit({key: value}))

    async def read_prefix(self, prefix: str) -> dict[str, bytes]:
        return await self._store.call(self._process, lambda: self._store.get_prefix(prefix))

    async def read_keys(self, keys: Sequence[str]) -> list[bytes | None]:
        return await self._store.call(self._process, lambda: list(map(self._store.values.get, keys)))

    async def commit(self, puts: Mapping[str, bytes], delete_ranges: Sequence[KeyRange] = ()) -> None:
        is_batch = not delete_ranges and all("/log/" in key for key in puts)
        self._site.checker.counts["snapshots"] += bool(delete_ranges) and any("/log/" in key for key in puts)
        self._pending_commits.append(Future())
        if len(self._pending_commits) > 1:
            await self._pending_commits[-1]
        self._site.on_step(self._process)
        keys = [key for start, stop in delete_ranges for key in self._store.values if start <= key < stop]
        await self._writer.commit(puts, keys, self.on_batch_applied if is_batch else lambda: None)
        self._site.on_step(self._process)
        await self.yield_control()
        self._pending_commits.popleft()
        if self._pending_commits:
            self._process.call_later(0, lambda: self._pending_commits[0].resolve(None))

    async def write_file(self, name: str, data: bytes) -> None:
        await self._wait_for_disk()
        self._store.archive[name] = data
        await self._wait_for_disk()

    async def read_file(self, name: str, extents: Sequence[tuple[int, int]]) -> list[bytes]:
        await self._wait_for_disk()
        if (data := self._store.archive.get(name)) is None:
            raise FileNotFoundError(name)
        return [data[offset : offset + length] for offset, length in extents]

    async def delete_files(self, is_deleted: Callable[[str], bool]) -> None:
        await self._wait_for_disk()
        for name in list(filter(is_deleted, self._store.archive)):
            await self._wait_for_disk()
            self._site.checker.counts["deleted_files"] += self._store.archive.pop(name, None) is not None

    async def run_in_thread(self, function: Callable[[], ValueT]) -> ValueT:
        return function()

    async def yield_control(self) -> None:
        await self._process.sleep(0)

    async def _wait_for_disk(self) -> None:
        self._site.on_step(self._process)
        await self._process.sleep(self._process.loop.random.uniform(0, MAX_FILE_LATENCY_S))
