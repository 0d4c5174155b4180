"""The two ends of the link between a replica and one gateway, without I/O.

`Peers` receives each agent's messages as from a direct connection, and each agent receives what `Peers` sent.
Only the encoding and the delay differ, so the gateway makes no decision on liveness, leases or clocks.
"""

from typing import Protocol, cast

from msgspec.structs import replace

from nodelease.protocol.message import Command, Message
from nodelease.protocol.node import AgentToScheduler, Grant, NodeReport, Probe, RenewNode, SchedulerToAgent
from nodelease.scheduler.service.gateways.messages import (
    AgentClosed,
    AgentOpened,
    CloseAgent,
    FromAgent,
    GatewayStatus,
    GatewayToReplica,
    GrantCommand,
    Heartbeat,
    ReplicaToGateway,
    SetCommand,
    ToAgent,
)
from nodelease.transport.connection import PeerConnection
from nodelease.transport.tls import Identity

_EMPTY_COMMAND = SetCommand(Command(()), "")


class AgentReceiver(Protocol):
    def handle_message(self, connection: PeerConnection, message: Message) -> None: ...

    def handle_heartbeats(self, heartbeats: list[tuple[PeerConnection, NodeReport]]) -> None: ...

    def handle_close(self, connection: PeerConnection) -> None: ...


class GatewayEnd:
    """`link` is the connection to the replica."""

    def __init__(self, link: PeerConnection) -> None:
        self._link = link
        self._agents: dict[int, PeerConnection] = {}
        self._reports: dict[int, NodeReport] = {}  # The latest that was forwarded in full.
        self._heartbeats: dict[int, Heartbeat] = {}  # Not yet forwarded.
        self._command = _EMPTY_COMMAND

    def handle_open(self, agent: PeerConnection) -> None:
        self._agents[agent.serial_number] = agent
        self._link.send(AgentOpened(agent.serial_number, agent.peer.name, agent.created_at_s))

    def handle_close(self, serial_number: int) -> None:
        for index in (self._agents, self._reports, self._heartbeats):
            index.pop(serial_number, None)
        self._link.send(AgentClosed(serial_number))

    def handle_agent_message(self, agent: PeerConnection, message: AgentToScheduler) -> None:
        serial_number = agent.serial_number
        if not isinstance(message, NodeReport):
            self._link.send(FromAgent(serial_number, message))
            return
        previous = self._reports.get(serial_number)
        if previous and previous == replace(
            message, clock_s=previous.clock_s, lease_until_s=previous.lease_until_s
        ):
            self._heartbeats[serial_number] = (serial_number, message.clock_s, message.lease_until_s)
        else:
            self._reports[serial_number] = message
            self._heartbeats.pop(serial_number, None)
            # As in the agent's own queue, a report replaces an unsent one. That bounds the link's queue.
            self._link.send(FromAgent(serial_number, message), str(serial_number))

    def take_heartbeats(self) -> list[Heartbeat]:
        """The caller writes them to the link at once, because they refer to the reports that precede them."""
        heartbeats = list(self._heartbeats.values())
        self._heartbeats.clear()
        return heartbeats

    def handle_replica_message(self, message: ReplicaToGateway) -> None:
        if isinstance(message, SetCommand):
            self._command = message
        elif (agent := self._agents.get(message.serial_number)) is None:
            return
        elif isinstance(message, ToAgent):
            self._send_to_agent(agent, message.message)
        elif isinstance(message, GrantCommand):
            self._send_to_agent(agent, _replace_command(message.grant, self._command))
        else:
            agent.close()

    def _send_to_agent(self, agent: PeerConnection, message: SchedulerToAgent) -> None:
        if isinstance(message, Probe) and message.nonce < 0:  # Of a `PeerSurvey`, which needs no report.
            agent.send_probe(message)
            return
        if not isinstance(message, RenewNode):  # The leader waits for the answer, even for an unchanged one.
            self._reports.pop(agent.serial_number, None)
        if isinstance(message, Probe) and message.program_query is None:  # An earlier heartbeat is no answer.
            self._heartbeats.pop(agent.serial_number, None)
        if isinstance(message, Probe) and message.ack_timeout_s:
            agent.send_probe(message)
        else:
            agent.send(message)
            agent.flush()


class RelayedConnection:
    """An agent's connection that ends in a gateway."""

    __slots__ = ("_end", "created_at_s", "is_closed", "peer", "report", "serial_number")

    def __init__(self, end: "ReplicaEnd", opened: AgentOpened) -> None:
        self.peer, self.serial_number = Identity("agent", opened.name), opened.serial_number
        self.created_at_s = opened.created_at_s
        self.report: NodeReport | None = None  # The latest.
        self.is_closed = False
        self._end = end

    def send(self, message: Message, collapse_key: str | None = None) -> None:
        if not self.is_closed:
            self._end.send_to_agent(self.serial_number, cast(SchedulerToAgent, message))

    def send_probe(self, probe: Probe) -> None:
        self.send(probe)  # The gateway waits for the acknowledgement.

    def flush(self) -> None:
        self._end.link.flush()

    def close(self) -> None:
        self.is_closed = True
        self._end.link.send(CloseAgent(self.serial_number))


class ReplicaEnd:
    """`link` is the connection to the gateway."""

    def __init__(self, link: PeerConnection, receiver: AgentReceiver) -> None:
        self.link = link
        self.agents: dict[int, RelayedConnection] = {}
        self._receiver = receiver
        self._command = _EMPTY_COMMAND

    def send_to_agent(self, serial_number: int, message: SchedulerToAgent) -> None:
        if not isinstance(message, Grant) or (rank := message.rank_command) is None:
            self.link.send(ToAgent(serial_number, message))
            return
        if rank.command is not self._command.command or rank.node_list != self._command.node_list:
            self._command = SetCommand(rank.command, rank.node_list)
            self.link.send(self._command)
        self.link.send(GrantCommand(serial_number, _replace_command(message, _EMPTY_COMMAND)))

    def handle_gateway_message(self, message: GatewayToReplica) -> None:
        if isinstance(message, FromAgent):
            agent = self.agents[message.serial_number]
            if isinstance(message.message, NodeReport):
                agent.report = message.message
            if not agent.is_closed:
                self._receiver.handle_message(agent, message.message)
        elif isinstance(message, GatewayStatus):
            self._handle_heartbeats(message.heartbeats)
        elif isinstance(message, AgentOpened):
            self.agents[message.serial_number] = RelayedConnection(self, message)
        else:
            self._remove_agent(message.serial_number)

    def remove_agents(self) -> None:
        """The gateway has ended."""
        for serial_number in list(self.agents):
            self._remove_agent(serial_number)

    def _remove_agent(self, serial_number: int) -> None:
        if agent := self.agents.pop(serial_number, None):
            agent.is_closed = True
            self._receiver.handle_close(agent)

    def _handle_heartbeats(self, heartbeats: list[Heartbeat]) -> None:
        reports: list[tuple[PeerConnection, NodeReport]] = []
        for serial_number, clock_s, lease_until_s in heartbeats:
            agent = self.agents[serial_number]
            if (report := agent.report) is not None and not agent.is_closed:
                report.clock_s, report.lease_until_s = clock_s, lease_until_s
                reports.append((agent, report))
        self._receiver.handle_heartbeats(reports)


def _replace_command(grant: Grant, shared: SetCommand) -> Grant:
    assert grant.rank_command is not None
    rank = replace(grant.rank_command, command=shared.command, node_list=shared.node_list)
    return replace(grant, rank_command=rank)
