"""An endpoint of the HTTP API. Its function's signature declares its parameters, body and response."""

import asyncio
import codecs
import inspect
import re
from collections.abc import Awaitable, Callable
from typing import Annotated, Any, TypeVar, get_type_hints
from urllib.parse import quote

import msgspec
from aiohttp import web
from msgspec import Meta

from nodelease.api.authentication import Authenticator, require_role
from nodelease.api.call_order import CallOrder
from nodelease.protocol.errors import InvalidInputError, TooLargeError, UnauthenticatedError, UnavailableError
from nodelease.protocol.json_keys import require_unique_fields, require_unique_keys
from nodelease.protocol.resources import Duration, Principal, Role, Spec
from nodelease.protocol.validation import create_validation_error

PUBLIC_ROUTE_PREFIX = "public"  # A route whose name starts with it needs no token.
MAX_BODY_BYTES = 8 * 2**20
MAX_BODY_COMMA_COUNT = 20_000_000  # A decoded value takes about 50 bytes, however short its text is.
BODY_TIMEOUT_S = 60.0  # And the time that a body needs at the next rate.
MIN_BODY_BYTES_PER_SECOND = 256 * 2**10
MAX_WAIT_S = 3600.0  # A longer `wait` is shortened to it.
MAX_QUOTED_BODY_BYTES = 2**20  # A larger body is not decoded again to quote its invalid value.
PRINCIPAL = web.RequestKey("principal", Principal)
# Any endpoint accepts them.
COMMON_QUERY_NAMES = frozenset(("wait", "call_id", "copy", "term", "relay_to", "queue_id"))
AUTHENTICATOR = web.AppKey("authenticator", Authenticator)
CALL_ORDER = web.AppKey("call_order", CallOrder)
MAX_AUDITED_PATH_LENGTH = 200

CallId = Annotated[str, Meta(max_length=64)]
Index = Annotated[int, Meta(ge=0, le=2**62)]
Wait = Annotated[Duration, Meta(description="Long-poll for at most this many seconds.")]
ValueT = TypeVar("ValueT")


class Endpoint(web.AbstractRouteDef):
    """The first parameter of `function` is its context, and `body` is the JSON body. Any other parameter
    comes from the path if the path names it, and otherwise from the query.

    `serve` answers a request whose token has `role`, or any without one. The default context is the request.
    """

    content_type = "application/json"  # Of a result that is not `bytes`.

    def __init__(
        self,
        method: str,
        path: str,
        role: Role | None,
        function: Callable[..., Awaitable[object]],
        serve: Callable[["Endpoint", web.Request], Awaitable[web.Response]] | None = None,
        max_body_bytes: int = MAX_BODY_BYTES,
    ) -> None:
        self.method, self.path, self.role, self.function = method, path, role, function
        self.name, self.max_body_bytes = f"{method} {path}", max_body_bytes
        self.description = inspect.getdoc(function) or ""
        self._serve = serve or Endpoint.call_function
        self.types = get_type_hints(function, include_extras=True)
        self.decoded_body_type: Any = self.types.get("body")  # A route may set a subclass of it.
        self.path_names = re.findall(r"\{(\w+)\}", path)
        parameters = list(inspect.signature(function).parameters.values())[1:]
        self.parameters = [parameter for parameter in parameters if parameter.name != "body"]

    def register(self, router: web.UrlDispatcher) -> list[web.AbstractRoute]:
        options: dict[str, Any] = (
            {} if self.role else {"name": PUBLIC_ROUTE_PREFIX + self.path.replace("/", "-")}
        )
        return web.route(self.method, self.path, self._handle_request, **options).register(router)

    async def _handle_request(self, request: web.Request) -> web.Response:
        if self.role is not None:
            require_role(get_principal(request), self.role)
        if (byte_count := request.content_length or 0) > self.max_body_bytes:
            raise TooLargeError(
                f"the request body has {byte_count} bytes, above the limit of {self.max_body_bytes}; split it"
            )
        if self.max_body_bytes != MAX_BODY_BYTES:
            request = request.clone(client_max_size=self.max_body_bytes)
        return await self._serve(self, request)

    async def call_function(self, request: web.Request, context: object = None) -> web.Response:
        arguments = await self.parse_arguments(request)
        async with request.app[CALL_ORDER].admit_copy(get_principal(request).user, *parse_copy(request)):
            await confirm_token(request)
            return create_response(await self.function(request if context is None else context, **arguments))

    async def parse_arguments(self, request: web.Request) -> dict[str, Any]:
        """Return the arguments of `function` that follow its context."""
        arguments = self.parse_query(request)
        if "body" in self.types:
            arguments["body"] = await read_body(request, self.decoded_body_type)
        elif request.body_exists:
            await read_body(request, Spec)  # Any field is unknown.
        return arguments

    def parse_query(self, request: web.Request) -> dict[str, Any]:
        """Return the arguments from the path and the query."""
        self._validate_query_names(request)
        arguments = {}
        for parameter in self.parameters:
            name = parameter.name
            if text := request.match_info.get(name) or request.query.get(name):
                arguments[name] = convert_parameter(name, text, self.types[name])
            elif parameter.default is inspect.Parameter.empty:
                raise InvalidInputError(f"the query parameter {name} is required")
        if "wait" in arguments:
            arguments["wait"] = min(arguments["wait"], MAX_WAIT_S)
        return arguments

    def _validate_query_names(self, request: web.Request) -> None:
        """An ignored parameter would widen the call, as from one task to all of them."""
        names = [parameter.name for parameter in self.parameters if parameter.name not in self.path_names]
        for name in request.query:
            # The SDK adds `relay_to` again after a redirect. It selects a route, and never changes the call.
            if name != "relay_to" and len(request.query.getall(name)) > 1:
                raise InvalidInputError(f"the query parameter {name[:64]!r} is repeated")
            if name not in names and name not in COMMON_QUERY_NAMES:
                fields = [field.encode_name for field in msgspec.structs.fields(self.types.get("body", Spec))]
                raise InvalidInputError(
                    f"the query parameter {name[:64]!r} is unknown; {self.method} {self.path} has the query "
                    f"parameters {names} and the body fields {fields}"
                )


