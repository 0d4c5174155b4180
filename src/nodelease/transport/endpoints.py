"""Listening for connections, and dialing with reconnection."""

import asyncio
import logging
import random
import socket
import ssl
from collections.abc import Callable

from nodelease.protocol.errors import InvalidInputError
from nodelease.protocol.identifiers import split_address
from nodelease.transport.connection import Connection, Handler, enable_keepalive
from nodelease.transport.tls import Identity
from nodelease.transport.tls_layer import HANDSHAKE_TIMEOUT_S, HandshakePool, TlsLayer

CONNECT_TIMEOUT_S = 3.0
LISTEN_BACKLOG = 65535
MIN_BACKOFF_S = 0.1
MAX_BACKOFF_S = 2.0
SERVICE_SERVER_NAME = "service.nodelease.invalid"  # Pilots and service hosts ask a scheduler for this name.

_logger = logging.getLogger(__name__)


async def start_listener(
    address: str, context: ssl.SSLContext, select_handler: Callable[[Identity], Handler | None]
) -> asyncio.Server:
    host, port = split_address(address)
    try:
        return await asyncio.get_running_loop().create_server(
            lambda: Connection(select_handler),
            host,
            port,
            ssl=context,
            ssl_handshake_timeout=HANDSHAKE_TIMEOUT_S,
            backlog=LISTEN_BACKLOG,
        )
    except OSError as error:
        raise InvalidInputError(f"cannot listen on {address=}: {error}") from None


async def maintain_connection(
    address: str,
    context: ssl.SSLContext,
    expected_peer: Identity,
    handler: Handler,
    pool: HandshakePool | None = None,
    server_name: str | None = None,
) -> None:
    """Keep one connection to `expected_peer` open until cancelled. Without `pool` it starts no thread."""
    loop = asyncio.get_running_loop()
    backoff_s = MIN_BACKOFF_S
    while True:
        connection = Connection(lambda peer: handler if peer == expected_peer else None)
        try:
            tcp_socket = await _connect_socket(address, CONNECT_TIMEOUT_S)
            await TlsLayer(context, server_name).open(tcp_socket, connection, pool)
            opened_at_s = loop.time()
            await connection.closed.wait()
            if loop.time() - opened_at_s > MAX_BACKOFF_S:
                backoff_s = MIN_BACKOFF_S
        except OSError as error:
            level = logging.WARNING if isinstance(error, ssl.SSLError) else logging.DEBUG
            _logger.log(level, "cannot connect to %s %s at %s: %r", *expected_peer, address, error)
        finally:
            connection.close()
        await asyncio.sleep(backoff_s * random.uniform(0.5, 1.0))
        backoff_s = min(2 * backoff_s, MAX_BACKOFF_S)


async def is_connection_refused(address: str, timeout_s: float) -> bool:
    try:
        (await _connect_socket(address, timeout_s)).close()
    except OSError as error:
        return isinstance(error, ConnectionRefusedError)
    return False


async def _connect_socket(address: str, timeout_s: float) -> socket.socket:
    loop = asyncio.get_running_loop()
    host, port = split_address(address)
    tcp_socket = socket.socket(socket.AF_INET6 if ":" in host else socket.AF_INET)
    try:
        tcp_socket.setblocking(False)
        enable_keepalive(tcp_socket)  # The handshake's own timeout is minutes.
        async with asyncio.timeout(timeout_s):
            await loop.sock_connect(tcp_socket, (host, port))
    except BaseException:
        tcp_socket.close()
        raise
    return tcp_socket
