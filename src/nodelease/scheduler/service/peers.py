"""A replica's connections to agents, service hosts and pilots. They stay open while it follows."""

import contextlib
import itertools
from collections import OrderedDict, defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator
from typing import cast

from nodelease.protocol.allocation import Allocation, PilotFenced, PilotHello, PilotToScheduler
from nodelease.protocol.message import LeaderAnnouncement, Message
from nodelease.protocol.node import (
    AgentHello,
    Grant,
    NodeReport,
    Probe,
    ProbeUnacknowledged,
    RenewNode,
)
from nodelease.protocol.service_host import PilotProcess, ServiceHello, ServiceToScheduler
from nodelease.protocol.upgrades import is_outdated_agent
from nodelease.protocol.version import FEATURE_LEVEL
from nodelease.scheduler.agents.messages import AgentMessage, Authority, GrantFields, SetTerms
from nodelease.scheduler.agents.table import ANNOUNCEMENT_INTERVAL_S, NO_AUTHORITY
from nodelease.scheduler.core import Output
from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.service.cluster_time import ClusterClock
from nodelease.scheduler.service.driver import LeaderDriver
from nodelease.scheduler.service.exception_history import ExceptionHistory
from nodelease.scheduler.service.read_limits import (
    MAX_SERVICE_FRAME_BYTES,
    SERVICE_READ_BUDGET,
    create_agent_handler,
)
from nodelease.scheduler.service.standby import Standby
from nodelease.scheduler.service.table_links import AgentConnection, CallSoon, LocalTable, TableLink
from nodelease.transport.connection import Handler, PeerConnection
from nodelease.transport.leader_link import Hello
from nodelease.transport.tls import Identity

# A new leader greets the agents of a handoff at once. Its other peers take a third of its time, and less
# while urgent requests wait or keep arriving.
GREETINGS_PER_SECOND = 12_000
BUSY_GREETING_FRACTION = 0.25
BACKLOG_DURATION_S = 0.5  # At first it serves only the requests that the failover has delayed.
MIN_GREETING_BATCH_SIZE = 100
MAX_GREETING_BATCH_SIZE = 400
ALLOCATED_NODES_PER_GREETING = 2  # A pilot gets its allocation and states its costs, at this relative cost.
REPEATED_ANNOUNCEMENT_BATCH_SIZE = 10
AUTHORITY_INTERVAL_FRACTION = 0.08  # Of `leader_timeout_s`. A table is told of no smaller extension.

PeerKey = tuple[str, str]  # (role, name)


