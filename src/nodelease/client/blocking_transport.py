"""A thread-safe pool of HTTPS keep-alive connections. Its coroutines block, and never suspend."""

import contextlib
import http.client
import math
import os
import select
import socket
import ssl
import time
from collections import defaultdict, deque
from collections.abc import Coroutine, Sequence
from typing import Any

from nodelease.client.config import ClientConfig
from nodelease.client.fork_safety import ForkSafeSocket, delay_forks
from nodelease.client.resolver import Resolver
from nodelease.client.thread_task import ThreadTask, wait_for_first_task
from nodelease.client.transport import (
    MAX_HANDSHAKE_TIMEOUT_S,
    PathTimeouts,
    Response,
    ResultT,
    Task,
    create_headers,
    create_tls_context,
    get_timeout,
    is_send_blocked,
    reload_authorities,
    set_path_timeouts,
)
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.identifiers import QUEUE_ID_HEADER


class BlockingTransport:
    def __init__(self, config: ClientConfig) -> None:
        self._config = config
        with delay_forks():
            self._context = create_tls_context(config)
        self._context.sslsocket_class = ForkSafeSocket
        self.headers = create_headers(config)
        self._resolver = Resolver()
        # Keyed by pid too, because a forked child must not write to its parent's TLS sessions.
        self._idle: defaultdict[tuple[int, str], deque[http.client.HTTPSConnection]] = defaultdict(deque)

    async def send_request(
        self,
        address: str,
        method: str,
        target: str,
        body: bytes | None,
        deadline_s: float,
        path_timeouts: PathTimeouts | None = None,
    ) -> Response:
        idle = self._idle[os.getpid(), address]
        while True:
            try:
                connection, is_reused = idle.pop(), True
            except IndexError:
                connection, is_reused = http.client.HTTPSConnection(address, context=self._context), False
            failure_time_s = read_clock_s() + (path_timeouts.ack_timeout_s if path_timeouts else math.inf)
            try:
                response = self._exchange(connection, method, target, body, deadline_s, path_timeouts)
            except BaseException as error:
                connection.close()
                if is_reused and isinstance(error, OSError):
                    # The server has closed it, or its path has failed, which `ssl` can report as an end of
                    # file. Each other connection would then wait for its timeout too.
                    _close_connections(idle)
                    if isinstance(error, ConnectionError | ssl.SSLError) and read_clock_s() < failure_time_s:
                        continue
                with delay_forks():
                    reload_authorities(self._context, self._config, error)
                raise
            idle.append(connection)
            if self._idle.get((os.getpid(), address)) is not idle:  # `close` was called meanwhile.
                _close_connections(idle)
            return response

    def admit_call(self, pilot: str | None) -> contextlib.AbstractAsyncContextManager[float]:
        return contextlib.nullcontext(read_clock_s())  # The number of threads is the limit.

    async def sleep(self, duration_s: float) -> None:
        time.sleep(duration_s)

    def start_task(self, coroutine: Coroutine[None, None, ResultT]) -> Task[ResultT]:
        return ThreadTask(coroutine)

    def get_scope(self) -> int:
        return os.getpid()  # A forked child does not have its parent's threads.

    async def wait_for_first(self, tasks: Sequence[Any], timeout_s: float | None = None) -> None:
        wait_for_first_task(tasks, timeout_s)

    async def run_in_event_loop(self, coroutine: Coroutine[None, None, ResultT]) -> ResultT:
        """On a thread, because the caller's may already have a loop, as a notebook's does."""
        import asyncio
        from concurrent.futures import ThreadPoolExecutor

        with contextlib.closing(asyncio.new_event_loop()) as loop, ThreadPoolExecutor(1) as executor:
            task = loop.create_task(coroutine)
            try:
                return executor.submit(loop.run_until_complete, task).result()
            finally:
                loop.call_soon_threadsafe(task.cancel)  # After a KeyboardInterrupt.

    async def close(self) -> None:
        pools, self._idle = self._idle, defaultdict(deque)
        for idle in list(pools.values()):
            _close_connections(idle)

    def _exchange(
        self,
        connection: http.client.HTTPConnection,
        method: str,
        target: str,
        body: bytes | None,
        deadline_s: float,
        path_timeouts: PathTimeouts | None,
    ) -> Response:
        if connection.sock is None:
            timeout_s = min(get_timeout(deadline_s) / 2, MAX_HANDSHAKE_TIMEOUT_S)
            connect_timeout_s = (
                min(timeout_s, path_timeouts.ack_timeout_s / 2) if path_timeouts else timeout_s
            )
            with self._resolver.open_socket(
                connection.host, connection.port, connect_timeout_s
            ) as tcp_socket:
                set_path_timeouts(tcp_socket, path_timeouts)
                tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                tcp_socket.settimeout(min(get_timeout(deadline_s), timeout_s))
                with delay_forks():
                    connection.sock = self._context.wrap_socket(
                        tcp_socket, server_hostname=connection.host, do_handshake_on_connect=False
                    )
            connection.sock.do_handshake()
        tls_socket = connection.sock
        set_path_timeouts(tls_socket, path_timeouts)
        tls_socket.settimeout(get_timeout(deadline_s))
        connection.request(method, target, body, self.headers)
        if path_timeouts is not None:
            (poller := select.poll()).register(tls_socket, select.POLLIN)
            timeout_ms = 1000 * min(path_timeouts.ack_timeout_s, get_timeout(deadline_s))
            if not poller.poll(timeout_ms) and is_send_blocked(tls_socket):
                raise TimeoutError("this machine does not send the request")
        tls_socket.settimeout(get_timeout(deadline_s))
        # Otherwise its finalizer calls `close`, and silently discards a KeyboardInterrupt raised there.
        with connection.getresponse() as response:
            tls_socket.settimeout(get_timeout(deadline_s))
            location, queue_id = map(response.getheader, ("Location", QUEUE_ID_HEADER))
            content = response.read()
        set_path_timeouts(tls_socket, None)
        return Response(response.status, location, content, queue_id)


def _close_connections(idle: deque[http.client.HTTPSConnection]) -> None:
    with contextlib.suppress(IndexError):  # Other threads may take and return connections meanwhile.
        while True:
            idle.pop().close()
