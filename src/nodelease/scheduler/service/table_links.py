"""A replica's end of the link to one `AgentTable`, which is in a gateway or in this process. No I/O."""

from collections.abc import Callable
from typing import Protocol, cast

from nodelease.protocol.message import Message
from nodelease.protocol.node import AgentHello, NodeReport, Probe, SchedulerToAgent
from nodelease.scheduler.agents.messages import (
    AgentMessage,
    AgentOpened,
    CloseAgent,
    FromTable,
    Heartbeats,
    SetReport,
    SetTerms,
    ToTable,
)
from nodelease.scheduler.agents.table import AgentTable
from nodelease.transport.connection import PeerConnection
from nodelease.transport.tls import Identity

CallSoon = Callable[[Callable[[], None]], object]


class AgentReceiver(Protocol):
    def handle_message(self, connection: PeerConnection, message: Message) -> None: ...

    def handle_agent_messages(
        self, names: list[str], message: AgentMessage, expired_epoch: int, variants: dict[str, NodeReport]
    ) -> None: ...

    def handle_heartbeats(self, names: list[str], term: int) -> None: ...

    def handle_close(self, connection: PeerConnection) -> None: ...


class AgentConnection:
    """An agent's connection, which ends in a table."""

    __slots__ = ("created_at_s", "link", "peer", "serial_number")

    def __init__(self, link: "TableLink", opened: AgentOpened) -> None:
        self.link, self.peer = link, Identity("agent", opened.name)
        self.serial_number, self.created_at_s = opened.serial_number, opened.created_at_s

    def send(self, message: Message, collapse_key: str | None = None) -> None:
        self.link.send(SetTerms(cast(SchedulerToAgent, message), [self.serial_number]))

    def send_probe(self, probe: Probe) -> None:
        self.send(probe)  # The table waits for the acknowledgement.

    def flush(self) -> None:
        self.link.flush()

    def close(self) -> None:
        self.link.close_agent(self.serial_number)


class TableLink:
    def __init__(
        self, send: Callable[[ToTable], None], flush: Callable[[], None], receiver: AgentReceiver
    ) -> None:
        self.send, self.flush = send, flush
        self.agents: dict[int, AgentConnection] = {}  # By serial number, as is the next.
        self._open_names: dict[int, str] = {}  # What the others still send may be from a dead process.
        self._receiver = receiver

    def close_agent(self, serial_number: int) -> None:
        self._open_names.pop(serial_number, None)
        self.send(CloseAgent(serial_number))

    def handle_message(self, message: FromTable) -> None:
        if isinstance(message, Heartbeats):
            self._receiver.handle_heartbeats(self._list_open_names(message.serial_numbers), message.term)
        elif isinstance(message, SetReport):
            names = self._list_open_names(message.serial_numbers)
            variants = {self._open_names.get(number, ""): each for number, each in message.variants.items()}
            self._receiver.handle_agent_messages(names, message.message, message.expired_epoch, variants)
        elif isinstance(message, AgentOpened):
            agent = self.agents[message.serial_number] = AgentConnection(self, message)
            self._open_names[message.serial_number] = message.name
            self._receiver.handle_message(agent, message.hello)
        else:
            self._remove_agent(message.serial_number)

    def remove_agents(self) -> None:
        """The table's process has ended."""
        for serial_number in list(self.agents):
            self._remove_agent(serial_number)

    def _list_open_names(self, serial_numbers: list[int]) -> list[str]:
        return list(filter(None, map(self._open_names.get, serial_numbers)))

    def _remove_agent(self, serial_number: int) -> None:
        self._open_names.pop(serial_number, None)
        if agent := self.agents.pop(serial_number, None):
            self._receiver.handle_close(agent)


class LocalTable:
    """A table in the replica's own process. Each end of its link calls the other.

    With `call_soon`, the equal reports of one iteration of the event loop reach the leader as one set.
    """

    def __init__(
        self, receiver: AgentReceiver, read_clock_s: Callable[[], float], call_soon: CallSoon | None
    ) -> None:
        self._call_soon, self._is_flush_scheduled = call_soon, False
        self.table = AgentTable(lambda message: self.link.handle_message(message), read_clock_s)
        self.link: TableLink = TableLink(
            self.table.handle_replica_message, self.table.send_next_slice, receiver
        )

    def handle_message(self, connection: PeerConnection, message: AgentHello | AgentMessage) -> None:
        self.table.handle_agent_message(connection, message)
        if self._call_soon is None:
            self._flush_reports()
        elif not self._is_flush_scheduled:
            self._is_flush_scheduled = True
            self._call_soon(self._flush_reports)

    def _flush_reports(self) -> None:
        self._is_flush_scheduled = False
        self.table.flush_heartbeats()

    def handle_close(self, connection: PeerConnection) -> None:
        self.table.handle_close(connection.serial_number)
