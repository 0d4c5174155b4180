"""A scheduler replica: it follows, and leads whenever it wins the election."""

import asyncio
import contextlib
import gc
import logging
from collections.abc import Callable

from nodelease.config import SiteConfig
from nodelease.file_calls import FileCallPool
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.errors import UnavailableError
from nodelease.protocol.resources import Actor
from nodelease.scheduler.audit import attribute_changes
from nodelease.scheduler.events.log import EventLog
from nodelease.scheduler.service.certificate_revocations import CertificateRevocations
from nodelease.scheduler.service.cleanup import apply_retention, delete_pilot_data
from nodelease.scheduler.service.cluster_time import ClusterClock
from nodelease.scheduler.service.disk_monitor import DiskMonitor
from nodelease.scheduler.service.driver import ResignationError
from nodelease.scheduler.service.follower import Follower
from nodelease.scheduler.service.gateways.pool import GatewayPool
from nodelease.scheduler.service.leader import Leader
from nodelease.scheduler.service.leadership_monitor import LeadershipMonitor
from nodelease.scheduler.service.liveness.monitor import ReplicaHeartbeat, ReplicaMonitor
from nodelease.scheduler.service.peers import Peers
from nodelease.store.client import StoreClient
from nodelease.store.election import Election, Leadership
from nodelease.store.maintenance import run_maintenance
from nodelease.transport.connection import Connection, Handler
from nodelease.transport.endpoints import MAX_BACKOFF_S, is_connection_refused
from nodelease.transport.reloading import RELOADER, list_changed_keys
from nodelease.transport.tls import Identity
from nodelease.transport.tls_layer import HandshakePool

COLD_TIMEOUT_FACTOR = 1.5
# After a store outage, another replica may need a store call's 3 s and a leader timeout to claim the lead.
UNVERIFIED_TIMEOUT_FACTOR = 4.0
LOG_READ_THREAD_COUNT = 16

_logger = logging.getLogger(__name__)


