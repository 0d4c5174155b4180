"""Warm connections to every scheduler replica, of which the one to the leader carries messages."""

import math
import ssl
from collections.abc import Callable, Sequence
from typing import Any

from msgspec.structs import replace

from nodelease.config import SchedulerReplica
from nodelease.protocol.clock import PeerClock, PeerClockLimit, read_clock_s
from nodelease.protocol.message import ClockWitness, LeaderAnnouncement, Message
from nodelease.protocol.node import AgentHello, NodeReport, Probe, Revoke
from nodelease.protocol.service_host import PilotFenced, PilotHello, ServiceHello
from nodelease.transport.connection import Connection, Handler
from nodelease.transport.endpoints import SERVICE_SERVER_NAME, ReplicaDialer
from nodelease.transport.tls_layer import HandshakePool

Hello = AgentHello | ServiceHello | PilotHello


class LeaderLink:
    """Sends `hello` to each replica, and exchanges messages with the one that announced the highest term.

    `on_message` also receives each `LeaderAnnouncement`, after which the caller restates its state.
    """

    def __init__(self, hello: Hello, message_type: Any, on_message: Callable[[Any], None]) -> None:
        self._hello, self._on_message = hello, on_message
        self._read_clock_s: Callable[[], float] = read_clock_s
        self._cluster_clock: PeerClock | None = None
        self._cluster_clock_limit = PeerClockLimit()
        self._server_name = None if isinstance(hello, AgentHello) else SERVICE_SERVER_NAME
        self._handler = Handler(message_type, self._send_hello, self._handle_message, lambda _: None)
        self.dialer = ReplicaDialer()
        self._term, self._nonce = 0, 0.0
        self._leader: Connection | None = None

    async def run(
        self, replicas: Sequence[SchedulerReplica], context: ssl.SSLContext, pool: HandshakePool | None = None
    ) -> None:
        """`pool` is for a process with many links, whose handshakes would stall its event loop."""
        self.dialer.set_replicas(replicas)
        await self.dialer.run(context, self._handler, pool, self._server_name)

    def send(self, message: Message, collapse_key: str | None = None) -> None:
        """Send `message` to the leader, or drop it if there is none."""
        if isinstance(message, NodeReport):
            message.term, message.nonce = self._term, self._nonce
        if self._leader is not None:
            self._leader.send(message, collapse_key)

    def _send_hello(self, connection: Connection) -> None:
        witness, now_s = None, self._read_clock_s()
        if clock := self._cluster_clock:
            limit_s = self._cluster_clock_limit.convert_time(now_s)
            witness = ClockWitness(
                self._term, clock.convert_time(now_s), limit_s if limit_s < math.inf else None
            )
        connection.send(replace(self._hello, witness=witness))

    def _handle_message(self, connection: Connection, message: Message) -> None:
        if isinstance(message, LeaderAnnouncement):
            if message.term < self._term:
                return
            if message.term > self._term:
                self._cluster_clock, self._cluster_clock_limit, self._nonce = None, PeerClockLimit(), 0.0
            if message.cluster_time_s is not None:
                self._cluster_clock = self._cluster_clock or PeerClock()
                self._cluster_clock.record_reading(message.cluster_time_s, self._read_clock_s())
                self._nonce = max(self._nonce, message.cluster_time_s)
                if message.peer_clock_s is not None:
                    self._cluster_clock_limit.record_limit(message.cluster_time_s, message.peer_clock_s)
            self._term, self._leader = message.term, connection
        elif connection is self._leader and isinstance(message, Probe | Revoke):
            self._nonce = max(self._nonce, message.nonce)
        # A fenced pilot never gets an announcement, and its fencing is final whichever leader says so.
        if connection is self._leader or isinstance(message, PilotFenced):
            self._on_message(message)
