"""The HTTPS server of schedulers and pilots: TLS, bearer tokens, JSON bodies and error responses."""

import functools
import logging
import ssl
from collections.abc import Iterable

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler, Middleware
from msgspec.structs import replace

from nodelease.api.authentication import Authenticator
from nodelease.api.call_order import CallOrder
from nodelease.api.call_pacing import CallPacer
from nodelease.api.endpoints import (
    AUTHENTICATOR,
    CALL_ORDER,
    MAX_BODY_BYTES,
    PRINCIPAL,
    PUBLIC_ROUTE_PREFIX,
    Endpoint,
    confirm_token,
    create_response,
    get_principal,
    get_secret,
)
from nodelease.api.idle_connections import IDLE_TIMEOUT_S, IdleConnections
from nodelease.api.openapi import build_document
from nodelease.protocol.batches import BATCH_PATH, URGENT_PATH
from nodelease.protocol.errors import (
    InvalidInputError,
    NodeleaseError,
    NotFoundError,
    TooLargeError,
    UnauthenticatedError,
)
from nodelease.protocol.resources import ErrorBody
from nodelease.protocol.tokens import Token, TokenSpec
from nodelease.transport.endpoints import reserve_port
from nodelease.transport.tls import Identity, create_context

URGENT_PATHS = ("/v1/clock", URGENT_PATH, BATCH_PATH)  # Their calls wait behind no other call of their user.

_CALL_PACER = web.AppKey("call_pacer", CallPacer)
_logger = logging.getLogger(__name__)


async def start_api(
    routes: Iterable[web.AbstractRouteDef],
    address: str,
    tls_directory: str,
    identity: Identity,
    authenticator: Authenticator,
) -> web.AppRunner:
    """Serve a pilot's `routes` and the token routes.

    With port 0, `runner.addresses[0][1]` is the bound port.
    A handler runs to its end even if the client disconnects.
    """
    context = create_api_context(tls_directory, identity)
    runner = await create_runner(routes, authenticator, "/v1/pilots/{name}/tasks/openapi.json")
    try:
        with reserve_port(address) as (host, port):
            await web.TCPSite(runner, host, port, ssl_context=context, backlog=4096).start()
    except OSError as error:
        await runner.cleanup()
        raise InvalidInputError(f"cannot listen on {address=}: {error}") from None
    return runner


def create_api_context(tls_directory: str, identity: Identity) -> ssl.SSLContext:
    context = create_context(tls_directory, identity, is_server=True)
    context.verify_mode = ssl.CERT_NONE  # Clients present a token instead of a certificate.
    return context


async def create_runner(
    routes: Iterable[web.AbstractRouteDef],
    authenticator: Authenticator,
    document_path: str = "/v1/openapi.json",
    middlewares: Iterable[Middleware] = (),
) -> web.AppRunner:
    """Return a runner without a listener. `runner.server` creates the protocol of a connection."""
    idle_connections = IdleConnections()
    application = web.Application(
        middlewares=[_report_errors, _authenticate, idle_connections.track_call, *middlewares],
        client_max_size=MAX_BODY_BYTES,
    )
    application.cleanup_ctx.append(idle_connections.run_with_application)
    application[CALL_ORDER] = CallOrder()
    application[AUTHENTICATOR] = authenticator
    application[_CALL_PACER] = CallPacer()
    routes = [
        *routes,
        Endpoint("POST", "/v1/tokens", "admin", _create_token),
        Endpoint("GET", "/v1/tokens", "admin", _list_tokens),
        Endpoint("POST", "/v1/tokens/{id}/revoke", "admin", _revoke_token),
    ]

    @functools.cache
    def encode_document() -> bytes:
        return msgspec.json.encode(build_document([route for route in routes if isinstance(route, Endpoint)]))

    async def get_document(_: web.Request) -> web.Response:
        return web.Response(body=encode_document(), content_type="application/json")

    application.router.add_get(document_path, get_document, name=f"{PUBLIC_ROUTE_PREFIX}-openapi")
    application.add_routes(routes)
    runner = web.AppRunner(
        application,
        access_log=None,
        shutdown_timeout=0.2,
        keepalive_timeout=IDLE_TIMEOUT_S,
        auto_decompress=False,
    )
    await runner.setup()
    idle_connections.server = runner.server
    return runner


@web.middleware
async def _report_errors(request: web.Request, handler: Handler) -> web.StreamResponse:
    try:
        return await handler(request)
    except NodeleaseError as error:
        return create_response(create_error_body(error), error.http_status)
    except web.HTTPRequestEntityTooLarge:
        message = "the chunked request body exceeds the size limit of this endpoint; split it"
        return create_response(ErrorBody(TooLargeError.code, message), TooLargeError.http_status)
    except web.HTTPClientError as error:
        code = NotFoundError.code if error.status == NotFoundError.http_status else InvalidInputError.code
        message = f"{request.method} {request.path}: {error.reason}"
        response = create_response(ErrorBody(code, message), error.status)
        if "Allow" in error.headers:
            response.headers["Allow"] = error.headers["Allow"]
        return response
    except web.HTTPException:
        raise
    except Exception as error:
        _logger.exception("unhandled exception in %s %s", request.method, request.path)
        message = f"{request.method} {request.path} raised {type(error).__name__}; see the server's log"
        return create_response(ErrorBody(NodeleaseError.code, message), NodeleaseError.http_status)


def create_error_body(error: NodeleaseError) -> ErrorBody:
    # A parameter from the URL may hold bytes that are not UTF-8.
    parameters = {
        name: value.encode(errors="backslashreplace").decode() if isinstance(value, str) else value
        for name, value in error.parameters.items()
    }
    return ErrorBody(error.code, str(error), error.template if parameters else None, parameters)


@web.middleware
async def _authenticate(request: web.Request, handler: Handler) -> web.StreamResponse:
    """All calls without a valid token count as those of one caller."""
    pacer = request.app[_CALL_PACER]
    if (request.match_info.route.name or "").startswith(PUBLIC_ROUTE_PREFIX):
        await pacer.wait_for_turn(None)
        return await handler(request)
    try:
        secret = get_secret(request)
        principal = await request.app[AUTHENTICATOR].authenticate(secret)
    except UnauthenticatedError:
        await pacer.wait_for_turn(None)
        raise
    request[PRINCIPAL] = replace(principal, source_address=request.remote or "")
    await wait_for_turn(request)
    if (encoding := request.headers.get("Content-Encoding", "")).lower() not in ("", "identity"):
        raise InvalidInputError(f"Content-Encoding={encoding!r} is not supported; send the body uncompressed")
    response = await handler(request)
    # A read can outlast a revocation. A change that has taken effect is never answered with a refusal.
    if request.method == "GET" or request.path.endswith("/tasks/summary"):
        await confirm_token(request)
    return response


async def wait_for_turn(request: web.Request) -> None:
    """Pace an authenticated call, or a part of it."""
    await request.app[_CALL_PACER].wait_for_turn((request[PRINCIPAL].user, request.path in URGENT_PATHS))


async def _create_token(request: web.Request, body: TokenSpec) -> Token:
    return await request.app[AUTHENTICATOR].create_token(body, get_principal(request).actor)


async def _list_tokens(request: web.Request) -> list[Token]:
    return await request.app[AUTHENTICATOR].list_tokens()


async def _revoke_token(request: web.Request, id: str) -> Token:
    return await request.app[AUTHENTICATOR].revoke_token(id, get_principal(request).actor)
