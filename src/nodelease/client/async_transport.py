"""HTTPS keep-alive connections on an asyncio event loop."""

import asyncio
import contextlib
import functools
import math
import socket
from collections import defaultdict
from collections.abc import AsyncIterator, Coroutine, Sequence
from contextvars import ContextVar
from dataclasses import dataclass, field
from http.client import HTTPException
from typing import Any

import aiohttp

from nodelease.client.config import ClientConfig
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
from nodelease.client.urgent_batches import UrgentBatches
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.identifiers import QUEUE_ID_HEADER

MAX_CONCURRENT_CALLS = 32  # To one server. Each needs a connection, and thousands of handshakes all time out.

_PATH_TIMEOUTS = ContextVar[PathTimeouts | None]("path_timeouts", default=None)  # Of the task's exchange.


def _create_socket(address_info: aiohttp.AddrInfoType) -> socket.socket:
    tcp_socket = socket.socket(*address_info[:3])
    set_path_timeouts(tcp_socket, _PATH_TIMEOUTS.get())
    return tcp_socket


class _Connector(aiohttp.TCPConnector):
    """A connection has `_PATH_TIMEOUTS` until it returns to the pool."""

    async def connect(self, *arguments: Any, **options: Any) -> aiohttp.connector.Connection:
        connection = await super().connect(*arguments, **options)
        if (transport := connection.transport) and (tcp_socket := transport.get_extra_info("socket")):
            set_path_timeouts(tcp_socket, timeouts := _PATH_TIMEOUTS.get())
            connection.add_callback(lambda: set_path_timeouts(tcp_socket, None))
            if timeouts is not None and (protocol := connection.protocol) is not None:

                def end_blocked_exchange() -> None:
                    if is_send_blocked(tcp_socket):
                        protocol.set_exception(TimeoutError("this machine does not send the request"))

                timer = asyncio.get_running_loop().call_later(timeouts.ack_timeout_s, end_blocked_exchange)
                connection.add_callback(timer.cancel)
        return connection


async def _send_request(
    pool: aiohttp.ClientSession,
    headers: dict[str, str],
    address: str,
    method: str,
    target: str,
    body: bytes | None,
) -> aiohttp.ClientResponse:
    if pool.closed:  # By `close`, while the request waited for its batch.
        raise ConnectionAbortedError("the client has closed its connections")
    timeout = aiohttp.ClientTimeout(sock_connect=MAX_HANDSHAKE_TIMEOUT_S)
    url = f"https://{address}{target}"
    return await pool.request(method, url, data=body, headers=headers, allow_redirects=False, timeout=timeout)


@dataclass
class _CallQueue:
    semaphore: asyncio.Semaphore = field(default_factory=lambda: asyncio.Semaphore(MAX_CONCURRENT_CALLS))
    answered_at_s: float = -math.inf


@dataclass
class _LoopState:
    """Connections and semaphores belong to one event loop."""

    pool: aiohttp.ClientSession | None = None
    batches: UrgentBatches = field(default_factory=UrgentBatches)
    call_queues: dict[str | None, _CallQueue] = field(default_factory=lambda: defaultdict(_CallQueue))


class AsyncTransport:
    def __init__(self, config: ClientConfig) -> None:
        self._config = config
        self._context = create_tls_context(config)
        self.headers = create_headers(config)
        self._states: dict[asyncio.AbstractEventLoop, _LoopState] = defaultdict(_LoopState)

    async def send_request(
        self,
        address: str,
        method: str,
        target: str,
        body: bytes | None,
        deadline_s: float,
        path_timeouts: PathTimeouts | None = None,
    ) -> Response:
        state = self._states[asyncio.get_running_loop()]
        if (pool := state.pool) is None:
            # With a limit on connections, an urgent request could wait behind long polls.
            connector = _Connector(ssl=self._context, limit=0, socket_factory=_create_socket)
            pool = state.pool = aiohttp.ClientSession(connector=connector)
            await self._discard_closed_loops()
        _PATH_TIMEOUTS.set(path_timeouts)
        send = functools.partial(_send_request, pool, self.headers, address, method)
        try:
            async with asyncio.timeout(get_timeout(deadline_s)):
                if body and (answer := await state.batches.send_request(address, target, body, send)):
                    return answer
                async with await send(target, body) as response:
                    location, queue_id = map(response.headers.get, ("Location", QUEUE_ID_HEADER))
                    return Response(response.status, location, await response.read(), queue_id)
        except aiohttp.ClientConnectorCertificateError as error:
            reload_authorities(self._context, self._config, error)
            raise error.certificate_error from None
        except aiohttp.ClientConnectorError as error:
            raise error.os_error from None
        except aiohttp.ClientError as error:
            if isinstance(error, OSError):
                raise
            raise HTTPException(repr(error)) from None

    @contextlib.asynccontextmanager
    async def admit_call(self, pilot: str | None) -> AsyncIterator[float]:
        """The time in the queue counts against a call's timeout only while the server answers no call."""
        queue, called_at_s = self._states[asyncio.get_running_loop()].call_queues[pilot], read_clock_s()
        async with queue.semaphore:
            yield max(called_at_s, queue.answered_at_s)
            queue.answered_at_s = read_clock_s()

    async def sleep(self, duration_s: float) -> None:
        await asyncio.sleep(duration_s)

    def start_task(self, coroutine: Coroutine[None, None, ResultT]) -> Task[ResultT]:
        task = asyncio.create_task(coroutine)
        task.add_done_callback(lambda _: task.cancelled() or task.exception())  # Its caller may have left.
        return task

    def get_scope(self) -> asyncio.AbstractEventLoop:
        return asyncio.get_running_loop()

    async def wait_for_first(self, tasks: Sequence[Any], timeout_s: float | None = None) -> None:
        await asyncio.wait(tasks, timeout=timeout_s, return_when=asyncio.FIRST_COMPLETED)

    async def run_in_event_loop(self, coroutine: Coroutine[None, None, ResultT]) -> ResultT:
        return await coroutine

    async def close(self) -> None:
        state = self._states[asyncio.get_running_loop()]
        pool, state.pool = state.pool, None
        if pool is not None:
            await pool.close()
        await self._discard_closed_loops()

    async def _discard_closed_loops(self) -> None:
        for loop in list(self._states):
            if loop.is_closed() and (state := self._states.pop(loop, None)) and state.pool is not None:
                await state.pool.close()
