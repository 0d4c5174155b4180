"""A scheduler replica: the production `Scheduler`, `Peers` and `ClusterClock`, and a model of their I/O."""

import contextlib
from collections.abc import Callable
from functools import partial
from typing import cast

from nodelease.protocol.errors import UnavailableError
from nodelease.scheduler.core import Output, Scheduler
from nodelease.scheduler.records import LEDGER_PREFIX, decode_records, encode_record
from nodelease.scheduler.service.cluster_time import TRACKING_INTERVAL_S, ClusterClock
from nodelease.scheduler.service.leader import HEARTBEATS_PER_TIMEOUT, Leader
from nodelease.scheduler.service.peers import Peers
from nodelease.simulation.faults.event_loop import Future, Machine, Process
from nodelease.simulation.faults.site import Site
from nodelease.simulation.faults.store import Guard, Writer
from nodelease.store.election import CALL_TIMEOUT_S, FailureDetector, Leadership
from nodelease.store.writer import FencedWriter
from nodelease.transport.tls import Identity

LEADER_KEY = "leader"
POLL_INTERVAL_S = 0.1
UNIX_TIME_OFFSET_S = 10_000.0
MAX_WALL_CLOCK_ERROR_S = 0.1


class ReplicaProcess(Process):
    def __init__(self, site: Site, machine: Machine) -> None:
        super().__init__(machine, machine.name)
        self.site = site
        self.leader: SimulatedLeader | None = None
        self.suspects_leader = False  # Makes it claim the guard at its next poll.
        unix_offset_s = UNIX_TIME_OFFSET_S + MAX_WALL_CLOCK_ERROR_S * self.loop.random.uniform(-1, 1)
        unix_offset_s += self.loop.random.choice(site.wall_clock_errors_s)
        self.clock = ClusterClock(
            f"{machine.name}-{machine.boot_count}",
            machine.read_clock_s,
            lambda: unix_offset_s + self.loop.now_s,
        )
        self.peers = Peers(self.clock)
        site.network.listeners[Identity("scheduler", self.name)] = (self, self.peers.select_handler)
        self.start_task(self._run())

    async def _run(self) -> None:
        while True:
            with contextlib.suppress(UnavailableError):
                await SimulatedLeader(self, await self._campaign()).run()
            self.leader = None
            self.peers.set_leader(None)

    async def _campaign(self) -> Writer:
        store, read_clock_s = self.site.store, self.machine.read_clock_s
        timeouts = self.site.config.timeouts
        detector = FailureDetector(timeouts.leader_timeout_s)
        tracked_at_s = -TRACKING_INTERVAL_S
        while True:
            sent_at_s = read_clock_s()
            guard = await store.call(self, lambda: store.get_guard(LEADER_KEY))
            detector.record_read(guard.revision, sent_at_s, read_clock_s())
            if guard.payload and sent_at_s >= tracked_at_s + TRACKING_INTERVAL_S:
                tracked_at_s = read_clock_s()
                self.clock.track_heartbeat(guard.payload)
            if detector.is_overdue:
                holder, _ = self.site.network.listeners[Identity("scheduler", guard.holder_name)]
                detector.has_leader_exited = not holder.is_alive
            is_deferring = self.clock.needs_witness and detector.silence_s < timeouts.node_lease_s
            if (detector.is_vacant or self.suspects_leader) and not is_deferring:
                break
            await self.sleep(POLL_INTERVAL_S)
        self.suspects_leader = False
        claims: list[Guard] = []

        def claim_guard() -> bool:
            if store.get_guard(LEADER_KEY) == guard:
                claims.append(store.claim_guard(LEADER_KEY, guard.incarnation + 1, self.name))
            return store.get_guard(LEADER_KEY) in claims

        if not await store.call(self, claim_guard, CALL_TIMEOUT_S):
            raise UnavailableError(f"{LEADER_KEY=} changed after revision={guard.revision}")
        writer = Writer(store, self, LEADER_KEY, claims[0])
        is_live = detector.is_observed_live and guard.sequence > 0
        self.clock.start_term(
            Leadership(cast(FencedWriter, writer), guard.payload, detector.observed_at_s, is_live)
        )
        return writer


class SimulatedLeader:
    """One term. It has the interface and the order of steps of the production `Leader`."""

    scheduler: Scheduler

    def __init__(self, replica: ReplicaProcess, writer: Writer) -> None:
        self.clock = replica.clock
        self.replica = replica
        self.commit_callbacks: list[Callable[[], None]] = []  # Called once the present state is durable.
        self._site, self._writer, self._timeouts = replica.site, writer, replica.site.config.timeouts
        self._read_clock_s = replica.machine.read_clock_s
        self._confirmed_at_s = self._read_clock_s()
        self._has_ended = False
        self._has_work: Future[None] = Future()

    @property
    def has_authority(self) -> bool:
        self._has_ended |= self._read_clock_s() - self._confirmed_at_s > self._timeouts.authority_timeout_s
        return not self._has_ended

    def request_step(self) -> None:
        has_work = self._has_work
        self.replica.call_later(0, lambda: has_work.resolve(None))

    async def run(self) -> None:
        replica, store = self.replica, self._site.store
        await self._commit({}, [])
        values = await store.call(replica, lambda: store.get_prefix(LEDGER_PREFIX))
        now_s = self.clock.read_time_s()
        self.scheduler = Scheduler(
            self._site.config, self._writer.term, decode_records(values), now_s, self.clock.clock_id
        )
        replica.loop.log(replica.name, "leads term", self._writer.term, "at cluster time", now_s)
        self._site.checker.record_term(now_s)
        replica.leader = self
        replica.peers.set_leader(cast(Leader, self))
        interval_s = self._timeouts.leader_timeout_s / HEARTBEATS_PER_TIMEOUT
        while self.has_authority:
            self._has_work = has_work = Future[None]()
            callbacks, self.commit_callbacks = self.commit_callbacks, []
            output = self.scheduler.run_step(self.clock.read_time_s())
            is_heartbeat_due = self._read_clock_s() >= self._confirmed_at_s + interval_s
            await self.publish_output(output, needs_commit=is_heartbeat_due or bool(callbacks))
            for callback in callbacks:
                callback()
            delay_s = min(
                self.scheduler.get_next_step_time() - self.clock.read_time_s(),
                self._confirmed_at_s + interval_s - self._read_clock_s(),
            )
            replica.call_later(max(delay_s, 0.001), partial(has_work.resolve, None))
            await has_work

    async def publish_output(self, output: Output, *, needs_commit: bool) -> None:
        if output.records or output.deleted_keys or needs_commit:
            await self._commit({r.key: encode_record(r) for r in output.records}, output.deleted_keys)
        self.replica.peers.deliver(output)

    async def _commit(self, puts: dict[str, bytes], deleted_keys: list[str]) -> None:
        site, started_at_s = self._site, self._read_clock_s()
        cluster_offset_s = self.clock.read_time_s() - site.loop.now_s
        if puts:
            site.on_step(self.replica)
        await self._writer.commit(
            puts,
            deleted_keys,
            lambda: site.checker.ledger.record_commit(puts, cluster_offset_s),
            self.clock.encode_heartbeat(),
            self._timeouts.authority_timeout_s,
        )
        self._confirmed_at_s = started_at_s
        if puts:
            site.on_step(self.replica)
            await self.replica.sleep(0)
