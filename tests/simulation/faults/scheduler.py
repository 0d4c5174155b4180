"""A scheduler replica: the production `LeaderDriver`, `Peers` and `ClusterClock`, with a model of I/O."""

import sys
from collections.abc import Callable
from functools import partial
from types import FrameType
from typing import cast

from nodelease.protocol.errors import UnavailableError
from nodelease.scheduler.ownership.node_records import build_record, load_node
from nodelease.scheduler.records import LOADED_PREFIX, NodeRecord, encode_record
from nodelease.scheduler.service.batch_log import BATCH_PREFIX, BatchLog, Changes
from nodelease.scheduler.service.cluster_time import TRACKING_INTERVAL_S, ClusterClock
from nodelease.scheduler.service.driver import LeaderDriver, ResignationError
from nodelease.scheduler.service.gateways.pool import RESTART_INTERVAL_S
from nodelease.scheduler.service.liveness.monitor import ReplicaHeartbeat, ReplicaMonitor
from nodelease.scheduler.service.peers import Peers
from nodelease.scheduler.service.replica import COLD_TIMEOUT_FACTOR, UNVERIFIED_TIMEOUT_FACTOR
from nodelease.scheduler.service.standby import Standby
from nodelease.store.election import CALL_TIMEOUT_S, FailureDetector, Leadership
from nodelease.store.writer import FencedWriter
from nodelease.transport.connection import Handler
from nodelease.transport.tls import Identity
from tests.simulation.faults.event_loop import Future, Machine, Process
from tests.simulation.faults.evidence import ViolationError
from tests.simulation.faults.gateway import GatewayProcess
from tests.simulation.faults.leadership import SimulatedLeadership
from tests.simulation.faults.site import Site
from tests.simulation.faults.store import Guard, Writer

LEADER_KEY = "leader"
POLL_INTERVAL_S = 0.1
HEARTBEAT_INTERVAL_S = 0.14
REPLICA_TIMEOUT_S = 0.3  # Both are longer than in production, which saves events.
UNIX_TIME_OFFSET_S = 10_000.0
MAX_WALL_CLOCK_ERROR_S = 0.1


