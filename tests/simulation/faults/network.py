"""Connections that deliver in order, like TCP. A lost message is a reset; a partition delays delivery."""

from collections import Counter, deque
from collections.abc import Callable, Sequence
from functools import cache
from typing import Any, Literal, cast

import msgspec

from nodelease.protocol.message import Message
from nodelease.protocol.node import Grant, Probe, ProbeUnacknowledged, RenewNode, Revoke
from nodelease.transport.connection import MIN_KEEPALIVE_IDLE_S, SERIAL_NUMBERS, Connection, Handler
from nodelease.transport.endpoints import MAX_BACKOFF_S, MIN_BACKOFF_S
from nodelease.transport.leader_link import LeaderLink
from nodelease.transport.tls import Identity
from tests.simulation.faults.event_loop import EventLoop, Process

RETRANSMISSION_INTERVAL_S = 0.2
MAX_NORMAL_LATENCY_S = 0.5
UNACKNOWLEDGED_TIMEOUT_RANGE_S = (2.0, 15.0)

Segment = bytes | Literal["open", "reset"]
HandlerSelector = Callable[[Identity], Handler | None]


@cache
def _get_decoder(message_type: Any) -> msgspec.msgpack.Decoder[Any]:
    return msgspec.msgpack.Decoder(message_type)


class Network:
    def __init__(self, loop: EventLoop) -> None:
        self.loop = loop
        self.listeners: dict[Identity, tuple[Process, HandlerSelector]] = {}
        # By replica. Each returns the gateway for an agent's connection, or None for the replica itself.
        self.gateway_selectors: dict[Identity, Callable[[], tuple[Process, Handler] | None]] = {}
        self.blocked_routes: Counter[tuple[str, str]] = Counter()  # By (source, destination) machine.
        self.http_fault_counts: Counter[str] = Counter()  # By replica. No call to it completes.
        self.on_fault: Callable[[str, float], None] = lambda machine, end_time_s: None
        self.delay_probability = self.reset_probability = self.duplicate_probability = 0.0

    def is_blocked(self, source: str, destination: str) -> bool:
        return self.blocked_routes.get((source, destination), 0) > 0

    def draw_latency_s(self) -> float:
        if self.loop.is_drawn(self.delay_probability):
            return self.loop.random.expovariate(2.0)
        return 0.0002 + 0.003 * self.loop.random.random()


