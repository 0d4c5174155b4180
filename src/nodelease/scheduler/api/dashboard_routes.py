"""The dashboard's files, and the gateway through which its page reads the API. Every replica serves both."""

import asyncio
from collections import defaultdict
from importlib import resources
from pathlib import Path

import aiohttp
from aiohttp import hdrs, web
from yarl import URL

from nodelease.api.authentication import Authenticator
from nodelease.api.endpoints import create_response
from nodelease.api.server import PUBLIC_ROUTE_PREFIX
from nodelease.config import SiteConfig
from nodelease.protocol.errors import NodeleaseError, UnavailableError
from nodelease.protocol.resources import ErrorBody
from nodelease.scheduler.api.backend import Backend
from nodelease.scheduler.api.leader_relay import create_forwarding_session

GATEWAY_PREFIX = "/dashboard"
FORWARD_TIMEOUT_S = 4.0
MAX_USER_CONNECTION_COUNT = 100  # So that one user leaves connections of the pool to the others.
MAX_REDIRECT_COUNT = 3  # To a newer leader, and on to a pilot.
MAX_INLINE_COMPRESSION_BYTES = 2**14  # A larger body is compressed in a thread.
CONTENT_TYPES = {".html": "text/html", ".css": "text/css", ".js": "text/javascript", ".svg": "image/svg+xml"}
# A page whose replica has died continues through another. Any origin is safe, because there are no cookies.
CORS_HEADERS = {
    "Access-Control-Allow-Origin": "*",
    "Access-Control-Allow-Headers": "Authorization",
    "Access-Control-Expose-Headers": "Date",
    "Access-Control-Max-Age": "600",
}


class DashboardRoutes:
    def __init__(self, config: SiteConfig, backend: Backend, authenticator: Authenticator) -> None:
        self._backend, self._authenticator = backend, authenticator
        self._origins = [f"https://{replica.http_address}" for replica in config.scheduler]
        # They are read now, so that an upgrade of the package cannot mix two releases in one page.
        directory = resources.files(__package__).joinpath("static")
        files = (file for file in directory.iterdir() if Path(file.name).suffix in CONTENT_TYPES)
        self._files = {file.name: file.read_text(encoding="utf-8") for file in files}
        self._session = create_forwarding_session(config, FORWARD_TIMEOUT_S)
        self._user_slots: dict[str, asyncio.Semaphore] = defaultdict(
            lambda: asyncio.Semaphore(MAX_USER_CONNECTION_COUNT)
        )

    async def close(self) -> None:
        await self._session.close()

    def list_routes(self) -> list[web.AbstractRouteDef]:
        table = [
            *(("GET", f"/{name}", self._get_file) for name in ("", *self._files)),
            ("GET", GATEWAY_PREFIX + "/v1/{tail:.*}", self._serve_gateway),
            ("OPTIONS", GATEWAY_PREFIX + "/v1/{tail:.*}", _allow_cross_origin),
        ]
        return [web.route(*row, name=f"{PUBLIC_ROUTE_PREFIX}{index}") for index, row in enumerate(table)]

    async def _get_file(self, request: web.Request) -> web.Response:
        name = request.path.removeprefix("/") or "index.html"
        origins = " ".join(self._origins)
        policy = f"default-src 'self'; connect-src 'self' {origins}; frame-ancestors 'none'"
        return web.Response(
            text=self._files[name],
            content_type=CONTENT_TYPES[Path(name).suffix],
            headers={"Content-Security-Policy": policy, "Cache-Control": "no-cache"},
        )

    async def _serve_gateway(self, request: web.Request) -> web.Response:
        """It authenticates by itself, so that a page of another origin can read that error too."""
        authorization = request.headers.get(hdrs.AUTHORIZATION, "")
        try:
            principal = await self._authenticator.authenticate(authorization.partition(" ")[2].strip())
            async with self._user_slots[principal.user]:
                if request.transport is None:
                    raise UnavailableError("the client disconnected while its call was waiting")
                target = request.raw_path.removeprefix(GATEWAY_PREFIX)
                response = await self._forward_request(target, authorization)
        except NodeleaseError as error:
            response = create_response(ErrorBody(error.code, str(error)), error.http_status)
        response.headers.update({**CORS_HEADERS, "Cache-Control": "no-store"})
        return response

    async def _forward_request(self, target: str, authorization: str) -> web.Response:
        """Follow the redirects to the leader and to a pilot, along which a browser would drop its token."""
        if (address := await self._backend.find_leader("", 0.0)) is None:
            raise UnavailableError("this replica knows no leader; the store may have no quorum")
        origin = f"https://{address}"
        url, headers = URL(origin + target, encoded=True), {"Authorization": authorization}
        for _ in range(1 + MAX_REDIRECT_COUNT):
            try:
                async with self._session.get(url, headers=headers, allow_redirects=False) as answer:
                    body = await answer.read()
            except (aiohttp.ClientError, TimeoutError):
                server = "leader" if str(url).startswith(origin) else "pilot's process"
                raise UnavailableError(f"the {server} at {url.authority} does not answer") from None
            if answer.status != web.HTTPTemporaryRedirect.status_code:
                response = web.Response(
                    body=body,
                    status=answer.status,
                    content_type=answer.content_type,
                    zlib_executor_size=MAX_INLINE_COMPRESSION_BYTES,
                )
                response.enable_compression()
                return response
            url = url.join(URL(answer.headers[hdrs.LOCATION], encoded=True))
        raise UnavailableError("the replicas do not agree on a leader yet")


async def _allow_cross_origin(_: web.Request) -> web.Response:
    return web.Response(status=web.HTTPNoContent.status_code, headers=CORS_HEADERS)
