"""The scheduler with one `AgentTable`, for simulations whose agents call it without connections."""

import itertools
import math
from dataclasses import dataclass, field
from typing import Any

from msgspec.structs import replace

from nodelease.protocol.message import LeaderAnnouncement, Message
from nodelease.protocol.node import AgentHello, NodeReport, Probe
from nodelease.scheduler.agents.messages import (
    AgentMessage,
    Authority,
    FromTable,
    Heartbeats,
    SetReport,
    SetTerms,
)
from nodelease.scheduler.agents.table import AgentTable
from nodelease.scheduler.core import Output, Scheduler
from nodelease.scheduler.outbox import PeerRole
from nodelease.transport.tls import Identity

_SERIAL_NUMBERS = itertools.count()


@dataclass(slots=True)
class _Connection:
    peer: Identity
    messages: list[tuple[PeerRole, str, Message]]
    serial_number: int = field(default_factory=_SERIAL_NUMBERS.__next__)
    created_at_s: float = 0.0

    def send(self, message: Message, collapse_key: str | None = None) -> None:
        self.messages.append(("agent", self.peer.name, message))

    def send_probe(self, probe: Probe) -> None:
        self.send(probe)

    def flush(self) -> None:
        pass

    def close(self) -> None:
        raise ValueError(f"agent {self.peer.name!r} has sent a message out of order")


class DirectScheduler(Scheduler):
    """`Output.messages` also has those for the single agents, with times on their clocks."""

    def __init__(self, *arguments: Any, **options: Any) -> None:
        super().__init__(*arguments, **options)
        self._agent_messages: list[tuple[PeerRole, str, Message]] = []
        self._connections: dict[str, _Connection] = {}
        self._sender_name = ""
        self._table = AgentTable(self._handle_table_message, self._read_time_s)
        self._table.handle_replica_message(
            Authority(self.ledger.term, 0.0, math.inf, self.ledger.timeouts.node_lease_s)
        )

    def run_step(self, now_s: float) -> Output:
        output = super().run_step(now_s)
        for terms in output.terms:
            self._send_terms(terms)
        output.messages[:0] = self._agent_messages
        self._agent_messages.clear()
        return output

    def handle_agent_message(self, name: str, message: AgentHello | AgentMessage, now_s: float) -> None:
        """A report without a term is taken for one of this term."""
        ledger, self._sender_name = self._set_time(now_s), name
        if isinstance(message, AgentHello):
            self._close_connection(name)
            self._connections[name] = _Connection(Identity("agent", name), self._agent_messages)
        elif isinstance(message, NodeReport) and message.term is None:
            message = replace(message, term=ledger.term)
        if connection := self._connections.get(name):
            self._table.handle_agent_message(connection, message)
            self._table.flush_heartbeats()
        if isinstance(message, AgentHello):
            self.handle_agent_hello(name, message, now_s)
            self._send_terms(SetTerms(LeaderAnnouncement(ledger.term), [name]))

    def handle_agent_disconnect(self, name: str, now_s: float) -> None:
        self._close_connection(name)
        super().handle_agent_disconnect(name, now_s)

    def _read_time_s(self) -> float:
        return self.ledger.now_s

    def _close_connection(self, name: str) -> None:
        if connection := self._connections.pop(name, None):
            self._table.handle_close(connection.serial_number)

    def _send_terms(self, terms: SetTerms[str]) -> None:
        serial_numbers = [
            c.serial_number if (c := self._connections.get(name)) else -1 for name in terms.agents
        ]
        self._table.handle_replica_message(terms.select_agents(serial_numbers, terms.grants))
        while self._table.has_unsent_terms:
            self._table.send_next_slice()

    def _handle_table_message(self, message: FromTable) -> None:
        names, now_s = [self._sender_name], self.ledger.now_s
        if isinstance(message, Heartbeats):
            self.handle_heartbeats(names, now_s)
        elif isinstance(message, SetReport):
            self.handle_agent_messages(names, message.message, now_s, message.expired_epoch)
