"""Listening for connections, and dialing with reconnection."""

import asyncio
import contextlib
import errno
import functools
import logging
import math
import random
import socket
import ssl
from collections.abc import Callable, Iterable, Iterator

from nodelease.config import SchedulerReplica
from nodelease.protocol.errors import InvalidInputError
from nodelease.protocol.identifiers import split_address
from nodelease.transport.connection import Connection, Handler, enable_keepalive
from nodelease.transport.tls import Identity
from nodelease.transport.tls_layer import HandshakePool, TlsLayer

CONNECT_TIMEOUT_S = 3.0
LISTEN_BACKLOG = 65535
MAX_ACCEPT_COUNT = 32  # In one iteration of the event loop, for which asyncio uses its `backlog`.
MAX_OPEN_HANDSHAKE_COUNT = 128  # Above it the oldest is closed, so that strangers use few descriptors.
MIN_BACKOFF_S = 0.1
MAX_BACKOFF_S = 2.0
WARNING_DELAY_S = 10.0  # A peer that restarts is unreachable for less.
SERVICE_SERVER_NAME = "service.nodelease.invalid"  # Pilots and service hosts ask a scheduler for this name.

_logger = logging.getLogger(__name__)


@contextlib.contextmanager
def reserve_port(address: str) -> Iterator[tuple[str, int]]:
    """Yield the host and the port on which to listen. Port 0 becomes one port for all addresses of the host.

    A listener would otherwise get a different port on each address, and advertise only one of them.
    """
    host, port = split_address(address)
    entries = dict.fromkeys(socket.getaddrinfo(host, port, type=socket.SOCK_STREAM))
    if port or len(entries) == 1:
        yield host, port
        return
    while True:
        with contextlib.ExitStack() as reservations:
            try:
                for family, _, _, _, (ip_address, _, *scope) in entries:
                    reservation = reservations.enter_context(socket.socket(family))
                    reservation.bind((ip_address, port, *scope))
                    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)  # For the listener.
                    port = reservation.getsockname()[1]
            except OSError as error:
                if error.errno != errno.EADDRINUSE or not port:
                    raise
                port = 0
                continue
            yield host, port
            return


def resolve_address(address: str) -> tuple[socket.AddressFamily, str, int]:
    """Return the one IP address on which to listen: the first of IPv4, and otherwise the first of IPv6."""
    host, port = split_address(address)
    entries = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)
    family, _, _, _, socket_address = min(entries, key=lambda entry: entry[0])
    return family, str(socket_address[0]), port


async def start_listener(
    address: str, context: ssl.SSLContext, select_handler: Callable[[Identity], Handler | None]
) -> asyncio.Server:
    handshakes: dict[asyncio.Task[None], None] = {}  # Oldest first.

    async def open_connection(tcp_socket: socket.socket) -> None:
        try:
            tcp_socket.setblocking(False)
            await TlsLayer(context).open(tcp_socket, Connection(select_handler), None)
        except OSError as error:
            _logger.debug("a handshake failed: %r", error)

    class HandshakeStarter(asyncio.Protocol):
        def connection_made(self, transport: asyncio.BaseTransport) -> None:
            task = asyncio.create_task(open_connection(transport.get_extra_info("socket").dup()))
            transport.close()
            handshakes[task] = None
            task.add_done_callback(lambda _: handshakes.pop(task, None))
            if len(handshakes) > MAX_OPEN_HANDSHAKE_COUNT:
                del handshakes[oldest := next(iter(handshakes))]
                oldest.cancel()

    try:
        with reserve_port(address) as (host, port):
            loop = asyncio.get_running_loop()
            server = await loop.create_server(HandshakeStarter, host, port, backlog=MAX_ACCEPT_COUNT)
    except OSError as error:
        raise InvalidInputError(f"cannot listen on {address=}: {error}") from None
    for listening_socket in server.sockets:
        with listening_socket.dup() as duplicate:
            duplicate.listen(LISTEN_BACKLOG)
    return server


