"""One term as leader: `LeaderDriver` on asyncio and etcd, and the waits of clients' calls."""

import asyncio
import contextlib
import itertools
import logging
import time
from collections.abc import Callable, Iterator
from functools import partial
from weakref import WeakValueDictionary

from nodelease.config import SiteConfig
from nodelease.protocol.clock import measure_offset_s, read_clock_s
from nodelease.protocol.errors import UnavailableError
from nodelease.protocol.identifiers import OwnerKind
from nodelease.scheduler.core import Output
from nodelease.scheduler.event_time import record_failover_shift
from nodelease.scheduler.owners.run_history import find_user_run
from nodelease.scheduler.records import EventRecord
from nodelease.scheduler.service.call_receipts import CallReceipts
from nodelease.scheduler.service.cluster_time import ClusterClock
from nodelease.scheduler.service.command_quota import CommandQuota
from nodelease.scheduler.service.driver import LeaderDriver
from nodelease.scheduler.service.follower import Follower
from nodelease.scheduler.service.overload_refusals import OverloadRefusals
from nodelease.scheduler.service.urgent_intake import UrgentIntake
from nodelease.scheduler.views import LedgerView
from nodelease.store.mirror import BARRIER_KEY
from nodelease.store.writer import FencedWriter

MAX_SIMILAR_LINE_COUNT = 8

_logger = logging.getLogger(__name__)


