"""A replica's connections to agents, service hosts and pilots. They stay open while it follows."""

import itertools
from collections import OrderedDict
from collections.abc import Callable

import msgspec

from nodelease.protocol.allocation import Allocation, PilotFenced, PilotHello, PilotToScheduler
from nodelease.protocol.message import LeaderAnnouncement, Message
from nodelease.protocol.node import AgentHello, AgentToScheduler, Grant, NodeReport, ProgramAnswer
from nodelease.protocol.service_host import PilotProcess, ServiceToScheduler
from nodelease.scheduler.core import Output
from nodelease.scheduler.service.cluster_time import ClusterClock
from nodelease.scheduler.service.driver import LeaderDriver
from nodelease.scheduler.service.read_limits import (
    MAX_SERVICE_FRAME_BYTES,
    SERVICE_READ_BUDGET,
    create_agent_handler,
)
from nodelease.transport.connection import Handler, PeerConnection
from nodelease.transport.leader_link import Hello
from nodelease.transport.tls import Identity

COMMAND_BATCH_BYTES = 32 * 2**20  # Sent in one step. The other grants follow in the next steps.
# Agents that a new leader greets in one step. All at once would delay its heartbeat and its first requests.
ANNOUNCEMENT_BATCH_SIZE = 200
GATEWAY_ANNOUNCEMENT_BATCH_SIZE = 500  # With 300 pilots, 200 are slow and 2,000 can outlast the timeout.
ALLOCATED_NODES_PER_ANNOUNCEMENT = 5  # A pilot is sent its whole allocation, at about this relative cost.
# In this time a peer's estimate of cluster time drifts by at most 0.12 s.
ANNOUNCEMENT_INTERVAL_S = 600.0
REPEATED_ANNOUNCEMENT_BATCH_SIZE = 10

PeerKey = tuple[str, str]  # (role, name)


