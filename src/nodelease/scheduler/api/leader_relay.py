"""A follower forwards a call to a leader that its client cannot reach, instead of redirecting the client.

No failover replaces a leader that only some clients cannot reach. The client names it in `relay_to`.
"""

import asyncio

import aiohttp
from aiohttp import hdrs, web
from aiohttp.typedefs import Handler
from yarl import URL

from nodelease.api.endpoints import receive_body
from nodelease.config import SiteConfig
from nodelease.protocol.errors import UnavailableError
from nodelease.scheduler.api.backend import Backend
from nodelease.scheduler.api.forwarding import SourceSigner
from nodelease.transport.tls import create_https_context

RELAY_TIMEOUT_S = 60.0
MAX_CONNECTION_COUNT = 2000  # Far above the usual long polls, behind which an urgent request would wait.
_RESPONSE_HEADERS = (hdrs.CONTENT_TYPE, hdrs.LOCATION)


def create_forwarding_session(config: SiteConfig, timeout_s: float) -> aiohttp.ClientSession:
    context = create_https_context(config.tls_directory)
    return aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(ssl=context, limit=MAX_CONNECTION_COUNT),
        timeout=aiohttp.ClientTimeout(timeout_s),
    )


class LeaderRelay:
    def __init__(self, config: SiteConfig, name: str, backend: Backend, signer: SourceSigner) -> None:
        self._name, self._backend, self._signer = name, backend, signer
        self._session = create_forwarding_session(config, RELAY_TIMEOUT_S)
        self.apply_config(config)

    def apply_config(self, config: SiteConfig) -> None:
        self._other_addresses = {other.http_address for other in config.scheduler if other.name != self._name}

    async def close(self) -> None:
        await self._session.close()

    @web.middleware
    async def relay_call(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        try:
            return await handler(request)
        except web.HTTPTemporaryRedirect:
            if not await self.start_relay(request):
                raise
        body = await receive_body(request) if request.body_exists else b""
        return await self.forward_call(request, request.raw_path, body)

    async def start_relay(self, request: web.Request) -> bool:
        """Return whether `relay_to` is the configured address of the present leader. No other is dialled."""
        address = request.query.get("relay_to", "")
        return address in self._other_addresses and await self._backend.start_relay(address)

    async def forward_call(self, request: web.Request, target: str, body: bytes) -> web.Response:
        """Call `start_relay` first. `target` is the encoded path and query."""
        address = request.query["relay_to"]
        async with asyncio.TaskGroup() as group:
            exchange = group.create_task(self._forward_request(request, address, target, body))
            change = group.create_task(self._backend.find_leader(address, RELAY_TIMEOUT_S))
            await asyncio.wait([exchange, change], return_when=asyncio.FIRST_COMPLETED)
            change.cancel()
            exchange.cancel()
        if exchange.cancelled() or (response := exchange.result()) is None:
            raise UnavailableError(f"the leader at {address} does not answer {self._name} either")
        return response

    async def _forward_request(
        self, request: web.Request, address: str, target: str, body: bytes
    ) -> web.Response | None:
        url = URL(f"https://{address}{target}", encoded=True).without_query_params("relay_to")
        headers = self._signer.create_headers(request)
        try:
            async with self._session.request(
                request.method, url, data=body or None, headers=headers, allow_redirects=False
            ) as answer:
                headers = {name: answer.headers[name] for name in _RESPONSE_HEADERS if name in answer.headers}
                location = URL(headers.get(hdrs.LOCATION, ""), encoded=True)
                if location.is_absolute() and location.origin() == url.origin():  # It adds the term.
                    own_location = request.url.with_query(location.query).update_query(relay_to=address)
                    headers[hdrs.LOCATION] = str(own_location)
                return web.Response(body=await answer.read(), status=answer.status, headers=headers)
        except (aiohttp.ClientError, TimeoutError):
            return None