class ReplicaProcess(Process):
    def __init__(self, site: Site, machine: Machine) -> None:
        super().__init__(machine, machine.name)
        self.site = site
        self.leader: SimulatedLeader | None = None
        self.has_raised = False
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
        self.gateways: dict[str, GatewayProcess] = {}
        for number in range(1, site.gateway_count + 1):
            self._start_gateway(f"{self.name}-gateway{number}")
        site.network.gateway_selectors[Identity("scheduler", self.name)] = self._select_gateway
        self.monitor = ReplicaMonitor(REPLICA_TIMEOUT_S)
        self.leadership = SimulatedLeadership(site, self, self.peers, self.clock)
        self._term = 0
        self.start_task(self._run())
        self._send_heartbeats()

    def _start_gateway(self, name: str) -> None:
        def handle_loss(has_agents: bool) -> None:
            self.site.checker.counts["lost_gateways"] += 1
            if has_agents:
                self.leadership.handle_gateway_loss(f"{name} has failed")
            self.call_later(RESTART_INTERVAL_S, partial(self._start_gateway, name))

        timeout_s = self.site.config.timeouts.authority_timeout_s
        self.gateways[name] = GatewayProcess(self, name, self.peers, timeout_s, handle_loss)

    def _select_gateway(self) -> tuple[Process, Handler] | None:
        gateways = [(gateway, gateway.handler) for gateway in self.gateways.values() if gateway.is_alive]
        return self.loop.random.choice([*gateways, *gateways, None]) if gateways else None

    def _send_heartbeats(self) -> None:
        """A paused process sends none. One that claims to compute delays its replacement."""
        network, heartbeat = self.site.network, ReplicaHeartbeat(self.loop.is_drawn(0.1))
        for replica in self.site.config.scheduler:
            receiver, _ = network.listeners.get(Identity("scheduler", replica.name), (self, None))
            is_reachable = not network.is_blocked(self.machine.name, receiver.machine.name)
            if isinstance(receiver, ReplicaProcess) and receiver is not self and is_reachable:
                receiver.monitor.record_heartbeat(self.name, heartbeat, receiver.machine.read_clock_s())
        self.call_later(HEARTBEAT_INTERVAL_S, self._send_heartbeats)

    async def _run(self) -> None:
        while True:
            successor = None
            try:
                await SimulatedLeader(self, await self._campaign()).run()
            except UnavailableError as error:
                if self.leader is not None and isinstance(error, ResignationError):
                    self.loop.log(self.name, error)
                    successor = self.leader.successor
            self.leader = None
            self.peers.set_leader(None)
            if successor is not None:
                self.site.checker.counts["resignations"] += 1
                await self.site.store.call(self, partial(self._pass_guard, self._term, successor))
                await self.sleep(self.site.config.timeouts.authority_timeout_s)

    def _pass_guard(self, term: int, successor: str) -> None:
        if (guard := self.site.store.get_guard(LEADER_KEY)).term == term:
            self.site.store.claim_guard(LEADER_KEY, guard.incarnation + 1, successor)

    async def _campaign(self) -> Writer:
        store, read_clock_s = self.site.store, self.machine.read_clock_s
        timeouts = self.site.config.timeouts
        detector = FailureDetector(timeouts.leader_timeout_s, self.monitor)
        tracked_at_s = -TRACKING_INTERVAL_S
        # The term starts from this copy, and from the changes of keys and connections since.
        self.standby, self.mirrored_values = self.peers.create_standby(), store.get_prefix(LOADED_PREFIX)
        self.standby.replace_values(self.mirrored_values)
        self.standby.apply_pending_changes(self.loop.random.choice([0, 5, len(self.mirrored_values)]))
        self.leadership.is_campaigning = True
        while True:
            sent_at_s = read_clock_s()
            guard = await store.call(self, lambda: store.get_guard(LEADER_KEY))
            detector.record_read(guard.revision, sent_at_s, read_clock_s(), guard.writer_name)
            if guard.payload and sent_at_s >= tracked_at_s + TRACKING_INTERVAL_S:
                tracked_at_s = read_clock_s()
                self.clock.track_heartbeat(guard.payload, sent_at_s if guard.sequence else None)
            if detector.is_overdue and not detector.is_vacant:
                holder, _ = self.site.network.listeners[Identity("scheduler", guard.writer_name)]
                detector.has_leader_exited = not holder.is_alive
            is_deferring = self.clock.needs_witness and detector.silence_s < timeouts.node_lease_s
            if not self.clock.is_verified and len(self.site.replica_names) > 1:
                is_deferring |= detector.silence_s < UNVERIFIED_TIMEOUT_FACTOR * timeouts.leader_timeout_s
            if guard.writer_name == self.name and not guard.sequence and guard.term != self._term:
                detector.has_leader_exited = True  # The previous leader has passed the guard here.
            elif detector.is_vacant and self.leadership.decision.has_better_rival(read_clock_s()):
                is_deferring |= detector.silence_s < COLD_TIMEOUT_FACTOR * timeouts.leader_timeout_s
            if (detector.is_vacant or self.suspects_leader) and not (is_deferring and guard.revision):
                break
            await self.sleep(POLL_INTERVAL_S)
        self.suspects_leader = self.leadership.is_campaigning = False
        self.site.checker.counts["silent_leaders"] += detector.heartbeat_silence_fraction >= 1
        claims: list[Guard] = []

        def claim_guard() -> bool:
            if store.get_guard(LEADER_KEY) == guard:
                claims.append(store.claim_guard(LEADER_KEY, guard.incarnation + 1, self.name))
            return store.get_guard(LEADER_KEY) in claims

        if not await store.call(self, claim_guard, CALL_TIMEOUT_S):
            raise UnavailableError(f"{LEADER_KEY=} changed after revision={guard.revision}")
        writer = Writer(store, self, LEADER_KEY, claims[0])
        self._term = writer.term
        is_live = detector.is_observed_live and guard.sequence > 0
        self.clock.start_term(
            Leadership(cast(FencedWriter, writer), guard.payload, detector.observed_at_s, is_live)
        )
        return writer