class Socket:
    """One end of a connection, with the interface of the transport's `Connection`."""

    def __init__(
        self, network: Network, process: Process, peer: Identity, handler: Handler, *, is_server: bool
    ) -> None:
        self.peer, self.process = peer, process
        self.serial_number = next(SERIAL_NUMBERS)
        self.created_at_s = process.machine.read_clock_s()
        self.remote = self
        self.is_closed = False
        self.on_close: Callable[[], None] = lambda: None
        self._network, self._loop, self._handler = network, network.loop, handler
        self._connection = cast(Connection, self)
        self._is_server = is_server
        self._is_open = False
        self._in_flight: deque[tuple[float, Segment]] = deque()  # To `remote`, with arrival times.
        self._received: deque[Segment] = deque()
        self._timeout_time_s: float | None = None
        self._kept_alive_at_s = self._loop.now_s
        self._acknowledged_count = 0  # Of segments.
        process.exit_callbacks[self.close] = None

    def send(self, message: Message, collapse_key: str | None = None) -> None:
        if self.is_closed:
            return
        loop = self._loop
        if loop.is_drawn(self._network.reset_probability):
            loop.log(self.process.name, "lost the connection to", self.peer.name)
            self._report_fault(0.0)
            self.close()
            return
        data = msgspec.msgpack.encode(message)
        self.transmit(data)
        if isinstance(message, Grant | Revoke | RenewNode) and loop.is_drawn(
            self._network.duplicate_probability
        ):
            loop.call_later(loop.random.uniform(0, 10), lambda: self.transmit(data))

    def flush(self) -> None:
        pass

    def send_probe(self, probe: Probe) -> None:
        if probe.is_keepalive:
            self._send_keepalive(probe)
            return
        if probe.is_conditional and not self._in_flight:
            return
        segment_count = self._acknowledged_count

        def check_acknowledgement() -> None:
            if not self.is_closed and self._acknowledged_count == segment_count:
                self._report_fault(0.0)
                self._handler.on_message(self._connection, ProbeUnacknowledged(probe.nonce))

        self.send(probe)
        self.process.call_later(probe.ack_timeout_s, check_acknowledgement)

    def _send_keepalive(self, probe: Probe) -> None:
        """The kernel sends it only after a second of silence, so a shorter cut goes unnoticed."""
        loop, names = self._loop, (self.process.machine.name, self.remote.process.machine.name)

        def report_silence() -> None:
            if not self.is_closed:
                self._handler.on_message(self._connection, ProbeUnacknowledged(probe.nonce))

        if not self._network.is_blocked(*names) and not self._network.is_blocked(*reversed(names)):
            self._kept_alive_at_s = loop.now_s
        elif loop.now_s >= self._kept_alive_at_s + MIN_KEEPALIVE_IDLE_S:
            self.process.call_later(probe.ack_timeout_s, report_silence)

    def close(self) -> None:
        """Reset the connection. Any suffix of the data in flight may be lost."""
        if self.is_closed:
            return
        for index in range(self._loop.random.randint(0, len(self._in_flight)), len(self._in_flight)):
            self._in_flight[index] = (self._in_flight[index][0], "reset")
        self.transmit("reset")
        self.is_closed = True
        del self.process.exit_callbacks[self.close]
        self.process.call_later(0, self._notify_close)

    def transmit(self, segment: Segment) -> None:
        if self.is_closed:
            return
        latency_s = self._network.draw_latency_s()
        if latency_s > MAX_NORMAL_LATENCY_S:
            self._report_fault(latency_s)
        if not self._in_flight:
            self._loop.call_later(latency_s, self._deliver_segment)
        self._in_flight.append((self._loop.now_s + latency_s, segment))

    def _report_fault(self, duration_s: float) -> None:
        for socket in (self, self.remote):
            self._network.on_fault(socket.process.machine.name, self._loop.now_s + duration_s)

    def _deliver_segment(self) -> None:
        loop, remote = self._loop, self.remote
        if self._network.is_blocked(self.process.machine.name, remote.process.machine.name):
            if self._timeout_time_s is None:
                self._timeout_time_s = loop.now_s + loop.random.uniform(*UNACKNOWLEDGED_TIMEOUT_RANGE_S)
            if loop.now_s < self._timeout_time_s:
                loop.call_later(RETRANSMISSION_INTERVAL_S, self._deliver_segment)
            elif self.is_closed:  # The keepalive of the other end has timed out too.
                remote.close()
            else:
                self.close()
                self._in_flight, self._timeout_time_s = deque([(loop.now_s, "reset")]), None
                loop.call_later(RETRANSMISSION_INTERVAL_S, self._deliver_segment)
            return
        self._timeout_time_s = None
        self._acknowledged_count += not self._network.is_blocked(
            remote.process.machine.name, self.process.machine.name
        )
        remote._received.append(self._in_flight.popleft()[1])
        remote.process.call_later(0, remote._read_segment)
        if self._in_flight:
            loop.call_later(max(0.0, self._in_flight[0][0] - loop.now_s), self._deliver_segment)

    def _read_segment(self) -> None:
        segment = self._received.popleft()
        if self.is_closed:
            return
        if isinstance(segment, bytes):
            for _ in range(1 + self._loop.is_drawn(self._network.duplicate_probability)):
                message = _get_decoder(self._handler.message_type).decode(segment)
                if self._loop.is_tracing:
                    self._loop.log(self.process.name, "<-", self.remote.process.name, message)
                if not self.is_closed:
                    self._handler.on_message(self._connection, message)
        elif segment == "reset":
            self.close()
        else:
            if self._is_server:
                self.transmit("open")
            self._is_open = True
            self._handler.on_open(self._connection)

    def _notify_close(self) -> None:
        if self._is_open:
            self._loop.log(self.process.name, "disconnected from", self.remote.process.name)
            self._handler.on_close(self._connection)
        self.on_close()


class Dialer:
    """Keeps one connection to `peer` open, like the transport's `maintain_connection`."""

    def __init__(
        self, network: Network, process: Process, identity: Identity, peer: Identity, handler: Handler
    ) -> None:
        self._network, self._process, self._handler = network, process, handler
        self._identity, self._peer = identity, peer
        self._backoff_s = MIN_BACKOFF_S
        self._connected_time_s = network.loop.now_s
        process.call_later(0, self._connect)

    def _connect(self) -> None:
        network = self._network
        self._connected_time_s = network.loop.now_s
        server, select_handler = network.listeners.get(self._peer, (None, lambda _: None))
        handler = select_handler(self._identity)
        if server is None or handler is None or not server.is_alive:
            self._reconnect_later()
            return
        if self._identity.role == "agent" and self._peer in network.gateway_selectors:
            server, handler = network.gateway_selectors[self._peer]() or (server, handler)
        client_end = Socket(network, self._process, self._peer, self._handler, is_server=False)
        server_end = Socket(network, server, self._identity, handler, is_server=True)
        client_end.remote, server_end.remote = server_end, client_end
        client_end.on_close = self._reconnect_later
        client_end.transmit("open")

    def _reconnect_later(self) -> None:
        loop = self._network.loop
        if loop.now_s - self._connected_time_s > MAX_BACKOFF_S:
            self._backoff_s = MIN_BACKOFF_S
        self._process.call_later(self._backoff_s * loop.random.uniform(0.5, 1.0), self._connect)
        self._backoff_s = min(2 * self._backoff_s, MAX_BACKOFF_S)


class SimulatedLeaderLink(LeaderLink):
    def connect(self, network: Network, process: Process, identity: Identity, names: Sequence[str]) -> None:
        self._read_clock_s = process.machine.read_clock_s
        for name in names:
            Dialer(network, process, identity, Identity("scheduler", name), self._handler)
