"""A listener for thousands of peers, whose TLS handshakes must not stall the event loop or a pilot.

It accepts every connection at once, and orders the handshakes by the server name that each peer asks for.
"""

import asyncio
import contextlib
import logging
import socket
import ssl
from collections.abc import Awaitable, Callable

from nodelease.protocol.errors import InvalidInputError
from nodelease.transport.endpoints import LISTEN_BACKLOG, MIN_BACKOFF_S, SERVICE_SERVER_NAME, resolve_address
from nodelease.transport.tls_layer import HANDSHAKE_TIMEOUT_S, MAX_RECORD_BYTES, HandshakePool, TlsLayer

# In one iteration of the event loop. The kernel's queue has no priorities and overflows, so this is several
# times the handshakes of an iteration.
ACCEPT_BATCH_SIZE = 256
# With `pass_socket`: beyond this many sockets that wait for a ClientHello, a further one is passed without it
# after the delay. Otherwise a storm of slow agents uses up the descriptors. A passed pilot dials again.
MAX_SILENT_SOCKETS = 4096
CLIENT_HELLO_DELAY_S = 0.25
# A pilot's lease is short, and pilots are few. A request needs its client, and then only some of the agents.
SERVICE_PRIORITY, CLIENT_PRIORITY, AGENT_PRIORITY = 0, 10, 20

_logger = logging.getLogger(__name__)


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
    pass_socket: Callable[[socket.socket, bytes], Awaitable[None]] | None = None,
) -> None:
    """Accept until cancelled. A handshake has `priority`, unless it names `SERVICE_SERVER_NAME`.

    If given, `pass_socket` takes each socket without that name, and the bytes that were read from it.
    """
    loop, silent_count = asyncio.get_running_loop(), 0

    async def receive_client_hello(tcp_socket: socket.socket) -> bytes:
        nonlocal silent_count
        if pass_socket is not None and silent_count >= MAX_SILENT_SOCKETS:
            return await _poll_client_hello(tcp_socket)
        silent_count += 1
        try:
            return await _receive_client_hello(tcp_socket)
        finally:
            silent_count -= 1

    async def open_connection(tcp_socket: socket.socket) -> None:
        try:
            client_hello = await receive_client_hello(tcp_socket)
            # The name is not authenticated, so it decides nothing but the order and the process.
            is_service = SERVICE_SERVER_NAME.encode() in client_hello
            if pass_socket is not None and not is_service:
                await pass_socket(tcp_socket, client_hello)
                return
            peer_priority = SERVICE_PRIORITY if is_service else priority
            await TlsLayer(context).open(tcp_socket, create_protocol(), pool, peer_priority, client_hello)
        except OSError as error:
            _logger.debug("a handshake failed: %r", error)

    async with asyncio.TaskGroup() as group:
        while True:
            try:
                group.create_task(open_connection((await loop.sock_accept(listening_socket))[0]))
                for _ in range(ACCEPT_BATCH_SIZE - 1):
                    tcp_socket, _ = listening_socket.accept()
                    tcp_socket.setblocking(False)
                    group.create_task(open_connection(tcp_socket))
                await asyncio.sleep(0)
            except BlockingIOError:
                continue
            except OSError as error:
                _logger.warning("cannot accept a connection: %s", error)
                await asyncio.sleep(MIN_BACKOFF_S)


async def _poll_client_hello(tcp_socket: socket.socket) -> bytes:
    """Return the bytes that arrive within `CLIENT_HELLO_DELAY_S`, if any. The next read repeats an end."""
    for delay_s in (0.0, CLIENT_HELLO_DELAY_S):
        await asyncio.sleep(delay_s)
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
