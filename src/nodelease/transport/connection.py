"""One framed connection with a bounded send queue and a read budget.

Each side first sends a preamble with its protocol version. A frame is a 4-byte length and a MessagePack
array of messages. Messages that are sent in one iteration of the event loop share a frame.
"""

import asyncio
import itertools
import logging
import math
import socket
import struct
from collections import deque
from collections.abc import Callable, Hashable
from dataclasses import dataclass
from functools import cache
from typing import Any, Protocol, cast
from weakref import WeakSet

import msgspec

from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.message import PROTOCOL_VERSION, Message
from nodelease.protocol.node import Probe, ProbeUnacknowledged
from nodelease.transport.tls import REVOKED_CERTIFICATES, Identity, get_identity, is_revoked

MAX_FRAME_BYTES = 256 * 2**20
MAX_QUEUED_MESSAGES = 100_000
READ_BUDGET_INTERVAL_S = 0.1
UNACKNOWLEDGED_TIMEOUT_S = 15  # The kernel closes a connection whose peer's machine is silent this long.
KEEPALIVE_IDLE_S = UNACKNOWLEDGED_TIMEOUT_S // 2
MIN_KEEPALIVE_IDLE_S = 1  # The kernel's minimum.

SERIAL_NUMBERS = itertools.count()

_PREAMBLE = b"NL" + PROTOCOL_VERSION.to_bytes(2)
_LENGTH = struct.Struct("!I")
_TCP_INFO = struct.Struct("=24xI92xQ")  # `tcpi_unacked` and `tcpi_bytes_acked` of `struct tcp_info`.
# `tcpi_retransmits`, and in milliseconds `tcpi_last_data_recv` and `tcpi_last_ack_recv`.
_TCP_SILENCE = struct.Struct("=2xB49xII")
_ENCODER = msgspec.msgpack.Encoder()
_AUTHENTICATED_CONNECTIONS: WeakSet["Connection"] = WeakSet()
_logger = logging.getLogger(__name__)


@cache
def _get_decoder(message_type: Any) -> msgspec.msgpack.Decoder[Any]:
    return msgspec.msgpack.Decoder(list[message_type])


def enable_keepalive(tcp_socket: socket.socket) -> None:
    """Make the kernel close the connection if its peer is silent, or has closed it and the reset was lost."""
    tcp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    tcp_socket.setsockopt(socket.SOL_TCP, socket.TCP_KEEPIDLE, KEEPALIVE_IDLE_S)
    tcp_socket.setsockopt(socket.SOL_TCP, socket.TCP_KEEPINTVL, 2)
    tcp_socket.setsockopt(socket.SOL_TCP, socket.TCP_USER_TIMEOUT, UNACKNOWLEDGED_TIMEOUT_S * 1000)


def revoke_certificates(validity_limits: dict[str, float]) -> None:
    """Add to `REVOKED_CERTIFICATES`, and close the connections that it refuses now."""
    if not validity_limits.items() <= REVOKED_CERTIFICATES.items():
        REVOKED_CERTIFICATES.update(validity_limits)
        for connection in list(_AUTHENTICATED_CONNECTIONS):
            connection.close_if_revoked()


def _read_acknowledgements(transport: asyncio.Transport) -> tuple[int, ...]:
    """Return the number of unacknowledged segments, and that of all acknowledged bytes."""
    tcp_socket = transport.get_extra_info("socket")
    return _TCP_INFO.unpack(tcp_socket.getsockopt(socket.SOL_TCP, socket.TCP_INFO, _TCP_INFO.size))


@dataclass(frozen=True, slots=True)
class Handler:
    """What one side does with a connection. `on_close` follows every `on_open` exactly once."""

    message_type: Any  # The union of the messages that the peer may send.
    on_open: Callable[["Connection"], None]
    on_message: Callable[["Connection", Any], None]
    on_close: Callable[["Connection"], None]
    # Messages in each `READ_BUDGET_INTERVAL_S`. Above it reading pauses, so TCP slows the sender.
    read_budget: float = math.inf
    max_frame_bytes: int = MAX_FRAME_BYTES
    max_delivery_s: float = math.inf  # After it, the other messages wait for the event loop's next iteration.


class PeerConnection(Protocol):
    """A `Connection`, or one that ends in another process."""

    peer: Identity
    serial_number: int
    created_at_s: float

    def send(self, message: Message, collapse_key: str | None = None) -> None: ...

    def send_probe(self, probe: Probe) -> None: ...

    def flush(self) -> None: ...

    def close(self) -> None: ...


