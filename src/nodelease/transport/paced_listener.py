"""A listener for thousands of peers, whose TLS handshakes must not stall the event loop or a pilot.

It accepts every connection at once, and orders the handshakes by the server name that each peer asks for,
and then by the backlog of the peer's host, so that a flood delays only the connections of its own host.
"""

import asyncio
import contextlib
import logging
import resource
import socket
import ssl
from collections import Counter
from collections.abc import Callable, Hashable, Iterator
from typing import Protocol

from nodelease.protocol.errors import InvalidInputError
from nodelease.transport.endpoints import LISTEN_BACKLOG, MIN_BACKOFF_S, SERVICE_SERVER_NAME, resolve_address
from nodelease.transport.tls_layer import HANDSHAKE_TIMEOUT_S, MAX_RECORD_BYTES, HandshakePool, TlsLayer

# In one iteration of the event loop. The kernel's queue has no priorities and overflows, so this is several
# times the handshakes of an iteration.
ACCEPT_BATCH_SIZE = 256
# With gateways: beyond this many sockets that wait for a ClientHello, a further one is passed without it
# after the delay. Otherwise a storm of slow agents uses up the descriptors. A passed pilot dials again.
MAX_SILENT_SOCKETS = 4096
CLIENT_HELLO_DELAY_S = 0.25
# A pilot's lease is short, and pilots are few. A request needs its client, and then only some of the agents.
SERVICE_PRIORITY, CLIENT_PRIORITY, AGENT_PRIORITY = 0, 10, 20
# A handshake has `FLOOD_PRIORITY` if its host has this many open ones. A service host has fewer pilots.
FLOOD_PRIORITY, FLOOD_HANDSHAKE_COUNT = 30, 512
FLOOD_INTERVAL_S = 0.02  # Between the starts of two such handshakes, after a failed one of their host.
# Beyond `MAX_BACKLOG_COUNT` sockets, or an eighth of the descriptors, a host may have only `MIN_HOST_COUNT`.
MAX_BACKLOG_COUNT, MIN_HOST_COUNT = 4096, 8

_logger = logging.getLogger(__name__)


class Gateways(Protocol):
    def is_in_use(self) -> bool: ...

    async def pass_socket(self, tcp_socket: socket.socket, received: bytes) -> None: ...


