"""The dashboard's files, and the gateway through which its page calls the API. Every replica serves both."""

import asyncio
from collections import defaultdict
from importlib import resources
from pathlib import Path

import aiohttp
import msgspec
from aiohttp import hdrs, web
from yarl import URL

from nodelease.api.authentication import Authenticator
from nodelease.api.endpoints import (
    PUBLIC_ROUTE_PREFIX,
    Index,
    convert_parameter,
    create_response,
    receive_body,
)
from nodelease.config import SiteConfig
from nodelease.protocol.errors import ERROR_TYPES, ForbiddenError, NodeleaseError, UnavailableError
from nodelease.protocol.resources import ErrorBody
from nodelease.scheduler.api.backend import Backend
from nodelease.scheduler.api.forwarding import SourceSigner
from nodelease.scheduler.api.leader_relay import create_forwarding_session
from nodelease.scheduler.api.output_tail import read_tail

GATEWAY_PREFIX = "/dashboard"
END_OFFSET_HEADER = "Nodelease-End-Offset"  # Of the answer to `logs?tail_after=OFFSET`.
FORWARD_TIMEOUT_S = 4.0
MAX_USER_CONNECTION_COUNT = 100  # So that one user leaves connections of the pool to the others.
MAX_REDIRECT_COUNT = 3  # To a newer leader, and on to a pilot.
MAX_INLINE_COMPRESSION_BYTES = 2**14  # A larger body is compressed in a thread.
CONTENT_TYPES = {".html": "text/html", ".css": "text/css", ".js": "text/javascript", ".svg": "image/svg+xml"}
# A page whose replica has died continues through another. Any origin is safe, because there are no cookies.
CORS_HEADERS = {
    "Access-Control-Allow-Origin": "*",
    "Access-Control-Allow-Headers": "Authorization, Content-Type",
    "Access-Control-Expose-Headers": f"Date, {END_OFFSET_HEADER}",
    "Access-Control-Max-Age": "600",
}


class DashboardRoutes:
    def __init__(
        self, config: SiteConfig, backend: Backend, authenticator: Authenticator, signer: SourceSigner
    ) -> None:
        self._backend, self._authenticator, self._signer = backend, authenticator, signer
        self.apply_config(config)
        # They are read now, so that an upgrade of the package cannot mix two releases in one page.
        directory = resources.files(__package__).joinpath("static")
        files = (file for file in directory.iterdir() if Path(file.name).suffix in CONTENT_TYPES)
        self._files = {file.name: file.read_text(encoding="utf-8") for file in files}
        self._session = create_forwarding_session(config, FORWARD_TIMEOUT_S)
        self._user_slots: dict[str, asyncio.Semaphore] = defaultdict(
            lambda: asyncio.Semaphore(MAX_USER_CONNECTION_COUNT)
        )

    def apply_config(self, config: SiteConfig) -> None:
        self._origins = [f"https://{replica.http_address}" for replica in config.scheduler]

    async def close(self) -> None:
        await self._session.close()

    def list_routes(self) -> list[web.AbstractRouteDef]:
        table = [
            *(("GET", f"/{name}", self._get_file) for name in ("", *self._files)),
            ("GET", GATEWAY_PREFIX + "/v1/{tail:.*}", self._serve_gateway),
            ("POST", GATEWAY_PREFIX + "/v1/urgent/{id}/{action:extend|release}", self._serve_gateway),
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
                response = await self._answer_request(request)
        except NodeleaseError as error:
            response = create_response(ErrorBody(error.code, str(error)), error.http_status)
        response.headers.update({**CORS_HEADERS, "Cache-Control": "no-store"})
        return response

    async def _answer_request(self, request: web.Request) -> web.Response:
        target = URL(request.raw_path.removeprefix(GATEWAY_PREFIX), encoded=True)
        headers, body = self._signer.create_headers(request), None
        if request.method == "POST":
            if (origin := request.headers.get(hdrs.ORIGIN)) not in (
                None,
                f"https://{request.host}",
                *self._origins,
            ):
                raise ForbiddenError(f"a page of {origin=} cannot change a request")
            body = await receive_body(request)
        if target.name == "logs" and "tail_after" in target.query:
            offset = convert_parameter("tail_after", target.query["tail_after"], Index)
            return await self._read_tail(target.without_query_params("tail_after"), headers, offset)
        status, content_type, content = await self._forward_request(target, headers, body)
        return _create_compressed_response(content, content_type, status)

    async def _read_tail(self, target: URL, headers: dict[str, str], offset: int) -> web.Response:
        async def read_chunk(offset: int) -> bytes:
            status, _, content = await self._forward_request(
                target.update_query(offset=offset), headers, None
            )
            if status != web.HTTPOk.status_code:
                error = msgspec.json.decode(content, type=ErrorBody)
                raise ERROR_TYPES.get(error.error, NodeleaseError)(
                    error.template or error.message, **error.parameters
                )
            return content

        data, end_offset = await read_tail(read_chunk, offset)
        response = _create_compressed_response(data, "application/octet-stream")
        response.headers[END_OFFSET_HEADER] = str(end_offset)
        return response

    async def _forward_request(
        self, target: URL, headers: dict[str, str], body: bytes | None
    ) -> tuple[int, str, bytes]:
        """Follow the redirects to the leader and to a pilot, along which a browser would drop its token.

        Return the status, the content type and the content. With `body`, the request is a POST.
        """
        if (address := await self._backend.find_leader("", 0.0)) is None:
            raise UnavailableError("this replica knows no leader; the store may have no quorum")
        origin, method = f"https://{address}", "GET" if body is None else "POST"
        url = URL(f"{origin}{target}", encoded=True)
        for _ in range(1 + MAX_REDIRECT_COUNT):
            try:
                async with self._session.request(
                    method, url, data=body, headers=headers, allow_redirects=False
                ) as answer:
                    content = await answer.read()
            except (aiohttp.ClientError, TimeoutError) as error:
                server = "leader" if str(url).startswith(origin) else "pilot's process"
                if isinstance(error, TimeoutError) and server != "leader" and url.path.endswith("/logs"):
                    server = "task's node, or the pilot's process"  # The pilot waits longer for the node.
                raise UnavailableError(f"the {server} at {url.authority} does not answer") from None
            if answer.status != web.HTTPTemporaryRedirect.status_code:
                return answer.status, answer.content_type, content
            url = url.join(URL(answer.headers[hdrs.LOCATION], encoded=True))
        raise UnavailableError("the replicas do not agree on a leader yet")


def _create_compressed_response(content: bytes, content_type: str, status: int = 200) -> web.Response:
    response = web.Response(
        body=content,
        status=status,
        content_type=content_type,
        zlib_executor_size=MAX_INLINE_COMPRESSION_BYTES,
    )
    response.enable_compression()
    return response


async def _allow_cross_origin(_: web.Request) -> web.Response:
    return web.Response(status=web.HTTPNoContent.status_code, headers=CORS_HEADERS)