class Connection(asyncio.Protocol):
    """Delivery is in order. A closed connection drops messages, so peers restate their state on open."""

    def __init__(self, select_handler: Callable[[Identity], Handler | None]) -> None:
        """`select_handler` authorizes the peer: it returns None to refuse the connection."""
        self.peer = Identity("", "")
        self.serial_number = next(SERIAL_NUMBERS)  # A server draws it before it answers the TLS handshake.
        self.created_at_s = read_clock_s()  # So the peer composes each message after this time.
        self.closed = asyncio.Event()
        self._select_handler = select_handler
        self._handler: Handler | None = None
        self._transport: asyncio.Transport | None = None
        self._loop = asyncio.get_running_loop()
        self._buffer = bytearray()
        self._has_preamble = False
        self._queue: dict[Hashable, Message] = {}
        self._message_count = 0
        self._is_writing_paused = False
        self._received: deque[Any] = deque()  # Decoded, but not yet delivered.
        self._remaining_budget = 0.0
        self._budget_end_s = -math.inf
        self._is_reading_paused = False

    @property
    def was_opened(self) -> bool:
        """Whether the handler's `on_open` was called."""
        return self._handler is not None

    @property
    def is_writing_paused(self) -> bool:
        return self._is_writing_paused

    def send(self, message: Message, collapse_key: str | None = None) -> None:
        """Queue `message` without blocking. It replaces a queued message with the same `collapse_key`."""
        if self._transport is None:
            return
        if not self._queue:
            self._loop.call_soon(self.flush)
        elif len(self._queue) >= MAX_QUEUED_MESSAGES:
            self._fail(f"the peer has not read {MAX_QUEUED_MESSAGES} queued messages")
            return
        if collapse_key is None:
            self._message_count += 1
            self._queue[self._message_count] = message
        else:
            self._queue.pop(collapse_key, None)
            self._queue[collapse_key] = message

    def send_probe(self, probe: Probe) -> None:
        """The handler gets `ProbeUnacknowledged` if TCP has no acknowledgement in `probe.ack_timeout_s`."""
        if (transport := self._transport) is None or transport.is_closing():
            return
        if probe.is_keepalive:
            self._send_keepalive(transport, probe)
            return
        segment_count, byte_count = _read_acknowledgements(transport)
        if probe.is_conditional and not segment_count:
            return

        def check_acknowledgement() -> None:
            is_open = self._transport is not None and not transport.is_closing()
            if is_open and self._handler and _read_acknowledgements(transport)[1] == byte_count:
                self._handler.on_message(self, ProbeUnacknowledged(probe.nonce))

        self.send(probe)
        self.flush()
        # The event loop may write only at the end of this iteration, however long that takes.
        self._loop.call_soon(self._loop.call_later, probe.ack_timeout_s, check_acknowledgement)

    def _send_keepalive(self, transport: asyncio.Transport, probe: Probe) -> None:
        """Unlike lost data, a lost keepalive starts no backoff, which would outlast a network fault.

        The kernel sends it once the peer has been silent for `TCP_KEEPIDLE`, at once if that has passed.
        """
        tcp_socket = transport.get_extra_info("socket")
        tcp_socket.setsockopt(socket.SOL_TCP, socket.TCP_KEEPIDLE, MIN_KEEPALIVE_IDLE_S)

        def check_silence() -> None:
            if self._transport is None or transport.is_closing() or self._handler is None:
                return
            tcp_info = tcp_socket.getsockopt(socket.SOL_TCP, socket.TCP_INFO, _TCP_SILENCE.size)
            tcp_socket.setsockopt(socket.SOL_TCP, socket.TCP_KEEPIDLE, KEEPALIVE_IDLE_S)
            retransmission_count, *silences_ms = _TCP_SILENCE.unpack(tcp_info)
            is_silent = min(silences_ms) / 1000 > MIN_KEEPALIVE_IDLE_S + probe.ack_timeout_s
            if is_silent or retransmission_count > 1:
                self._handler.on_message(self, ProbeUnacknowledged(probe.nonce))

        self._loop.call_later(probe.ack_timeout_s, check_silence)

    def flush(self) -> None:
        """Write the queued messages now, unless the peer has stopped reading."""
        if self._queue and self._transport is not None and not self._is_writing_paused:
            payload = _ENCODER.encode(list(self._queue.values()))
            self._queue.clear()
            if not self._transport.is_closing():
                self._transport.write(_LENGTH.pack(len(payload)) + payload)

    def close(self) -> None:
        """Close at once. Queued messages are dropped, and no further message is delivered."""
        transport, self._transport = self._transport, None
        if transport is not None:
            transport.abort()

    def close_if_revoked(self) -> bool:
        transport = self._transport
        if transport is None or not is_revoked(self.peer, lambda: transport.get_extra_info("peercert")):
            return False
        self._fail("its certificate is revoked")
        return True

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        if (handler := self._admit_peer(transport)) is not None:
            self._handler = handler
            self._transport.write(_PREAMBLE)
            handler.on_open(self)

    def _admit_peer(self, transport: asyncio.BaseTransport) -> Handler | None:
        self.peer = get_identity(transport.get_extra_info("peercert"))
        if self.close_if_revoked():
            return None
        _AUTHENTICATED_CONNECTIONS.add(self)
        handler = self._select_handler(self.peer)
        if handler is None:
            self._fail("its certificate is not authorized here")
            return None
        try:
            enable_keepalive(transport.get_extra_info("socket"))
        except OSError as error:
            self._fail(str(error))
            return None
        return handler

    def connection_lost(self, exc: Exception | None) -> None:
        self._transport = None
        self._queue.clear()
        self._received.clear()
        self.closed.set()
        if self._handler is not None:
            self._handler.on_close(self)

    def pause_writing(self) -> None:
        self._is_writing_paused = True

    def resume_writing(self) -> None:
        self._is_writing_paused = False
        self.flush()

    def data_received(self, data: bytes) -> None:
        self._buffer += data
        if not self._is_reading_paused:
            self._deliver_messages()

    def _deliver_messages(self) -> None:
        handler, now_s = self._handler, self._loop.time()
        if handler is None:
            return
        if now_s >= self._budget_end_s:
            self._remaining_budget, self._budget_end_s = handler.read_budget, now_s + READ_BUDGET_INTERVAL_S
        end_s = read_clock_s() + handler.max_delivery_s if handler.max_delivery_s < math.inf else None
        while self._transport is not None and (self._received or self._decode_frame(handler)):
            if self._remaining_budget < 1 or (end_s is not None and read_clock_s() > end_s):
                self._is_reading_paused = True
                self._transport.pause_reading()
                delay_s = self._budget_end_s - now_s if self._remaining_budget < 1 else 0.0
                self._loop.call_later(delay_s, self._resume_reading)
                return
            self._remaining_budget -= 1
            try:
                if self._received:
                    handler.on_message(self, self._received.popleft())
            except Exception as error:  # `TlsLayer` would take it for the peer's fault.
                self.close()
                message = f"the handler of a message from {self.peer.role} {self.peer.name} has failed"
                self._loop.call_exception_handler({"message": message, "exception": error})

    def _resume_reading(self) -> None:
        self._is_reading_paused, self._budget_end_s = False, -math.inf
        self._deliver_messages()
        if self._transport is not None and not self._is_reading_paused:
            self._transport.resume_reading()

    def _decode_frame(self, handler: Handler) -> bool:
        """Move the messages of one frame from the buffer to `_received`. Return whether there was a frame."""
        buffer = self._buffer
        if not self._has_preamble and len(buffer) >= len(_PREAMBLE):
            if buffer[: len(_PREAMBLE)] != _PREAMBLE:
                self._fail(f"preamble {bytes(buffer[:4])!r} is not that of {PROTOCOL_VERSION=}")
                return False
            self._has_preamble = True
            del buffer[: len(_PREAMBLE)]
        if len(buffer) < _LENGTH.size:
            return False
        frame_end = _LENGTH.size + _LENGTH.unpack_from(buffer)[0]
        if frame_end > handler.max_frame_bytes:
            self._fail(f"a frame of {frame_end} bytes exceeds max_frame_bytes={handler.max_frame_bytes}")
            return False
        if len(buffer) < frame_end:
            return False
        try:
            self._received.extend(_get_decoder(handler.message_type).decode(buffer[_LENGTH.size : frame_end]))
        except (msgspec.DecodeError, ValueError, RecursionError) as error:
            self._fail(f"invalid frame: {error}")
            return False
        del buffer[:frame_end]
        return True

    def _fail(self, cause: str) -> None:
        _logger.warning("closing the connection to %s %s: %s", *self.peer, cause)
        self.close()


class LocalConnection(Connection):
    """A connection without TLS, on a socket pair between a process and its child."""

    def __init__(self, peer: Identity, handler: Handler) -> None:
        super().__init__(lambda _: handler)
        self.peer = peer

    def _admit_peer(self, transport: asyncio.BaseTransport) -> Handler | None:
        return self._select_handler(self.peer)