class Leader(LeaderDriver):
    def __init__(self, config: SiteConfig, writer: FencedWriter, clock: ClusterClock) -> None:
        super().__init__(config, clock, read_clock_s)
        self._writer = writer
        self._has_work = asyncio.Event()
        self._waiters: dict[str | None, set[asyncio.Future[None]]] = {}  # By topic; None for a commit.
        self._resumption_locks: WeakValueDictionary[str, asyncio.Lock] = WeakValueDictionary()  # By topic.
        self._command_quotas: dict[OwnerKind, CommandQuota] = {}
        self.call_receipts = CallReceipts(self.codec)
        self.overload_refusals = OverloadRefusals()
        self.urgent_intake = UrgentIntake(self)

    def read_time_s(self) -> float:
        return self.clock.read_time_s()

    def get_step(self) -> int:
        return self.scheduler.ledger.step

    def count_pending_requests(self) -> int:
        ledger = self.scheduler.ledger
        return len(ledger.demands["urgent"]) if ledger.has_urgent_demands else 0

    def is_in_flight(self, user: str, run_id: str) -> bool:
        """Return whether the request's nodes are being taken or started, and it waits for nothing else."""
        ledger = self.scheduler.ledger
        if (run := find_user_run(ledger, "urgent", run_id, user)) is None:
            return False
        if (handoff := ledger.handoffs.get(run.owner)) is None or (assignment := handoff.assignment) is None:
            return run.starting_rank_count > 0
        return bool(handoff.nodes) and max(assignment.start_time_s, assignment.ready_time_s) <= ledger.now_s

    async def recover(self, follower: Follower) -> None:
        """Take over the ledger of `follower`, once it has every commit of the earlier terms."""
        started_at_s = read_clock_s()
        await self._commit({BARRIER_KEY: b""}, [])
        committed_at_s = read_clock_s()
        catch_up = asyncio.ensure_future(follower.catch_up(self._writer.term, self._writer.revision))
        try:
            while not (await asyncio.wait([catch_up], timeout=self._heartbeat_interval_s))[0]:
                await self._commit({}, [])
        finally:
            catch_up.cancel()
        caught_up_at_s = read_clock_s()
        self._load_ledger(self._writer.term, catch_up.result())
        record_failover_shift(self.scheduler.ledger, self.create_view().unix_offset_s)
        durations_s = {
            "commit_s": round(committed_at_s - started_at_s, 3),
            "catch_up_s": round(caught_up_at_s - committed_at_s, 3),
            "load_s": round(read_clock_s() - caught_up_at_s, 3),
        }
        _logger.info("term %d started", self._writer.term, extra=durations_s)

    async def run(self, deliver: Callable[[Output], None]) -> None:
        """Lead until a commit fails, which raises `UnavailableError`."""

        def deliver_and_notify(output: Output) -> None:
            deliver(output)
            for topic in output.changed_topics:
                for waiter in self._waiters.get(topic, ()):
                    _wake_waiter(waiter)
            asyncio.get_running_loop().call_soon(_log_events, output)  # After the connections have written.

        try:
            await self._run_steps(deliver_and_notify)
        finally:
            for waiters in self._waiters.values():
                for waiter in waiters:
                    if not waiter.done():
                        waiter.set_exception(UnavailableError("this replica is no longer the leader"))

    def create_view(self) -> LedgerView:
        return LedgerView(self.scheduler.ledger, measure_offset_s(time.time, self.clock.read_time_s))

    def get_command_quota(self, kind: OwnerKind) -> CommandQuota:
        if kind not in self._command_quotas:
            self._command_quotas[kind] = CommandQuota(kind, self.scheduler.ledger.open_runs)
        return self._command_quotas[kind]

    def request_step(self) -> None:
        self._has_work.set()

    async def _wait_for_request(self, timeout_s: float) -> None:
        timer = asyncio.get_running_loop().call_later(timeout_s, self._has_work.set)
        await asyncio.sleep(0)  # The connections write now.
        await self._has_work.wait()
        self._has_work.clear()
        timer.cancel()

    async def _write_changes(
        self, puts: dict[str, bytes], deleted_keys: list[str], heartbeat: bytes, timeout_s: float
    ) -> None:
        refusal_puts, refusal_keys = self.overload_refusals.take_changes(self.clock.read_time_s())
        puts, deleted_keys = puts | refusal_puts, deleted_keys + refusal_keys
        await self._writer.commit(puts, deleted_keys, payload=heartbeat, timeout_s=timeout_s)

    async def wait_for_commit(self) -> None:
        """Return when the present state is durable, which also proves that this replica still leads."""
        with self._register_waiter(None) as waiter:
            self.call_after_commit(partial(_wake_waiter, waiter))
            await waiter

    async def wait_until(self, topic: str, predicate: Callable[[], bool], timeout_s: float) -> None:
        """Wait for `predicate`, checking it after each change of `topic`, for at most `timeout_s`."""
        self.request_step()
        if timeout_s <= 0 or predicate():
            return
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                while not predicate():
                    with self._register_waiter(topic) as waiter:
                        await waiter
        # One waiter of `topic` resumes in each iteration of the loop, because each builds its own answer.
        async with self._resumption_locks.setdefault(topic, asyncio.Lock()):
            await asyncio.sleep(0)

    @contextlib.contextmanager
    def _register_waiter(self, topic: str | None) -> Iterator[asyncio.Future[None]]:
        """Yield a future that fails at the end of the term."""
        if self._has_ended:
            raise UnavailableError("this replica is no longer the leader")
        waiter: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        waiters = self._waiters.setdefault(topic, set())
        waiters.add(waiter)
        try:
            yield waiter
        finally:
            waiters.discard(waiter)
            if not waiters:
                del self._waiters[topic]


def _wake_waiter(waiter: asyncio.Future[None]) -> None:
    if not waiter.done():
        waiter.set_result(None)


def _log_events(output: Output) -> None:
    """Many events that differ only in their owners, such as one request's reclaims, share a line."""
    events = (record for record in output.records if isinstance(record, EventRecord))
    for (kind, detail), group in itertools.groupby(events, lambda event: (event.kind, event.detail)):
        similar_events = list(group)
        if len(similar_events) > MAX_SIMILAR_LINE_COUNT:
            owners, node_count = [e.owner for e in similar_events], sum(len(e.nodes) for e in similar_events)
            _logger.info("%s %s", kind, detail, extra={"owners": owners, "node_count": node_count})
            continue
        for event in similar_events:
            fields = {"owner": event.owner, "epoch": event.epoch, "node_count": len(event.nodes)}
            _logger.info("%s %s", kind, detail, extra=fields)