class SimulatedLeader(LeaderDriver):
    def __init__(self, replica: ReplicaProcess, writer: Writer) -> None:
        super().__init__(replica.site.config, replica.clock, replica.machine.read_clock_s)
        self._replica, self._site, self._writer = replica, replica.site, writer
        self._has_work: Future[None] = Future()
        self._record_changes: tuple[dict[str, bytes], list[str]] = ({}, [])  # Of the next commit.
        self._is_half_changed = False

    def plant_exception(self, call_count: int) -> None:
        """Raise within a handler of a peer's message, after its `call_count`th call of a ledger's method."""
        scheduler, remaining_counts = self.scheduler, [call_count]

        def raise_after_call(frame: FrameType, event: str, _: object) -> None:
            if event == "return" and frame.f_code.co_qualname.startswith("Ledger."):
                remaining_counts[0] -= 1
                if not remaining_counts[0] and not self._replica.has_raised:
                    self._is_half_changed = self._replica.has_raised = True
                    self._site.checker.counts["exceptions"] += 1
                    raise RuntimeError("planted")

        def run_handler(handler: Callable[..., None], *arguments: object) -> None:
            sys.setprofile(raise_after_call)
            try:
                handler(scheduler, *arguments)
            finally:
                sys.setprofile(None)

        for name in ("handle_agent_hello", "handle_agent_messages", "handle_pilot_message"):
            setattr(scheduler, name, partial(run_handler, getattr(type(scheduler), name)))

    async def run(self) -> None:
        replica, store, term = self._replica, self._site.store, self._writer.term
        await self._commit({}, [])
        checker = self._site.checker.ledger
        values, expected_values, expected_nodes = await store.call(
            replica,
            lambda: (store.get_prefix(LOADED_PREFIX), dict(checker.values), dict(checker.stored_nodes)),
        )
        earlier_values = replica.mirrored_values
        changes: Changes = {key: None for key in earlier_values if key not in values}
        changes |= {key: value for key, value in values.items() if earlier_values.get(key) != value}
        self._check_load(earlier_values, changes, expected_values)
        replica.standby.add_changes(changes)
        self._check_nodes(replica.standby, expected_nodes)
        self._load_ledger(term, replica.standby)
        self._observe_record_changes(self.batch_log)
        now_s = self.clock.read_time_s()
        replica.loop.log(replica.name, "leads term", term, "at cluster time", now_s)
        self._site.checker.record_term(now_s)
        replica.leader = self
        replica.peers.set_leader(self)
        await self._run_steps(replica.peers.deliver)

    def _check_load(
        self, earlier_values: dict[str, bytes], changes: Changes, expected_values: dict[str, bytes]
    ) -> None:
        """A follower's copy and the changes since yield exactly what the leaders have committed."""
        batch_log = BatchLog()
        decoded = batch_log.decode_changes(earlier_values) | batch_log.decode_changes(changes)
        if keys := sorted(
            k for k in decoded.keys() | expected_values if decoded.get(k) != expected_values.get(k)
        ):
            raise ViolationError("stored_ledger", f"the load differs from the commits in {keys=}")
        self._site.checker.counts["loaded_batches"] += sum(key.startswith(BATCH_PREFIX) for key in changes)

    def _check_nodes(self, standby: Standby, expected_nodes: dict[str, NodeRecord]) -> None:
        standby.apply_pending_changes(sys.maxsize)
        loaded, expected = (
            {encode_record(build_record(node)) for node in nodes}
            for nodes in (standby.node_index.nodes.values(), map(load_node, expected_nodes.values()))
        )
        if loaded != expected:
            raise ViolationError("stored_ledger", f"the loaded nodes differ in {sorted(loaded ^ expected)}")

    def _observe_record_changes(self, batch_log: BatchLog) -> None:
        encode_changes = batch_log.encode_changes

        def observe(puts: dict[str, bytes], deleted_keys: list[str]) -> tuple[dict[str, bytes], list[str]]:
            if self._is_half_changed:
                raise ViolationError("whole_changes", "a leader commits after an exception in its handler")
            self._record_changes = (dict(puts), list(deleted_keys))
            return encode_changes(puts, deleted_keys)

        batch_log.encode_changes = observe  # type: ignore[method-assign]

    def request_step(self) -> None:
        self._replica.call_later(0, partial(self._has_work.resolve, None))

    async def _wait_for_request(self, timeout_s: float) -> None:
        self._replica.call_later(timeout_s, partial(self._has_work.resolve, None))
        await self._has_work
        self._has_work = Future()

    async def _write_changes(
        self, puts: dict[str, bytes], deleted_keys: list[str], heartbeat: bytes, timeout_s: float
    ) -> None:
        site = self._site
        cluster_offset_s = self.clock.read_time_s() - site.loop.now_s
        record_commit = partial(site.checker.ledger.record_commit, *self._record_changes, cluster_offset_s)
        if puts:
            site.on_step(self._replica)
        await self._writer.commit(puts, deleted_keys, record_commit, heartbeat, timeout_s)
        if puts:
            site.on_step(self._replica)
            await self._replica.sleep(0)