class Peers:
    def __init__(self, clock: ClusterClock, call_soon: CallSoon | None = None) -> None:
        self._clock = clock
        self.unacknowledged_connections: set[PeerConnection] = set()  # Of `PeerSurvey`'s probes.
        self.on_isolation_check: Callable[[], None] = lambda: None  # Called after each step during one.
        # Of pilots and service hosts, the oldest first.
        self._announced_times_s: OrderedDict[PeerConnection, float] = OrderedDict()
        self._local_table = LocalTable(self, clock.read_clock_s, call_soon)
        self._links = [self._local_table.link]
        self._authority = NO_AUTHORITY
        self._unannounced_names: list[str] = []  # Of the agents that were just greeted.
        self._leader: LeaderDriver | None = None
        self._hellos: dict[PeerConnection, Hello] = {}
        self._agent_hellos: dict[str, AgentHello] = {}  # By name.
        self._other_hellos: dict[PeerConnection, Hello] = {}
        self.outdated_names: dict[str, set[str]] = {"agent": set(), "service": set()}  # Connected, by role.
        self._standby: Standby | None = None
        self._ungreeted: dict[PeerConnection, Hello] = {}  # The leader has not had these hellos yet.
        self._greeting_order: Iterator[PeerConnection | None] = iter(())
        self._greeting_credit, self._credit_time_s = 0.0, 0.0  # How many agents the leader may greet.
        self._connections: dict[PeerKey | PilotProcess, PeerConnection] = {}
        self._agents: dict[str, AgentConnection] = {}  # By name. They are also in `_connections`.
        self._exceptions = ExceptionHistory()
        callbacks = (lambda _: None, self.handle_message, self.handle_close)
        self._handlers = {
            "agent": create_agent_handler(self._local_table.handle_message, self._local_table.handle_close),
            "service": Handler(
                ServiceToScheduler | PilotToScheduler,
                *callbacks,
                SERVICE_READ_BUDGET,
                MAX_SERVICE_FRAME_BYTES,
            ),
        }

    @property
    def leader(self) -> LeaderDriver | None:
        return self._leader

    @property
    def agent_names(self) -> Collection[str]:
        return self._agent_hellos.keys()

    def get_agent(self, name: str) -> PeerConnection | None:
        return self._agents.get(name)

    def list_service_hosts(self) -> list[PeerConnection]:
        return [
            connection for connection, hello in self._other_hellos.items() if isinstance(hello, ServiceHello)
        ]

    def select_handler(self, peer: Identity) -> Handler | None:
        return self._handlers.get(peer.role)

    def add_link(self, link: TableLink) -> None:
        self._links.append(link)
        link.send(self._authority)

    def remove_link(self, link: TableLink) -> None:
        self._links.remove(link)
        link.remove_agents()

    def record_link_silence(self, link: TableLink, duration_s: float, interval_s: float) -> None:
        """`link` has been silent for `duration_s`, which is `interval_s` more than at the previous call.

        A stalled gateway holds its agents' reports, so that time does not count as their silence.
        """
        if self._leader is None:
            return
        ledger = self._leader.scheduler.ledger
        if duration_s >= (min_duration_s := ledger.timeouts.heartbeat_interval_s / 2):
            nodes = filter(None, (ledger.nodes.get(agent.peer.name) for agent in link.agents.values()))
            stall_s = duration_s if duration_s - interval_s < min_duration_s else interval_s
            ledger.liveness.record_link_stall(nodes, stall_s, ledger.greeted_time_s)

    def create_standby(self) -> Standby:
        """Return an empty standby, which follows the agents' connections until `set_leader`."""
        self._standby = Standby(self._agent_hellos)
        return self._standby

    def set_leader(self, leader: LeaderDriver | None) -> None:
        self._leader, self._standby = leader, None
        self._announced_times_s.clear()
        self._send_authority()
        self._ungreeted, self._greeting_order = {}, iter(())
        if leader is None:
            return
        self._ungreeted = self._hellos.copy()
        self._greeting_order = self._iterate_by_urgency(leader.scheduler.ledger)
        self._greeting_credit, self._credit_time_s = MAX_GREETING_BATCH_SIZE, self._clock.read_time_s()
        for connection, hello in list(self._other_hellos.items()):
            if not isinstance(hello, PilotHello):
                self._greet_peer(connection)
        for run in leader.scheduler.ledger.open_runs.values():
            for name in list(run.nodes) if run.starting_rank_count else ():
                self._greet_peer(self._agents.get(name))
        self._greet_next_peers(leader)
        self._announce_to_agents()
        if self._ungreeted and _are_most_nodes_usable(leader.scheduler.ledger):
            self._credit_time_s += BACKLOG_DURATION_S
            leader.scheduler.defer_queue_plans(self._credit_time_s)

    def _iterate_by_urgency(self, ledger: Ledger) -> Iterator[PeerConnection | None]:
        """Yield each connection at least once. Each list is a copy, because steps run between two items."""
        runs = list(ledger.open_runs.values())
        names = [name for run in runs if run.record.urgent for name in run.nodes]  # They end soon.
        names += [node.name for node in ledger.iterate_unowned_nodes()]
        yield from (self._agents.get(name) for name in names)
        yield from list(self._other_hellos)
        yield from (self._agents.get(name) for run in runs for name in list(run.nodes))
        yield from (self._agents.get(name) for name in sorted(ledger.liveness.unreported_names))
        yield from list(self._ungreeted)

    def _greet_next_peers(self, leader: LeaderDriver) -> None:
        if not self._ungreeted:
            self._greeting_order = iter(())
            return
        ledger, now_s = leader.scheduler.ledger, self._clock.read_time_s()
        leader.scheduler.record_greeting(now_s)
        for name in [name for handoff in ledger.handoffs.values() for name in handoff.awaited]:
            self._greet_peer(self._agents.get(name))
        has_requests = ledger.has_urgent_demands or now_s < ledger.request_stream.end_time_s
        is_busy = has_requests and _are_most_nodes_usable(ledger)
        rate = GREETINGS_PER_SECOND * (BUSY_GREETING_FRACTION if is_busy else 1.0)
        credit_time_s = max(now_s, self._credit_time_s)
        credit = self._greeting_credit + (credit_time_s - self._credit_time_s) * rate
        credit = min(credit, MAX_GREETING_BATCH_SIZE)
        if credit >= MIN_GREETING_BATCH_SIZE:
            for connection in self._greeting_order:
                hello = self._greet_peer(connection)
                credit -= hello is not None
                if isinstance(hello, PilotHello) and (pilot := ledger.pilots.get(hello.name)):
                    credit -= len(pilot.nodes) / ALLOCATED_NODES_PER_GREETING
                if credit <= 0:
                    break
        self._greeting_credit, self._credit_time_s = credit, credit_time_s
        if self._ungreeted:  # The timer only causes a step.
            delay_s = (MIN_GREETING_BATCH_SIZE + 1 - credit) / rate
            ledger.timers.set("greetings", credit_time_s + delay_s, lambda: None)

    def _greet_peer(self, connection: PeerConnection | None) -> Hello | None:
        """Give the leader the hello of a connection from before its term, and return it, only once."""
        if self._leader is None or connection is None:
            return None
        if (hello := self._ungreeted.pop(connection, None)) is not None:
            self._dispatch_message(connection, hello, hello)
        return hello

    def deliver(self, output: Output) -> None:
        if self._leader is None or self._leader.is_ledger_discarded:
            return
        ledger = self._leader.scheduler.ledger
        if ledger.liveness.isolation_check is not None:
            self.on_isolation_check()
        for terms in output.terms:
            if self._ungreeted and isinstance(terms.message, Probe) and terms.message.program_query:
                for name in terms.agents:  # An agent answers only its leader.
                    self._greet_peer(self._agents.get(name))
                self._announce_to_agents()
            self._send_terms(terms)
        self._send_authority()
        for link in self._links:
            link.flush()
        if self._local_table.table.has_unsent_terms:
            self._leader.request_step()
        for role, name, message in output.messages:
            key: PeerKey | PilotProcess = (role, name)
            if role == "pilot":
                key = PilotProcess(name, ledger.pilots[name].record.incarnation_number)
            connection = self._connections.get(key)
            if connection and isinstance(message, LeaderAnnouncement):
                self._send_announcement(connection, ledger.term)
            elif connection:
                connection.send(message, "allocation" if isinstance(message, Allocation) else None)
        for process in output.fenced_pilots:
            if connection := self._connections.get(process):
                connection.send(PilotFenced(), "fenced")
        self._greet_next_peers(self._leader)
        self._announce_to_agents()
        self._repeat_announcements(ledger)

    def _send_terms(self, terms: SetTerms[str]) -> None:
        parts: dict[TableLink, tuple[list[int], list[GrantFields]]] = defaultdict(lambda: ([], []))
        agents = list(map(self._agents.get, terms.agents))
        if self._leader and isinstance(terms.message, Grant | RenewNode) and terms.message.lease_until_s:
            # An agent can reconnect during the commit. Until its report, no Revoke would end these renewals.
            nodes = self._leader.scheduler.ledger.nodes
            agents = [agent if agent and nodes[agent.peer.name].report else None for agent in agents]
        for agent, fields in itertools.zip_longest(agents, terms.grants):
            if agent is not None:
                serial_numbers, grants = parts[agent.link]
                serial_numbers.append(agent.serial_number)
                if fields is not None:
                    grants.append(fields)
        for link, part in parts.items():
            link.send(terms.select_agents(*part))

    def _send_authority(self) -> None:
        """The terms of every commit so far must be on the links."""
        authority, interval_s = NO_AUTHORITY, 0.0
        if (leader := self._leader) is not None:
            ledger, offset_s = leader.scheduler.ledger, self._clock.offset_s
            authority = Authority(
                ledger.term, offset_s, leader.authority_end_s + offset_s, ledger.timeouts.node_lease_s
            )
            interval_s = AUTHORITY_INTERVAL_FRACTION * ledger.timeouts.leader_timeout_s
        if (
            authority.term != self._authority.term
            or authority.end_time_s > self._authority.end_time_s + interval_s
        ):
            self._authority = authority
            for link in self._links:
                link.send(authority)

    def _announce_to_agents(self) -> None:
        """An announcement changes no state, so it waits for no commit."""
        if self._unannounced_names:
            names, self._unannounced_names = self._unannounced_names, []
            self._send_terms(SetTerms(LeaderAnnouncement(self._authority.term), names))

    def _repeat_announcements(self, ledger: Ledger) -> None:
        oldest = list(itertools.islice(self._announced_times_s.items(), REPEATED_ANNOUNCEMENT_BATCH_SIZE))
        for connection, announced_time_s in oldest:
            if ledger.now_s >= announced_time_s + ANNOUNCEMENT_INTERVAL_S:
                self._send_announcement(connection, ledger.term)

    def _send_announcement(self, connection: PeerConnection, term: int) -> None:
        self._announced_times_s[connection] = now_s = self._clock.read_time_s()
        self._announced_times_s.move_to_end(connection)
        connection.send(LeaderAnnouncement(term, now_s))

    def handle_message(self, connection: PeerConnection, message: Message) -> None:
        hello = self._hellos.get(connection)
        if hello is None and isinstance(message, Hello):
            if self._exceptions.is_refused(_get_name(connection, message), self._clock.read_clock_s()):
                connection.close()
                return
            if previous := self._connections.get(_get_key(connection, message)):
                if previous.serial_number > connection.serial_number:
                    connection.close()  # A delayed hello, perhaps of a dead process, replaces no successor.
                    return
                self.handle_close(previous)
                previous.close()
            self._clock.record_hello(message, connection.created_at_s)
            self._hellos[connection] = message
            if _is_outdated(message):
                self.outdated_names[connection.peer.role].add(connection.peer.name)
            self._connections[_get_key(connection, message)] = connection
            if isinstance(message, AgentHello):
                self._agent_hellos[connection.peer.name] = message
                self._agents[connection.peer.name] = cast(AgentConnection, connection)
                self._update_standby(connection.peer.name)
            else:
                self._other_hellos[connection] = message
            self._dispatch_message(connection, message, message)
            self._announce_to_agents()
        elif hello is None or isinstance(message, Hello):
            connection.close()
        elif isinstance(message, ProbeUnacknowledged):  # Of a service host, which only `PeerSurvey` probes.
            self.unacknowledged_connections.add(connection)
        elif connection not in self._ungreeted:  # Otherwise the peer reports again after the announcement.
            self._dispatch_message(connection, hello, message)

    def handle_agent_messages(
        self, names: list[str], message: AgentMessage, expired_epoch: int, variants: dict[str, NodeReport]
    ) -> None:
        if isinstance(message, ProbeUnacknowledged) and message.nonce < 0:
            self.unacknowledged_connections.update(self._agents[name] for name in names)
        elif leader := self._get_leader_of(
            message.term if isinstance(message, NodeReport) else self._authority.term
        ):
            if not isinstance(message, NodeReport):  # A table forwards no report before the announcement.
                names = [name for name in names if self._agents[name] not in self._ungreeted]
            with self._guard_changes(leader, map(self._agents.get, names)):
                leader.scheduler.handle_agent_messages(
                    names, message, self._clock.read_time_s(), expired_epoch, variants
                )
            _request_pending_step(leader)

    def handle_heartbeats(self, names: list[str], term: int) -> None:
        if leader := self._get_leader_of(term):
            with self._guard_changes(leader, map(self._agents.get, names)):
                leader.scheduler.handle_heartbeats(names, self._clock.read_time_s())
            _request_pending_step(leader)

    @contextlib.contextmanager
    def _guard_changes(
        self, leader: LeaderDriver, senders: Iterable[PeerConnection | None]
    ) -> Iterator[None]:
        """An exception ends the term, and not the process."""
        try:
            yield
        except Exception as error:
            leader.discard_ledger(error)
            now_s = self._clock.read_clock_s()
            for connection in senders:
                if connection is None or (hello := self._hellos.get(connection)) is None:
                    continue
                self._exceptions.record_exception(name := _get_name(connection, hello), now_s)
                if self._exceptions.is_refused(name, now_s):
                    connection.close()

    def _get_leader_of(self, term: int | None) -> LeaderDriver | None:
        leader = self._leader
        return (
            leader if leader is not None and term == self._authority.term and leader.has_authority else None
        )

    def handle_close(self, connection: PeerConnection) -> None:
        if (hello := self._hellos.pop(connection, None)) is not None:
            self._announced_times_s.pop(connection, None)
            del self._connections[_get_key(connection, hello)]
            if _is_outdated(hello):
                self.outdated_names[connection.peer.role].discard(connection.peer.name)
            is_known = self._ungreeted.pop(connection, None) is None
            if isinstance(hello, AgentHello):
                del self._agent_hellos[connection.peer.name], self._agents[connection.peer.name]
                self._update_standby(connection.peer.name)
                # A node can be usable before its greeting.
                is_known |= bool(self._leader and connection.peer.name in self._leader.scheduler.ledger.nodes)
            else:
                del self._other_hellos[connection]
            if is_known:
                self._dispatch_message(connection, hello, None)

    def _update_standby(self, agent_name: str) -> None:
        if self._standby is not None:
            self._standby.node_index.update_connection(agent_name)

    def _dispatch_message(self, connection: PeerConnection, hello: Hello, message: Message | None) -> None:
        """Give the leader a message, or None for the end of the connection."""
        leader = self._leader
        if leader is None or not leader.has_authority:
            return
        with self._guard_changes(leader, [connection]):
            self._apply_message(leader, connection.peer.name, hello, message)
        leader.request_step()

    def _apply_message(self, leader: LeaderDriver, name: str, hello: Hello, message: Message | None) -> None:
        scheduler, now_s = leader.scheduler, leader.clock.read_time_s()
        if isinstance(hello, AgentHello):
            if message is not None:
                scheduler.handle_agent_hello(name, hello, now_s)
                self._unannounced_names.append(name)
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


def _request_pending_step(leader: LeaderDriver) -> None:
    if leader.scheduler.ledger.has_pending_work:
        leader.request_step()


def _are_most_nodes_usable(ledger: Ledger) -> bool:
    """Otherwise urgent requests wait for the greetings, as in a pool of holder jobs."""
    return 2 * len(ledger.quarantined_nodes) < len(ledger.nodes)


def _is_outdated(hello: Hello) -> bool:
    if isinstance(hello, AgentHello):
        return is_outdated_agent(hello.description)
    return isinstance(hello, ServiceHello) and hello.feature_level < FEATURE_LEVEL


def _get_name(connection: PeerConnection, hello: Hello) -> PeerKey:
    return ("pilot", hello.name) if isinstance(hello, PilotHello) else connection.peer


def _get_key(connection: PeerConnection, hello: Hello) -> PeerKey | PilotProcess:
    return PilotProcess(hello.name, hello.incarnation) if isinstance(hello, PilotHello) else connection.peer