class ReplicaDialer:
    """Keeps a connection to each replica. An open one outlasts a change of its address, or its removal."""

    def __init__(self) -> None:
        self._addresses: dict[str, str] = {}
        self._has_changed = asyncio.Event()

    def set_replicas(self, replicas: Iterable[SchedulerReplica]) -> None:
        self._addresses = {replica.name: replica.address for replica in replicas}
        self._has_changed.set()

    def _find_address(self, name: str) -> str | None:
        return self._addresses.get(name)

    async def run(
        self, context: ssl.SSLContext, handler: Handler, pool: HandshakePool | None, server_name: str | None
    ) -> None:
        dialed_names: set[str] = set()

        async def dial_replica(name: str) -> None:
            get_address, peer = functools.partial(self._find_address, name), Identity("scheduler", name)
            if (address := get_address()) is not None:
                await maintain_connection(address, context, peer, handler, pool, server_name, get_address)
            dialed_names.remove(name)

        async with asyncio.TaskGroup() as group:
            while True:
                self._has_changed.clear()
                for name in [name for name in self._addresses if name not in dialed_names]:
                    dialed_names.add(name)
                    group.create_task(dial_replica(name))
                await self._has_changed.wait()


async def maintain_connection(
    address: str,
    context: ssl.SSLContext,
    expected_peer: Identity,
    handler: Handler,
    pool: HandshakePool | None = None,
    server_name: str | None = None,
    get_next_address: Callable[[], str | None] | None = None,
) -> None:
    """Keep one connection to `expected_peer` open until cancelled. Without `pool` it starts no thread.

    `get_next_address` supplies the address of each further attempt, or None to end them.
    """
    loop = asyncio.get_running_loop()
    backoff_s = MIN_BACKOFF_S
    warning_time_s = loop.time() + WARNING_DELAY_S
    while True:
        connection = Connection(lambda peer: handler if peer == expected_peer else None)
        try:
            tcp_socket = await connect_socket(address, CONNECT_TIMEOUT_S)
            await TlsLayer(context, server_name).open(tcp_socket, connection, pool)
            opened_at_s = loop.time()
            await connection.closed.wait()
            warning_time_s = loop.time() + WARNING_DELAY_S
            if loop.time() - opened_at_s > MAX_BACKOFF_S:
                backoff_s = MIN_BACKOFF_S
        except OSError as error:
            level = logging.WARNING if isinstance(error, ssl.SSLError) else logging.DEBUG
            if loop.time() >= warning_time_s:  # Once for each outage.
                level, warning_time_s = logging.WARNING, math.inf
            _logger.log(level, "cannot connect to %s %s at %s: %r", *expected_peer, address, error)
        finally:
            connection.close()
        await asyncio.sleep(backoff_s * random.uniform(0.5, 1.0))
        backoff_s = min(2 * backoff_s, MAX_BACKOFF_S)
        if (next_address := get_next_address() if get_next_address else address) is None:
            return
        address = next_address


async def is_connection_refused(address: str, timeout_s: float) -> bool:
    try:
        (await connect_socket(address, timeout_s)).close()
    except OSError as error:
        return isinstance(error, ConnectionRefusedError)
    return False


async def connect_socket(address: str, timeout_s: float) -> socket.socket:
    host, port = split_address(address)
    with contextlib.suppress(socket.gaierror):  # A host name means its IPv4 address, if it has one.
        if ":" not in host:
            return await _connect_in_family(socket.AF_INET, host, port, timeout_s)
    return await _connect_in_family(socket.AF_INET6, host, port, timeout_s)


async def _connect_in_family(
    family: socket.AddressFamily, host: str, port: int, timeout_s: float
) -> socket.socket:
    loop, tcp_socket = asyncio.get_running_loop(), socket.socket(family)
    try:
        tcp_socket.setblocking(False)
        enable_keepalive(tcp_socket)  # The handshake's own timeout is minutes.
        async with asyncio.timeout(timeout_s):
            await loop.sock_connect(tcp_socket, (host, port))
    except BaseException:
        tcp_socket.close()
        raise
    return tcp_socket