class _Backlog:
    """Counts the sockets in one stage before the end of their handshakes, by source."""

    def __init__(self) -> None:
        self.total_count = 0
        self.failed_sources: set[Hashable] = set()  # They have sockets, and the latest to leave has failed.
        self._counts: Counter[Hashable] = Counter()
        self._max_count = min(MAX_BACKLOG_COUNT, resource.getrlimit(resource.RLIMIT_NOFILE)[0] // 8)

    def is_full(self, source: Hashable) -> bool:
        return self.total_count >= self._max_count and self._counts[source] >= MIN_HOST_COUNT

    @contextlib.contextmanager
    def count_socket(self, source: Hashable) -> Iterator[int]:
        """Yield the number of the other sockets of `source`."""
        self.total_count += 1
        self._counts[source] += 1
        try:
            yield self._counts[source] - 1
            self.failed_sources.discard(source)
        except OSError:
            self.failed_sources.add(source)
            raise
        finally:
            self.total_count -= 1
            self._counts[source] -= 1
            if not self._counts[source]:
                del self._counts[source]
                self.failed_sources.discard(source)


def create_listening_socket(address: str) -> socket.socket:
    try:
        family, host, port = resolve_address(address)
        listening_socket = socket.create_server((host, port), family=family, backlog=LISTEN_BACKLOG)
    except OSError as error:
        raise InvalidInputError(f"cannot listen on {address=}: {error}") from None
    listening_socket.setblocking(False)
    return listening_socket


async def accept_connections(
    listening_socket: socket.socket,
    context: ssl.SSLContext,
    create_protocol: Callable[[], asyncio.BaseProtocol],
    pool: HandshakePool,
    priority: int,
    gateways: Gateways | None = None,
) -> None:
    """Accept until cancelled. A handshake has `priority`, unless it names `SERVICE_SERVER_NAME`.

    `gateways` that are in use take each socket without that name, and the bytes that were read from it.
    """
    loop, silent_sockets, handshakes = asyncio.get_running_loop(), _Backlog(), _Backlog()
    flood_lock = asyncio.Lock()

    async def receive_client_hello(tcp_socket: socket.socket, host: str) -> bytes:
        if gateways is None or not gateways.is_in_use():
            is_full = silent_sockets.is_full(host)
        else:
            is_full = silent_sockets.total_count >= MAX_SILENT_SOCKETS
        if is_full:
            return await _poll_client_hello(tcp_socket)
        with silent_sockets.count_socket(host):
            return await _receive_client_hello(tcp_socket)

    async def wait_for_flood_turn(source: Hashable) -> None:
        """Busy handshake threads take the GIL from the event loop at each of its system calls."""
        async with flood_lock:
            if source in handshakes.failed_sources:
                await asyncio.sleep(FLOOD_INTERVAL_S)

    def admit_connection(tcp_socket: socket.socket, address: tuple[str, int]) -> None:
        """A socket of a flood gets no task, so that the kernel's queue stays short."""
        tcp_socket.setblocking(False)
        client_hello = _read_available_bytes(tcp_socket)
        if client_hello and handshakes.is_full((address[0], _is_service(client_hello))):
            tcp_socket.close()
        else:
            group.create_task(open_connection(tcp_socket, address[0], client_hello))

    async def open_connection(tcp_socket: socket.socket, host: str, client_hello: bytes) -> None:
        try:
            client_hello = client_hello or await receive_client_hello(tcp_socket, host)
            is_service = _is_service(client_hello)
            if gateways is not None and gateways.is_in_use() and not is_service:
                await gateways.pass_socket(tcp_socket, client_hello)
                return
            source = (host, is_service)
            if not client_hello or handshakes.is_full(source):
                tcp_socket.close()  # The peer dials again.
                return
            with handshakes.count_socket(source) as open_count:
                peer_priority = _compute_priority(SERVICE_PRIORITY if is_service else priority, open_count)
                if peer_priority == FLOOD_PRIORITY:
                    await wait_for_flood_turn(source)
                await TlsLayer(context).open(tcp_socket, create_protocol(), pool, peer_priority, client_hello)
        except OSError as error:
            _logger.debug("a handshake failed: %r", error)

    async with asyncio.TaskGroup() as group:
        while True:
            try:
                admit_connection(*await loop.sock_accept(listening_socket))
                for _ in range(ACCEPT_BATCH_SIZE - 1):
                    admit_connection(*listening_socket.accept())
                await asyncio.sleep(0)
            except BlockingIOError:
                continue
            except OSError as error:
                _logger.warning("cannot accept a connection: %s", error)
                await asyncio.sleep(MIN_BACKOFF_S)


def _is_service(client_hello: bytes) -> bool:
    """The name is not authenticated, so it decides nothing but the order and the process."""
    return SERVICE_SERVER_NAME.encode() in client_hello


def _compute_priority(priority: int, open_count: int) -> float:
    """`open_count` handshakes of the same host have not ended."""
    if open_count >= FLOOD_HANDSHAKE_COUNT:
        return FLOOD_PRIORITY
    return priority + open_count / FLOOD_HANDSHAKE_COUNT


async def _poll_client_hello(tcp_socket: socket.socket) -> bytes:
    """Return the bytes that arrive within `CLIENT_HELLO_DELAY_S`, if any."""
    await asyncio.sleep(CLIENT_HELLO_DELAY_S)
    return _read_available_bytes(tcp_socket)


def _read_available_bytes(tcp_socket: socket.socket) -> bytes:
    """The result is empty also at the end of the connection, which the next read repeats."""
    with contextlib.suppress(OSError):
        return tcp_socket.recv(MAX_RECORD_BYTES)
    return b""


async def _receive_client_hello(tcp_socket: socket.socket) -> bytes:
    """Return the first bytes from the peer. A failure closes the socket."""
    try:
        async with asyncio.timeout(HANDSHAKE_TIMEOUT_S):
            if data := await asyncio.get_running_loop().sock_recv(tcp_socket, MAX_RECORD_BYTES):
                return data
        raise ConnectionResetError("the peer closed the connection before the TLS handshake")
    except BaseException:
        tcp_socket.close()
        raise