def describe_call(method: str, path: str) -> str:
    return f"{method} {quote(path[:MAX_AUDITED_PATH_LENGTH], safe='/@:', errors='replace')}"


def parse_copy(request: web.Request) -> tuple[str | None, int]:
    """Return the id of an ordered call, and the number of this copy."""
    if "call_id" not in request.query:
        return None, 0
    call_id = convert_parameter("call_id", request.query["call_id"], CallId)
    return call_id, convert_parameter("copy", request.query.get("copy", "0"), Index)


def get_body_bytes(endpoint: Endpoint, request: web.Request) -> int:
    """Return the size of the body before it is received. A chunked one may reach the endpoint's limit."""
    return (request.content_length or endpoint.max_body_bytes) if request.body_exists else 0


def get_principal(request: web.Request) -> Principal:
    return request[PRINCIPAL]


def get_secret(request: web.Request) -> str:
    scheme, _, secret = request.headers.get("Authorization", "").partition(" ")
    if scheme.lower() != "bearer" or not secret.strip():
        raise UnauthenticatedError("the request has no header 'Authorization: Bearer TOKEN'")
    return secret.strip()


async def confirm_token(request: web.Request) -> None:
    """Call it between the last wait that a client can prolong and the effect of its call."""
    if not (request.match_info.route.name or "").startswith(PUBLIC_ROUTE_PREFIX):
        await request.app[AUTHENTICATOR].verify_token(get_secret(request))


async def receive_body(request: web.Request) -> bytes:
    """Return the JSON text of the body. An empty body is an empty object."""
    byte_count = request.content_length or request.client_max_size
    timeout_s = BODY_TIMEOUT_S + byte_count / MIN_BODY_BYTES_PER_SECOND
    try:
        async with asyncio.timeout(None if request.content.is_eof() else timeout_s):
            return (await request.read()).removeprefix(codecs.BOM_UTF8) or b"{}"
    except TimeoutError:
        raise UnavailableError(f"the request body has not arrived within {timeout_s=:.0f}") from None
    except OSError as error:  # Routine, because a client abandons a slow server for another.
        raise InvalidInputError(f"the connection ended within the request body: {error}") from None


async def read_body(request: web.Request, body_type: type[ValueT]) -> ValueT:
    return decode_body(await receive_body(request), body_type)


def decode_body(body: bytes, body_type: type[ValueT]) -> ValueT:
    if len(body) > MAX_BODY_COMMA_COUNT and (comma_count := body.count(b",")) > MAX_BODY_COMMA_COUNT:
        raise TooLargeError(
            f"the request body has too many values: {comma_count=} exceeds {MAX_BODY_COMMA_COUNT=}; split it"
        )
    try:
        try:
            value = msgspec.json.decode(body, type=body_type)
        except msgspec.ValidationError as error:
            document = msgspec.json.decode(body) if len(body) <= MAX_QUOTED_BODY_BYTES else msgspec.UNSET
            raise create_validation_error(error, document, body_type) from None
        # The pilot checks the tasks of a large submission one by one, so that its event loop keeps running.
        (require_unique_keys if len(body) <= MAX_QUOTED_BODY_BYTES else require_unique_fields)(body)
        return value
    except RecursionError:
        raise InvalidInputError("the request body is nested deeper than any field's type") from None
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise InvalidInputError(f"the request body is not valid JSON: {error}") from None


def convert_parameter(name: str, text: str, value_type: Any) -> Any:
    try:
        return msgspec.convert(text, value_type, strict=False)
    except msgspec.ValidationError as error:
        raise create_validation_error(error, text, value_type, name, strict=False) from None


def create_response(value: object, status: int = 200) -> web.Response:
    """Return `bytes` as they are, and any other value as JSON."""
    if isinstance(value, bytes):
        return web.Response(body=value, status=status, content_type="application/octet-stream")
    return web.Response(body=msgspec.json.encode(value), status=status, content_type="application/json")
