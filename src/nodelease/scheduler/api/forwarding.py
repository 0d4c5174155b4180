"""How a replica that forwards a call tells the leader the client's address, which no client can forge."""

import asyncio
import hmac
import os

from aiohttp import hdrs, web
from aiohttp.typedefs import Handler
from msgspec.structs import replace

from nodelease.api.authentication import TokenStore
from nodelease.api.endpoints import PRINCIPAL
from nodelease.protocol.errors import UnavailableError

SOURCE_HEADER = "Nodelease-Source"  # "ADDRESS SIGNATURE"
SECRET_KEY = "secrets/forwarding"  # In the store.
RETRY_INTERVAL_S = 1.0


class SourceSigner:
    """Until it has the replicas' shared secret, the address of the connection counts."""

    def __init__(self, store: TokenStore) -> None:
        self._store = store
        self._secret = b""

    async def load_secret(self) -> None:
        while not self._secret:
            try:
                self._secret = await self._store.put_if_absent(SECRET_KEY, os.urandom(32), {})
            except UnavailableError:
                await asyncio.sleep(RETRY_INTERVAL_S)

    def create_headers(self, request: web.Request) -> dict[str, str]:
        """Return the headers with which to forward `request`."""
        names = (hdrs.AUTHORIZATION, hdrs.CONTENT_TYPE)
        headers = {str(name): request.headers[name] for name in names if name in request.headers}
        if address := self._find_signed_address(request) or request.remote:
            headers[SOURCE_HEADER] = f"{address} {self._compute_signature(address)}"
        return headers

    @web.middleware
    async def restore_source(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        if (address := self._find_signed_address(request)) and PRINCIPAL in request:
            request[PRINCIPAL] = replace(request[PRINCIPAL], source_address=address)
        return await handler(request)

    def _find_signed_address(self, request: web.Request) -> str | None:
        if not self._secret or not (header := request.headers.get(SOURCE_HEADER, "")).isascii() or not header:
            return None
        address, _, signature = header.partition(" ")
        return address if hmac.compare_digest(signature, self._compute_signature(address)) else None

    def _compute_signature(self, address: str) -> str:
        return hmac.digest(self._secret, address.encode(), "sha256").hex()
