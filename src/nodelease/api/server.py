"""The HTTPS server of schedulers and pilots: TLS, bearer tokens, JSON bodies and error responses."""

import codecs
import logging
import math
import ssl
from collections.abc import Iterable
from typing import Any, TypeVar

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from nodelease.api.authentication import Authenticator, require_role
from nodelease.protocol.errors import (
    InvalidInputError,
    NodeleaseError,
    NotFoundError,
    RefusedError,
    UnauthenticatedError,
)
from nodelease.protocol.identifiers import split_address
from nodelease.protocol.resources import ErrorBody, Principal
from nodelease.protocol.tokens import TokenSpec
from nodelease.protocol.validation import describe_validation_error
from nodelease.transport.tls import Identity, create_context

MAX_BODY_BYTES = 256 * 2**20
PUBLIC_ROUTE_PREFIX = "public"  # A route whose name starts with it needs no token.

ValueT = TypeVar("ValueT")
DefaultT = TypeVar("DefaultT")

_PRINCIPAL = web.RequestKey("principal", Principal)
_AUTHENTICATOR = web.AppKey("authenticator", Authenticator)
_logger = logging.getLogger(__name__)


async def start_api(
    routes: Iterable[web.AbstractRouteDef],
    address: str,
    tls_directory: str,
    identity: Identity,
    authenticator: Authenticator,
) -> web.AppRunner:
    """Serve `routes` and the token routes. With port 0, `runner.addresses[0][1]` is the bound port.

    A handler runs to its end even if the client disconnects.
    """
    host, port = split_address(address)
    context = create_api_context(tls_directory, identity)
    runner = await create_runner(routes, authenticator)
    try:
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
    routes: Iterable[web.AbstractRouteDef], authenticator: Authenticator
) -> web.AppRunner:
    """Return a runner without a listener. `runner.server` creates the protocol of a connection."""
    application = web.Application(middlewares=[_report_errors, _authenticate], client_max_size=MAX_BODY_BYTES)
    application[_AUTHENTICATOR] = authenticator
    application.add_routes(routes)
    application.add_routes(
        [
            web.post("/v1/tokens", _create_token),
            web.get("/v1/tokens", _list_tokens),
            web.post("/v1/tokens/{id}/revoke", _revoke_token),
        ]
    )
    runner = web.AppRunner(application, access_log=None, shutdown_timeout=0.2)
    await runner.setup()
    return runner


def get_principal(request: web.Request) -> Principal:
    return request[_PRINCIPAL]


async def read_body(request: web.Request, body_type: type[ValueT]) -> ValueT:
    """Decode the JSON body. An empty body is an empty object."""
    try:
        body = (await request.read()).removeprefix(codecs.BOM_UTF8) or b"{}"
        try:
            return msgspec.json.decode(body, type=body_type)
        except msgspec.ValidationError as error:
            raise InvalidInputError(describe_validation_error(error, msgspec.json.decode(body))) from None
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise InvalidInputError(f"request body: {error}") from None
    except web.HTTPRequestEntityTooLarge:
        raise RefusedError(f"the request body exceeds {MAX_BODY_BYTES} bytes; split the request") from None


def get_query(
    request: web.Request, name: str, value_type: type[ValueT] | Any, default: DefaultT
) -> ValueT | DefaultT:
    """Return a query parameter as `value_type`, which may be a Literal. Numbers are finite and >= 0."""
    text = request.query.get(name)
    if not text:
        return default
    try:
        value: ValueT = msgspec.convert(text, value_type, strict=False)
    except msgspec.ValidationError as error:
        raise InvalidInputError(f"query parameter {name}={text!r}: {error}") from None
    if isinstance(value, int | float) and not 0 <= value < math.inf:
        raise InvalidInputError(f"query parameter {name}={text!r} is negative or not finite")
    return value


def create_response(value: object, status: int = 200) -> web.Response:
    """Return `bytes` as they are, and any other value as JSON."""
    if isinstance(value, bytes):
        return web.Response(body=value, status=status, content_type="application/octet-stream")
    return web.Response(body=msgspec.json.encode(value), status=status, content_type="application/json")


@web.middleware
async def _report_errors(request: web.Request, handler: Handler) -> web.StreamResponse:
    try:
        return await handler(request)
    except NodeleaseError as error:
        return create_response(ErrorBody(error.code, str(error)), error.http_status)
    except web.HTTPClientError as error:
        code = NotFoundError.code if error.status == NotFoundError.http_status else InvalidInputError.code
        message = f"{request.method} {request.path}: {error.reason}"
        return create_response(ErrorBody(code, message), error.status)
    except (web.HTTPException, ConnectionResetError):
        raise
    except Exception as error:
        _logger.exception("unhandled exception in %s %s", request.method, request.path)
        message = f"{request.method} {request.path} raised {type(error).__name__}; see the server's log"
        return create_response(ErrorBody(NodeleaseError.code, message), NodeleaseError.http_status)


@web.middleware
async def _authenticate(request: web.Request, handler: Handler) -> web.StreamResponse:
    if (request.match_info.route.name or "").startswith(PUBLIC_ROUTE_PREFIX):
        return await handler(request)
    scheme, _, secret = request.headers.get("Authorization", "").partition(" ")
    if scheme.lower() != "bearer" or not secret.strip():
        raise UnauthenticatedError("the request has no header 'Authorization: Bearer TOKEN'")
    request[_PRINCIPAL] = await request.app[_AUTHENTICATOR].authenticate(secret.strip())
    return await handler(request)


async def _create_token(request: web.Request) -> web.Response:
    require_role(get_principal(request), "admin")
    spec = await read_body(request, TokenSpec)
    return create_response(await request.app[_AUTHENTICATOR].create_token(spec))


async def _list_tokens(request: web.Request) -> web.Response:
    require_role(get_principal(request), "admin")
    return create_response(await request.app[_AUTHENTICATOR].list_tokens())


async def _revoke_token(request: web.Request) -> web.Response:
    require_role(get_principal(request), "admin")
    return create_response(await request.app[_AUTHENTICATOR].revoke_token(request.match_info["id"]))