class Replica:
    event_log: EventLog  # Of `leader`.

    def __init__(self, config: SiteConfig, name: str, client: StoreClient) -> None:
        self.config, self.name = config, name
        self._clock = ClusterClock()
        self.peers = Peers(self._clock, lambda callback: asyncio.get_running_loop().call_soon(callback))
        self.handshakes = HandshakePool()
        self._monitor = ReplicaMonitor(config.timeouts.replica_timeout_s)
        self._has_changed = asyncio.Event()  # Of `leader` or `election.leader_name`.
        names = [replica.name for replica in config.scheduler]
        self.election = Election(
            client,
            name,
            config.timeouts.leader_timeout_s,
            self._get_min_silence_s,
            self._has_replica_exited,
            self._monitor,
            self._notify_waiters,
            dict(zip(names, names[-1:] + names[:-1], strict=True)).get(name),
            lambda: self.config.timeouts.compute_step_allowance_s(self.count_nodes()),
        )
        self.leader: Leader | None = None  # Set while this replica leads.
        self.store_client = client
        self.leadership = LeadershipMonitor(config, name, self.peers, client, self.handshakes, self._can_lead)
        self.gateways = GatewayPool(config, name, self.peers, self.leadership.handle_gateway_loss)
        self.disks = DiskMonitor(config, name, client)
        self.certificate_revocations = CertificateRevocations(config, client)
        self.log_reads = FileCallPool(LOG_READ_THREAD_COUNT)
        self._follower: Follower | None = None
        self._is_campaigning = False
        self._started_at_s = read_clock_s()

    def apply_config(self, config: SiteConfig) -> None:
        changed_keys, self.config = list_changed_keys(self.config, config), config
        if self.leader is not None:
            ledger = self.leader.scheduler.ledger
            ledger.set_config(config)
            with attribute_changes(Actor(RELOADER.user, "", "") if RELOADER.user else None):
                ledger.record_event(
                    "reloaded", None, detail=f"{self.name}: {', '.join(changed_keys) or 'no key'}"
                )
            self.leader.request_step()

    def select_handler(self, peer: Identity) -> Handler | None:
        if peer.role == "scheduler":
            return Handler(ReplicaHeartbeat, lambda _: None, self._record_heartbeat, lambda _: None)
        return self.peers.select_handler(peer)

    def _record_heartbeat(self, connection: Connection, heartbeat: ReplicaHeartbeat) -> None:
        self._monitor.record_heartbeat(connection.peer.name, heartbeat, read_clock_s())

    async def wait_until(self, predicate: Callable[[], bool], timeout_s: float) -> None:
        """Check `predicate` after each change of the leader, for at most `timeout_s`."""
        if not predicate():
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(timeout_s):
                    while not predicate():
                        await self._has_changed.wait()

    def count_nodes(self) -> int:
        if self.leader is not None:
            return len(self.leader.scheduler.ledger.nodes)
        return self._follower.node_count if self._follower else 0

    def _notify_waiters(self) -> None:
        self._has_changed.set()
        self._has_changed.clear()

    def _can_lead(self) -> bool:
        return (
            self._is_campaigning
            and self._clock.is_verified
            and bool(self._follower and self._follower.is_loaded)
        )

    def _get_min_silence_s(self) -> float:
        """Defer the election while peers may still be connecting to this replica."""
        # After `node_lease_s`, tasks run only under a live pilot, whose hello would have been a witness.
        if self._clock.needs_witness:
            return self.config.timeouts.node_lease_s
        if not self._clock.is_verified and len(self.config.scheduler) > 1:  # It would refuse open requests.
            return UNVERIFIED_TIMEOUT_FACTOR * self.config.timeouts.leader_timeout_s
        if self.election.is_successor and self._can_lead():
            return 0.0
        is_cold = self.handshakes.is_backlogged or read_clock_s() < self._started_at_s + MAX_BACKOFF_S
        is_cold |= self.gateways.is_cold or self._follower is None or self._follower.is_cold
        is_cold |= self.leadership.decision.has_better_rival(read_clock_s())
        return COLD_TIMEOUT_FACTOR * self.config.timeouts.leader_timeout_s if is_cold else 0.0

    async def _has_replica_exited(self, name: str, timeout_s: float) -> bool:
        """A replica that is slow or paused still listens, and a machine that is down refuses nothing."""
        addresses = {replica.name: replica.address for replica in self.config.scheduler}
        return name in addresses and await is_connection_refused(addresses[name], timeout_s)

    async def run(self) -> None:
        decision = self.leadership.decision
        async with asyncio.TaskGroup() as group:
            group.create_task(self.leadership.run())
            group.create_task(self.certificate_revocations.run())
            group.create_task(
                self.disks.run(lambda: self.leader is not None, lambda: decision.latest_commit_s)
            )
            await self.certificate_revocations.is_loaded.wait()  # Or a revoked node could get work.
            await self._run_terms()

    async def _run_terms(self) -> None:
        while True:
            successor: str | None = None
            try:
                async with asyncio.TaskGroup() as group:
                    self._follower = follower = Follower(
                        self.store_client, self.peers.create_standby(), group
                    )
                    tracking = group.create_task(self._clock.track_leader(self.store_client))
                    self._is_campaigning = True
                    leadership = await self.election.campaign()
                    self._is_campaigning = False
                    tracking.cancel()
                    await self._lead(leadership, follower)
            except* UnavailableError as errors:
                if self.leader is not None and errors.subgroup(ResignationError) is not None:
                    successor = self.leader.successor
                _logger.warning("term %d ended: %s", leadership.writer.term, _get_first_error(errors))
            finally:
                self.leader = None
                self.peers.set_leader(None)
            if successor is not None:  # Another replica wins meanwhile.
                await self.election.resign(successor)
                await asyncio.sleep(self.config.timeouts.authority_timeout_s)

    async def _lead(self, leadership: Leadership, follower: Follower) -> None:
        gc.freeze()  # Otherwise the term's first collection examines what this replica built as a follower.
        self._clock.start_term(leadership)
        leader = Leader(self.config, leadership.writer, self._clock)
        await leader.recover(follower)
        if leader.scheduler.ledger.config is not self.config:  # It was reloaded meanwhile.
            leader.scheduler.ledger.set_config(self.config)
        self.event_log = EventLog(
            leader.scheduler.ledger, self.store_client, self._clock.read_time_s, leader.wait_for_commit
        )
        self.leader = leader
        self.peers.set_leader(leader)
        self._notify_waiters()
        gc.freeze()
        async with asyncio.TaskGroup() as group:
            group.create_task(run_maintenance(self.store_client, self.config))
            group.create_task(self.event_log.run(leader.codec.decode_values))
            group.create_task(delete_pilot_data(leader, self.store_client, self.config))
            group.create_task(apply_retention(leader, self.config))
            await leader.run(self.peers.deliver)


def _get_first_error(error: BaseException) -> BaseException:
    return _get_first_error(error.exceptions[0]) if isinstance(error, BaseExceptionGroup) else error