class Peers:
    def __init__(self, clock: ClusterClock, *, has_gateways: bool = False) -> None:
        """With `has_gateways`, a new leader greets its peers as a very large cluster needs it."""
        self._clock, self._has_gateways = clock, has_gateways
        self.program_answer_handlers: dict[int, Callable[[str, ProgramAnswer], None]] = {}  # By query id.
        self._announced_times_s: OrderedDict[PeerConnection, float] = OrderedDict()  # The oldest first.
        self._leader: LeaderDriver | None = None
        self._hellos: dict[PeerConnection, Hello] = {}
        self._unannounced: dict[PeerConnection, Hello] = {}  # The leader gets these next, the last first.
        self._connections: dict[PeerKey | PilotProcess, PeerConnection] = {}
        self._unsent_grants: list[tuple[PeerConnection, Grant, int]] = []  # With the size of the command.
        callbacks = (lambda _: None, self.handle_message, self.handle_close)
        self._handlers = {
            "agent": create_agent_handler(*callbacks),
            "service": Handler(
                ServiceToScheduler | PilotToScheduler,
                *callbacks,
                SERVICE_READ_BUDGET,
                MAX_SERVICE_FRAME_BYTES,
            ),
        }

    def select_handler(self, peer: Identity) -> Handler | None:
        return self._handlers.get(peer.role)

    def send_to_agent(self, name: str, message: Message) -> None:
        """Send a message that changes no state, and so waits for no commit."""
        if connection := self._connections.get(("agent", name)):
            connection.send(message)

    def set_leader(self, leader: LeaderDriver | None) -> None:
        self._leader, self._unannounced, self._unsent_grants = leader, {}, []
        self._announced_times_s.clear()
        pilot_hellos: dict[PeerConnection, Hello] = {}
        for connection, hello in self._hellos.items():
            if leader is not None and isinstance(hello, AgentHello):
                self._unannounced[connection] = hello
            elif leader is not None and self._has_gateways and isinstance(hello, PilotHello):
                pilot_hellos[connection] = hello
            else:
                self._dispatch_message(connection, hello, hello)
        if leader is not None:  # Handoffs that are in progress need their nodes first.
            ledger = leader.scheduler.ledger
            groups = [
                (node.name for node in ledger.iterate_unowned_nodes()),
                # Greeting all nodes can take `node_timeout_s`, after which a run's silent node is lost.
                *(run.nodes for run in ledger.open_runs.values() if self._has_gateways),
                *(run.nodes for run in ledger.open_runs.values() if run.starting_rank_count),
            ]
            for name in itertools.chain(*groups, *(handoff.nodes for handoff in ledger.handoffs.values())):
                if (agent := self._connections.get(("agent", name))) in self._unannounced:
                    self._unannounced[agent] = self._unannounced.pop(agent)
        self._unannounced |= pilot_hellos
        self._announce_leader()

    def _announce_leader(self) -> None:
        remaining_count = GATEWAY_ANNOUNCEMENT_BATCH_SIZE if self._has_gateways else ANNOUNCEMENT_BATCH_SIZE
        while self._leader is not None and self._unannounced and remaining_count > 0:
            connection, hello = self._unannounced.popitem()
            remaining_count -= 1
            if isinstance(hello, PilotHello) and (
                pilot := self._leader.scheduler.ledger.pilots.get(hello.name)
            ):
                remaining_count -= len(pilot.nodes) // ALLOCATED_NODES_PER_ANNOUNCEMENT
            self._dispatch_message(connection, hello, hello)

    def deliver(self, output: Output) -> None:
        if self._leader is None:
            return
        ledger = self._leader.scheduler.ledger
        command_sizes: dict[int, int] = {}  # By `id`, because the ranks of a run share one object.
        for role, name, message in output.messages:
            key: PeerKey | PilotProcess = (role, name)
            if role == "pilot":
                key = PilotProcess(name, ledger.pilots[name].record.incarnation_number)
            connection = self._connections.get(key)
            if connection and isinstance(message, LeaderAnnouncement):
                self._send_announcement(connection, ledger.term)
            elif connection and isinstance(message, Grant) and message.rank_command is not None:
                if id(command := message.rank_command.command) not in command_sizes:
                    command_sizes[id(command)] = len(msgspec.msgpack.encode(command))
                self._unsent_grants.append((connection, message, command_sizes[id(command)]))
            elif connection:
                connection.send(message, "allocation" if isinstance(message, Allocation) else None)
        self._send_grants()
        if self._unsent_grants:
            self._leader.request_step()
        for process in output.fenced_pilots:
            if connection := self._connections.get(process):
                connection.send(PilotFenced(), "fenced")
        self._announce_leader()
        oldest = list(itertools.islice(self._announced_times_s.items(), REPEATED_ANNOUNCEMENT_BATCH_SIZE))
        for connection, announced_time_s in oldest:
            if ledger.now_s >= announced_time_s + ANNOUNCEMENT_INTERVAL_S:
                self._send_announcement(connection, ledger.term)

    def _send_grants(self) -> None:
        """Send the newest grants, so that a large launch delays no later one. A late grant is harmless."""
        first_index, batch_bytes = len(self._unsent_grants), 0
        while first_index and batch_bytes < COMMAND_BATCH_BYTES:
            first_index -= 1
            batch_bytes += self._unsent_grants[first_index][2]
        for connection, grant, _ in self._unsent_grants[first_index:]:
            connection.send(grant)
        del self._unsent_grants[first_index:]

    def _send_announcement(self, connection: PeerConnection, term: int) -> None:
        self._announced_times_s[connection] = now_s = self._clock.read_time_s()
        self._announced_times_s.move_to_end(connection)
        connection.send(LeaderAnnouncement(term, now_s))

    def handle_message(self, connection: PeerConnection, message: Message) -> None:
        hello = self._hellos.get(connection)
        if hello is None and isinstance(message, Hello):
            if previous := self._connections.get(_get_key(connection, message)):
                if previous.serial_number > connection.serial_number:
                    connection.close()  # A delayed hello, perhaps of a dead process, replaces no successor.
                    return
                self.handle_close(previous)
                previous.close()
            self._clock.record_hello(message)
            self._hellos[connection] = message
            self._connections[_get_key(connection, message)] = connection
            self._dispatch_message(connection, message, message)
        elif hello is None or isinstance(message, Hello):
            connection.close()
        elif isinstance(message, ProgramAnswer):
            if handle_answer := self.program_answer_handlers.get(message.query_id):
                handle_answer(connection.peer.name, message)
        elif connection not in self._unannounced:  # Otherwise the peer reports again after the announcement.
            self._dispatch_message(connection, hello, message)

    def handle_heartbeats(self, heartbeats: list[tuple[PeerConnection, NodeReport]]) -> None:
        """Do the work of `handle_message` for the reports of open connections that have sent a hello."""
        leader = self._leader
        if leader is None or not heartbeats or not leader.has_authority:
            return
        scheduler, now_s = leader.scheduler, leader.clock.read_time_s()
        for connection, report in heartbeats:
            if connection not in self._unannounced:
                scheduler.handle_agent_message(connection.peer.name, report, now_s)
        if scheduler.ledger.has_pending_work:
            leader.request_step()

    def handle_close(self, connection: PeerConnection) -> None:
        if (hello := self._hellos.pop(connection, None)) is not None:
            self._announced_times_s.pop(connection, None)
            del self._connections[_get_key(connection, hello)]
            if self._unannounced.pop(connection, None) is None:
                self._dispatch_message(connection, hello, None)

    def _dispatch_message(self, connection: PeerConnection, hello: Hello, message: Message | None) -> None:
        """Give the leader a message, or None for the end of the connection."""
        leader = self._leader
        if leader is None or not leader.has_authority:
            return
        scheduler, name, now_s = leader.scheduler, connection.peer.name, leader.clock.read_time_s()
        if isinstance(hello, AgentHello):
            if isinstance(message, AgentToScheduler):
                scheduler.handle_agent_message(name, message, now_s)
                if not scheduler.ledger.has_pending_work:  # A heartbeat.
                    return
            else:
                scheduler.handle_agent_disconnect(name, now_s)
        elif isinstance(hello, PilotHello):
            process = PilotProcess(hello.name, hello.incarnation)
            if isinstance(message, PilotToScheduler):
                scheduler.handle_pilot_message(process, message, now_s)
            elif message is None:
                scheduler.handle_pilot_disconnect(process, now_s)
        elif isinstance(message, ServiceToScheduler):
            scheduler.handle_service_message(name, message, now_s)
        elif message is None:
            scheduler.handle_service_disconnect(name, now_s)
        leader.request_step()


def _get_key(connection: PeerConnection, hello: Hello) -> PeerKey | PilotProcess:
    return PilotProcess(hello.name, hello.incarnation) if isinstance(hello, PilotHello) else connection.peer
