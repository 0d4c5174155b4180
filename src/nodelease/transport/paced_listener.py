"""A listener for thousands of peers, whose TLS handshakes must not stall the event loop.

A handshake costs 1 to 5 ms of CPU, and one iteration of the loop serves every readable socket. Without a
limit, a reconnect storm delays the leader's heartbeat commit past `leader_timeout_s`.
"""

import asyncio
import logging
import socket
import ssl
from collections.abc import Callable

from nodelease.protocol.errors import InvalidInputError
from nodelease.protocol.identifiers import split_address
from nodelease.transport.endpoints import HANDSHAKE_TIMEOUT_S, LISTEN_BACKLOG, MIN_BACKOFF_S

MAX_CONCURRENT_HANDSHAKES = 16
SLOW_HANDSHAKE_S = 0.25  # A handshake that takes longer continues, but no longer counts against the limit.

_logger = logging.getLogger(__name__)


def create_listening_socket(address: str) -> socket.socket:
    host, port = split_address(address)
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    try:
        listening_socket = socket.create_server((host, port), family=family, backlog=LISTEN_BACKLOG)
    except OSError as error:
        raise InvalidInputError(f"cannot listen on {address=}: {error}") from None
    listening_socket.setblocking(False)
    return listening_socket


async def accept_connections(
    listening_socket: socket.socket,
    context: ssl.SSLContext,
    create_protocol: Callable[[], asyncio.BaseProtocol],
) -> None:
    """Accept until cancelled. Peers beyond `MAX_CONCURRENT_HANDSHAKES` wait in the kernel's backlog."""
    loop = asyncio.get_running_loop()
    semaphore = asyncio.Semaphore(MAX_CONCURRENT_HANDSHAKES)

    async def run_handshake(tcp_socket: socket.socket) -> None:
        try:
            tcp_socket.setsockopt(socket.SOL_TCP, socket.TCP_NODELAY, 1)
            await loop.connect_accepted_socket(
                create_protocol,
                tcp_socket,
                ssl=context,
                ssl_handshake_timeout=HANDSHAKE_TIMEOUT_S,
            )
        except OSError as error:
            _logger.debug("a handshake failed: %r", error)

    async def release_semaphore(handshake: asyncio.Task[None]) -> None:
        await asyncio.wait([handshake], timeout=SLOW_HANDSHAKE_S)
        semaphore.release()

    async with asyncio.TaskGroup() as group:
        while True:
            await semaphore.acquire()
            try:
                tcp_socket, _ = await loop.sock_accept(listening_socket)
            except OSError as error:
                _logger.warning("cannot accept a connection: %s", error)
                loop.call_later(MIN_BACKOFF_S * MAX_CONCURRENT_HANDSHAKES, semaphore.release)
            else:
                group.create_task(release_semaphore(group.create_task(run_handshake(tcp_socket))))
