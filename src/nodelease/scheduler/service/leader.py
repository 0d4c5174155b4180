"""One term as leader: runs the state machine, commits its output, and only then sends it."""

import asyncio
import contextlib
import logging
from collections.abc import Callable

from nodelease.config import SiteConfig
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.errors import UnavailableError
from nodelease.scheduler.core import Output, Scheduler
from nodelease.scheduler.records import LEDGER_PREFIX, EventRecord, decode_records, encode_record
from nodelease.scheduler.service.cluster_time import ClusterClock
from nodelease.store.client import StoreClient
from nodelease.store.writer import FencedWriter

HEARTBEATS_PER_TIMEOUT = 10

_logger = logging.getLogger(__name__)


class PartitionedError(UnavailableError):
    """The leader reaches the store but not the nodes."""


class Leader:
    scheduler: Scheduler  # Set by `recover`.

    def __init__(self, config: SiteConfig, writer: FencedWriter, clock: ClusterClock) -> None:
        self.clock = clock
        self._config = config
        self._writer = writer
        self._heartbeat_interval_s = config.timeouts.leader_timeout_s / HEARTBEATS_PER_TIMEOUT
        self._confirmed_at_s = read_clock_s()  # The start of the latest successful commit.
        self._has_ended = False
        self._has_work = asyncio.Event()
        self._commit_waiters: list[asyncio.Future[None]] = []
        self._topic_waiters: dict[str, set[asyncio.Future[None]]] = {}

    @property
    def has_authority(self) -> bool:
        """False once another replica may have been leading for so long that a lease renewal is unsafe."""
        timeout_s = self._config.timeouts.authority_timeout_s
        self._has_ended |= read_clock_s() - self._confirmed_at_s > timeout_s
        return not self._has_ended

    async def recover(self, client: StoreClient) -> None:
        """Read the whole ledger before anything is allocated."""
        loading = asyncio.ensure_future(client.get_prefix(LEDGER_PREFIX))
        try:
            await self._commit({}, [])
            while not (await asyncio.wait([loading], timeout=self._heartbeat_interval_s))[0]:
                await self._commit({}, [])
        finally:
            loading.cancel()
        records = decode_records(loading.result())
        self.scheduler = Scheduler(
            self._config, self._writer.term, records, self.clock.read_time_s(), self.clock.clock_id
        )

    async def run(self, deliver: Callable[[Output], None]) -> None:
        """Lead until a commit fails, which raises `UnavailableError`."""
        loop = asyncio.get_running_loop()
        waiters: list[asyncio.Future[None]] = []
        try:
            while self.has_authority:
                self._has_work.clear()
                waiters, self._commit_waiters = self._commit_waiters, []
                output = self.scheduler.run_step(self.clock.read_time_s())
                is_heartbeat_due = read_clock_s() >= self._confirmed_at_s + self._heartbeat_interval_s
                if output.records or output.deleted_keys or waiters or is_heartbeat_due:
                    puts = {record.key: encode_record(record) for record in output.records}
                    await self._commit(puts, output.deleted_keys)
                deliver(output)
                _wake_waiters(waiters)
                for topic in output.changed_topics:
                    _wake_waiters(list(self._topic_waiters.get(topic, ())))
                _log_events(output)
                if self.scheduler.ledger.is_partitioned and len(self._config.scheduler) > 1:
                    raise PartitionedError("most nodes are silent, so this replica resigns")
                delay_s = min(
                    self.scheduler.get_next_step_time() - self.clock.read_time_s(),
                    self._confirmed_at_s + self._heartbeat_interval_s - read_clock_s(),
                )
                timer = loop.call_later(max(delay_s, 0.001), self._has_work.set)
                await asyncio.sleep(0)  # The connections write now.
                await self._has_work.wait()
                timer.cancel()
            raise UnavailableError(f"no commit for {self._config.timeouts.authority_timeout_s} s")
        finally:
            self._has_ended = True
            for group in (waiters, self._commit_waiters, *self._topic_waiters.values()):
                for waiter in group:
                    if not waiter.done():
                        waiter.set_exception(UnavailableError("this replica is no longer the leader"))

    async def _commit(self, puts: dict[str, bytes], deleted_keys: list[str]) -> None:
        started_at_s = read_clock_s()
        await self._writer.commit(
            puts,
            deleted_keys,
            payload=self.clock.encode_heartbeat(),
            timeout_s=self._config.timeouts.authority_timeout_s,
        )
        self._confirmed_at_s = started_at_s

    def request_step(self) -> None:
        self._has_work.set()

    def _create_waiter(self) -> asyncio.Future[None]:
        if self._has_ended:
            raise UnavailableError("this replica is no longer the leader")
        return asyncio.get_running_loop().create_future()

    async def wait_for_commit(self) -> None:
        """Return when the present state is durable, which also proves that this replica still leads."""
        waiter = self._create_waiter()
        self._commit_waiters.append(waiter)
        self.request_step()
        await waiter

    async def wait_until(self, topic: str, predicate: Callable[[], bool], timeout_s: float) -> None:
        """Wait for `predicate`, checking it after each change of `topic`, for at most `timeout_s`."""
        self.request_step()
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                while not predicate():
                    waiter = self._create_waiter()
                    waiters = self._topic_waiters.setdefault(topic, set())
                    waiters.add(waiter)
                    try:
                        await waiter
                    finally:
                        waiters.discard(waiter)
                        if not waiters:
                            del self._topic_waiters[topic]


def _wake_waiters(waiters: list[asyncio.Future[None]]) -> None:
    for waiter in waiters:
        if not waiter.done():
            waiter.set_result(None)


def _log_events(output: Output) -> None:
    for event in output.records:
        if isinstance(event, EventRecord):
            fields = {"owner": event.owner, "epoch": event.epoch, "node_count": len(event.nodes)}
            _logger.info("%s %s", event.kind, event.detail, extra=fields)
