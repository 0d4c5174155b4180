"""HTTPS keep-alive connections on an asyncio event loop."""

import asyncio
from collections.abc import Coroutine, Sequence
from http.client import HTTPException
from typing import Any

import aiohttp

from nodelease.client.config import ClientConfig
from nodelease.client.transport import (
    MAX_HANDSHAKE_TIMEOUT_S,
    Response,
    ResultT,
    Task,
    create_headers,
    create_tls_context,
    get_timeout,
)
from nodelease.protocol.identifiers import QUEUE_ID_HEADER


class AsyncTransport:
    def __init__(self, config: ClientConfig) -> None:
        self._context = create_tls_context(config)
        self._headers = create_headers(config)
        self._pool: aiohttp.ClientSession | None = None

    async def send_request(
        self, address: str, method: str, target: str, body: bytes | None, deadline_s: float
    ) -> Response:
        if self._pool is None:
            # With a limit on connections, an urgent request could wait behind long polls.
            connector = aiohttp.TCPConnector(ssl=self._context, limit=0)
            self._pool = aiohttp.ClientSession(connector=connector, headers=self._headers)
        try:
            async with (
                asyncio.timeout(get_timeout(deadline_s)),
                self._pool.request(
                    method,
                    f"https://{address}{target}",
                    data=body,
                    allow_redirects=False,
                    timeout=aiohttp.ClientTimeout(sock_connect=MAX_HANDSHAKE_TIMEOUT_S),
                ) as response,
            ):
                location, queue_id = map(response.headers.get, ("Location", QUEUE_ID_HEADER))
                return Response(response.status, location, await response.read(), queue_id)
        except aiohttp.ClientConnectorCertificateError as error:
            raise error.certificate_error from None
        except aiohttp.ClientConnectorError as error:
            raise error.os_error from None
        except aiohttp.ClientError as error:
            if isinstance(error, OSError):
                raise
            raise HTTPException(repr(error)) from None

    async def sleep(self, duration_s: float) -> None:
        await asyncio.sleep(duration_s)

    def start_task(self, coroutine: Coroutine[None, None, ResultT]) -> Task[ResultT]:
        return asyncio.create_task(coroutine)

    async def wait_for_first(self, tasks: Sequence[Any], timeout_s: float | None = None) -> None:
        await asyncio.wait(tasks, timeout=timeout_s, return_when=asyncio.FIRST_COMPLETED)

    async def run_in_event_loop(self, coroutine: Coroutine[None, None, ResultT]) -> ResultT:
        return await coroutine

    async def close(self) -> None:
        pool, self._pool = self._pool, None
        if pool is not None:
            await pool.close()
