"""TLS between a TCP transport and a protocol, with handshakes that can run outside the event loop.

A handshake costs 1 to 5 ms of CPU. The event loop's own TLS spends that on the loop's thread, so 10,000 peers
that connect at once take up to a minute. OpenSSL releases the GIL, so threads divide that by their number.
"""

import asyncio
import contextlib
import functools
import heapq
import itertools
import logging
import os
import socket
import ssl
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import Any, cast

HANDSHAKE_TIMEOUT_S = 120.0  # Long, so that a busy listener never repeats the work of a handshake.
MAX_HANDSHAKE_THREADS = 8
MAX_RECORD_BYTES = 16384
STEPS_PER_THREAD = 6  # Submitted at a time, so that a thread has work while the event loop is busy.

_logger = logging.getLogger(__name__)


class HandshakePool:
    """Runs steps of handshakes in threads, the lowest `priority` first. One core stays for the event loop."""

    def __init__(self, process_count: int = 1) -> None:
        """`process_count` processes with a pool share this machine's cores."""
        thread_count = min(max((len(os.sched_getaffinity(0)) - 1) // process_count, 1), MAX_HANDSHAKE_THREADS)
        self._executor = ThreadPoolExecutor(thread_count, "handshake")
        self._free_count = STEPS_PER_THREAD * thread_count
        self._waiters: list[tuple[float, int, asyncio.Future[None]]] = []
        self._sequence = itertools.count()

    @property
    def is_backlogged(self) -> bool:
        return bool(self._waiters)

    async def run_step(self, step: Callable[[], bool], priority: float) -> bool:
        loop = asyncio.get_running_loop()
        permit: asyncio.Future[None] = loop.create_future()
        heapq.heappush(self._waiters, (priority, next(self._sequence), permit))
        self._start_waiters()
        try:
            await permit
            return await loop.run_in_executor(self._executor, step)
        finally:
            if not permit.cancelled():
                self._free_count += 1
                self._start_waiters()

    def _start_waiters(self) -> None:
        while self._waiters and self._free_count:
            permit = heapq.heappop(self._waiters)[2]
            if not permit.cancelled():
                self._free_count -= 1
                permit.set_result(None)


class TlsLayer(asyncio.Protocol, asyncio.Transport):
    """The protocol of a TCP transport, and the transport of the application's protocol."""

    def __init__(self, context: ssl.SSLContext, server_name: str | None = None) -> None:
        self._context, self._server_name = context, server_name
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._is_reading_paused = False
        self._is_connected = False
        self._error: ssl.SSLError | None = None

    @functools.cached_property
    def _tls(self) -> ssl.SSLObject:
        """The first step creates it, so that queuing a handshake is cheap."""
        is_server = self._context.protocol == ssl.PROTOCOL_TLS_SERVER
        return self._context.wrap_bio(self._incoming, self._outgoing, is_server, self._server_name)

    async def open(
        self,
        tcp_socket: socket.socket,
        protocol: asyncio.BaseProtocol,
        pool: HandshakePool | None,
        priority: float = 0,
        received: bytes = b"",
    ) -> None:
        """Complete the handshake, in `pool` or else on the event loop, and connect `protocol`.

        `received` is what the caller has already read from `tcp_socket`. A failure closes the socket.
        """
        loop = asyncio.get_running_loop()
        try:
            tcp_socket.setsockopt(socket.SOL_TCP, socket.TCP_NODELAY, 1)
            async with asyncio.timeout(HANDSHAKE_TIMEOUT_S):
                await self._run_handshake(tcp_socket, pool, priority, received)
        except BaseException as error:
            if isinstance(error, ssl.SSLError):
                with contextlib.suppress(OSError):
                    tcp_socket.send(self._outgoing.read())  # The alert tells the peer the cause.
            tcp_socket.close()
            raise
        self._protocol = cast(asyncio.Protocol, protocol)
        try:
            await loop.create_connection(lambda: self, sock=tcp_socket)
        except BaseException:
            # After a cancellation, uvloop's transport is closed, but reports that in no way.
            self.connection_lost(None)
            raise

    async def _run_handshake(
        self, tcp_socket: socket.socket, pool: HandshakePool | None, priority: float, received: bytes
    ) -> None:
        loop = asyncio.get_running_loop()
        while True:
            self._incoming.write(received)
            step = self._advance_handshake
            is_complete = step() if pool is None else await pool.run_step(step, priority)
            if self._outgoing.pending:
                await loop.sock_sendall(tcp_socket, self._outgoing.read())
                priority -= 1  # Handshakes that have begun end before others begin.
            if is_complete:
                return
            if not (received := await loop.sock_recv(tcp_socket, MAX_RECORD_BYTES)):
                raise ConnectionResetError("the peer closed the connection during the TLS handshake")

    def _advance_handshake(self) -> bool:
        try:
            self._tls.do_handshake()
        except ssl.SSLWantReadError:
            return False
        return True

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._tcp, self._is_connected = cast(asyncio.Transport, transport), True
        self._protocol.connection_made(self)
        self._deliver_records()  # Those that arrived with the end of the handshake.

    def connection_lost(self, exc: Exception | None) -> None:
        if not self._is_connected:
            return
        protocol, self._is_connected = self._protocol, False
        del self._protocol  # Without the reference cycle, the buffers are freed at once.
        protocol.connection_lost(exc or self._error)

    def data_received(self, data: bytes) -> None:
        self._incoming.write(data)
        self._deliver_records()

    def pause_writing(self) -> None:
        self._protocol.pause_writing()

    def resume_writing(self) -> None:
        self._protocol.resume_writing()

    def _deliver_records(self) -> None:
        while self._incoming.pending and not self._is_reading_paused and not self.is_closing():
            try:
                data = self._tls.read(MAX_RECORD_BYTES)
            except ssl.SSLWantReadError:
                return
            except ssl.SSLZeroReturnError:
                data = b""
            except ssl.SSLError as error:
                _logger.warning("closing the connection to %s: %r", self.get_extra_info("peername"), error)
                self._error = error
                self.abort()
                return
            if not data:
                self.close()
                return
            try:
                self._protocol.data_received(data)
            except Exception:  # Of the protocol's parser. An unauthenticated peer must not end the daemon.
                _logger.exception("closing the connection to %s", self.get_extra_info("peername"))
                self.abort()

    def write(self, data: bytes | bytearray | memoryview) -> None:
        if not self.is_closing():
            self._tls.write(data)
            self._tcp.write(self._outgoing.read())

    def writelines(self, list_of_data: Iterable[bytes | bytearray | memoryview]) -> None:
        self.write(b"".join(list_of_data))

    def pause_reading(self) -> None:
        self._is_reading_paused = True
        if not self.is_closing():
            self._tcp.pause_reading()

    def resume_reading(self) -> None:
        self._is_reading_paused = False
        if not self.is_closing():
            self._tcp.resume_reading()
            asyncio.get_running_loop().call_soon(self._deliver_records)

    def is_closing(self) -> bool:
        return not self._is_connected or self._tcp.is_closing()

    def close(self) -> None:
        if not self.is_closing():
            with contextlib.suppress(ssl.SSLError):  # The peer's close_notify is not awaited.
                self._tls.unwrap()
            self._tcp.write(self._outgoing.read())
            self._tcp.close()

    def abort(self) -> None:
        self._tcp.abort()

    def get_write_buffer_size(self) -> int:
        return self._tcp.get_write_buffer_size()

    def get_extra_info(self, name: str, default: Any = None) -> Any:
        if name == "peercert":
            return self._tls.getpeercert()
        return self._context if name == "sslcontext" else self._tcp.get_extra_info(name, default)
