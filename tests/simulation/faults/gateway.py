"""A replica's gateway: the production `AgentTable` and `TableLink`, on a link that delivers in order.

Each link has its own delays, and a gateway is paused and killed apart from its replica. So the replica's
messages pass each other on their way to different gateways, as do the agents' on their way back.
"""

from collections import deque
from collections.abc import Callable
from typing import Any

import msgspec

from nodelease.scheduler.agents.messages import FromTable, ToTable
from nodelease.scheduler.agents.table import AgentTable
from nodelease.scheduler.service.gateways.process import REPORT_INTERVAL_S, STATUS_INTERVAL_S
from nodelease.scheduler.service.peers import Peers
from nodelease.scheduler.service.read_limits import create_agent_handler
from nodelease.scheduler.service.table_links import TableLink
from tests.simulation.faults.event_loop import Process

MAX_LINK_DELAY_S = 0.002
CHECK_INTERVAL_S = 0.5


class Pipe:
    def __init__(self, receiver: Process, message_type: Any, handle_message: Callable[[Any], None]) -> None:
        self.frames: deque[bytes] = deque()
        self._receiver, self._handle_message = receiver, handle_message
        self._decoder = msgspec.msgpack.Decoder(message_type)

    def send(self, message: object) -> None:
        self.frames.append(msgspec.msgpack.encode(message))
        self._receiver.call_later(
            self._receiver.loop.random.uniform(0, MAX_LINK_DELAY_S), self._deliver_frame
        )

    def _deliver_frame(self) -> None:
        if self.frames:
            self._handle_message(self._decoder.decode(self.frames.popleft()))


class GatewayProcess(Process):
    def __init__(
        self, replica: Process, name: str, peers: Peers, timeout_s: float, on_loss: Callable[[bool], None]
    ) -> None:
        """The replica calls `on_loss` once it has noticed the exit, with whether agents were connected."""
        super().__init__(replica.machine, name)
        self._replica, self._peers, self._timeout_s, self._on_loss = replica, peers, timeout_s, on_loss
        self._link = TableLink(Pipe(self, ToTable, self._handle_replica_message).send, lambda: None, peers)
        self._uplink = Pipe(replica, FromTable, self._link.handle_message)
        self._table = table = AgentTable(self._uplink.send, self.machine.read_clock_s)
        self.handler = create_agent_handler(
            self._handle_agent_message, lambda c: table.handle_close(c.serial_number)
        )
        self._silence_s = 0.0
        peers.add_link(self._link)
        replica.exit_callbacks[self.kill] = None
        self.exit_callbacks[lambda: replica.call_later(MAX_LINK_DELAY_S / 2, self._notice_exit)] = None
        self._check_silence()

    def _handle_agent_message(self, connection: Any, message: Any) -> None:
        self._table.handle_agent_message(connection, message)
        if self._table.has_unsent_reports:
            self.call_later(self.loop.random.uniform(0, REPORT_INTERVAL_S), self._table.flush_reports)
            self.call_later(STATUS_INTERVAL_S, self._table.flush_heartbeats)  # The message may be one.
        else:
            self.call_later(self.loop.random.uniform(0, STATUS_INTERVAL_S), self._table.flush_heartbeats)

    def _handle_replica_message(self, message: ToTable) -> None:
        self._table.handle_replica_message(message)
        self._schedule_slice()

    def _schedule_slice(self) -> None:
        def send_slice() -> None:
            self._table.send_next_slice()
            self._schedule_slice()

        if self._table.has_unsent_terms:
            self.call_later(self.loop.random.uniform(0, MAX_LINK_DELAY_S), send_slice)

    def _check_silence(self) -> None:
        self._silence_s = 0.0 if self.is_running else self._silence_s + CHECK_INTERVAL_S
        self._peers.record_link_silence(self._link, self._silence_s, CHECK_INTERVAL_S)
        if self._silence_s > self._timeout_s:
            self.kill()
        elif self.is_alive:
            self._replica.call_later(CHECK_INTERVAL_S, self._check_silence)

    def _notice_exit(self) -> None:
        self._uplink.frames.clear()
        del self._replica.exit_callbacks[self.kill]
        self._on_loss(bool(self._link.agents))
        self._peers.remove_link(self._link)
