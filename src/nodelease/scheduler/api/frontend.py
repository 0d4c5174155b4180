"""The clients' side of the API: TLS, HTTP, authentication, validation, the dashboard and the relay.

It runs in an API process, or on a small site in the replica. Either way it reaches the replica on a socket.
"""

import asyncio
import contextlib
import itertools
import math
import os
import socket
from collections import defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable
from typing import Self, cast

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from nodelease.api.authentication import Authenticator, TokenStore
from nodelease.api.endpoints import (
    Endpoint,
    Wait,
    confirm_token,
    create_response,
    get_body_bytes,
    get_principal,
    get_secret,
    parse_copy,
    receive_body,
)
from nodelease.api.server import create_api_context, create_runner
from nodelease.config import SiteConfig
from nodelease.protocol.batches import URGENT_PATH
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.errors import UnauthenticatedError, UnavailableError
from nodelease.protocol.resources import ClockReading, LeaderAddress, UrgentSpec
from nodelease.scheduler.api import routes
from nodelease.scheduler.api.admission import AdmissionQueue, LightCallAdmission
from nodelease.scheduler.api.backend import Answer, ApiCall, Backend, LeaderStatus, Target
from nodelease.scheduler.api.batch_route import BatchEndpoint
from nodelease.scheduler.api.dashboard_routes import DashboardRoutes
from nodelease.scheduler.api.forwarding import SourceSigner
from nodelease.scheduler.api.leader_relay import LeaderRelay
from nodelease.scheduler.api.login_route import LoginRoute
from nodelease.scheduler.api.overload_screen import OverloadScreen
from nodelease.scheduler.api.rpc import RpcClient
from nodelease.scheduler.api.urgent_entry import create_arrival
from nodelease.scheduler.service.cpu_load import measure_load
from nodelease.transport.paced_listener import CLIENT_PRIORITY, accept_connections
from nodelease.transport.reloading import RELOADER
from nodelease.transport.tls import Identity
from nodelease.transport.tls_layer import HandshakePool

METRICS_CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8"
STATUS_LIFETIME_S = 1.0
TOKEN_CHECK_INTERVAL_S = 1.0  # Of the calls that the replica has not answered.

_URGENT_ROUTE = f"POST {URGENT_PATH}"


class Frontend:
    def __init__(self, backend: Backend, handshakes: HandshakePool) -> None:
        self._backend, self._handshakes = backend, handshakes
        self._admission = AdmissionQueue()
        self._keys = itertools.count(os.getpid() << 40)
        self._open_requests: dict[int, web.Request] = {}  # By key.
        self._abandoned_keys: set[int] = set()  # Of those, if the replica knows of the disconnection.
        self._is_accepting = False
        self._screen = OverloadScreen(backend)
        self._status: LeaderStatus | None = None
        self._status_expiry_s = -math.inf

    @classmethod
    @contextlib.asynccontextmanager
    async def open(cls, link_socket: socket.socket, handshakes: HandshakePool) -> AsyncIterator[Self]:
        async with contextlib.AsyncExitStack() as stack:
            await (client := RpcClient()).open(link_socket)
            stack.callback(client.connection.close)
            frontend = cls(client.create_proxy(Backend), handshakes)
            await frontend._create_server(client.create_proxy(TokenStore), stack)
            yield frontend

    async def _create_server(self, token_store: TokenStore, stack: contextlib.AsyncExitStack) -> None:
        backend = self._backend
        encoded_config, name = await backend.get_settings()
        config = msgspec.json.decode(encoded_config, type=SiteConfig)
        self._has_script_bridge = config.pool is not None and config.pool.urgent_partition is not None
        authenticator = Authenticator(config, token_store, backend.save_revocation, needs_groups=True)
        self._signer = signer = SourceSigner(token_store)
        dashboard, relay = (
            DashboardRoutes(config, backend, authenticator, signer),
            LeaderRelay(config, name, backend, signer),
        )
        self._relay = relay
        for component in (authenticator, dashboard, relay):
            RELOADER.subscribe(component.apply_config)
        stack.push_async_callback(dashboard.close)
        stack.push_async_callback(relay.close)
        runner = await create_runner(
            [*self._list_routes(), *dashboard.list_routes(), LoginRoute(authenticator).create_endpoint()],
            authenticator,
            middlewares=[
                self._close_leftover_connection,
                signer.restore_source,
                LightCallAdmission().admit_call,
                relay.relay_call,
            ],
        )
        stack.push_async_callback(runner.cleanup)
        self._server = cast(web.Server, runner.server)
        self._context = create_api_context(config.tls_directory, Identity("scheduler", name))

    def _list_routes(self) -> list[web.AbstractRouteDef]:
        endpoints = routes.list_endpoints(self._serve_operation)
        [urgent_endpoint] = (endpoint for endpoint in endpoints if endpoint.name == _URGENT_ROUTE)
        return [
            *endpoints,
            BatchEndpoint(urgent_endpoint, self._send_call, lambda: self._relay),
            Endpoint("GET", "/v1/clock", "viewer", self._read_clock),
            Endpoint("GET", "/v1/leader", "viewer", self._find_leader),
            web.route("*", "/v1/pilots/{name}/tasks{tail:.*}", self._redirect_to_pilot),
            web.get("/metrics", self._get_metrics),
        ]

    async def accept_connections(self, listening_socket: socket.socket) -> None:
        """Accept until cancelled. Each open connection is then closed after its next call."""
        self._is_accepting = True
        try:
            await accept_connections(
                listening_socket, self._context, self._server, self._handshakes, CLIENT_PRIORITY
            )
        finally:
            self._is_accepting = False

    async def report_status(self) -> None:
        """Raise a group with `UnavailableError` once the link has closed."""
        async with asyncio.TaskGroup() as group:
            group.create_task(self._signer.load_secret())
            group.create_task(self._check_tokens_periodically())
            await self._report_periodically()

    async def _check_tokens_periodically(self) -> None:
        """A call can wait in the replica for longer than a revocation may take."""
        while True:
            await asyncio.sleep(TOKEN_CHECK_INTERVAL_S)
            requests: defaultdict[str, dict[int, web.Request]] = defaultdict(dict)  # By secret and key.
            for key, request in self._open_requests.items():
                requests[get_secret(request)][key] = request
            for token_requests in requests.values():
                try:
                    with contextlib.suppress(UnavailableError):  # Then nothing is committed either.
                        await confirm_token(next(iter(token_requests.values())))
                except UnauthenticatedError:
                    await self._backend.report_invalid_tokens(list(token_requests))

    async def _report_periodically(self) -> None:
        while True:
            load = await measure_load(self._handshakes)
            abandoned_keys = {key for key, each in self._open_requests.items() if each.transport is None}
            keys, self._abandoned_keys = list(abandoned_keys - self._abandoned_keys), abandoned_keys
            expiry_s = read_clock_s() + STATUS_LIFETIME_S
            self._status = await self._backend.report_status(keys, load.is_short_of_cpu)
            self._status_expiry_s = expiry_s

    def _get_status(self) -> LeaderStatus | None:
        return self._status if read_clock_s() < self._status_expiry_s else None

    @web.middleware
    async def _close_leftover_connection(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        response = await handler(request)
        if not self._is_accepting:
            response.force_close()
        return response

    async def _serve_operation(self, endpoint: Endpoint, request: web.Request) -> web.Response:
        body_bytes = get_body_bytes(endpoint, request)
        if routes.is_unqueued(endpoint.function, body_bytes):
            call = await self._parse_call(endpoint, request)
        else:
            user = get_principal(request).user
            await self._admission.wait_for_admission(user, body_bytes, lambda: receive_body(request))
            if request.transport is None:
                raise UnavailableError("the client disconnected while its call was waiting")
            call = await self._admission.run_call(user, self._parse_call(endpoint, request))
        return _create_http_response(await self._serve_call(call, request), request)

    async def _parse_call(self, endpoint: Endpoint, request: web.Request) -> ApiCall:
        arguments = await endpoint.parse_arguments(request)
        body = b"" if arguments.pop("body", None) is None else await receive_body(request)
        ordering = (*parse_copy(request), request.query.get("term"))
        target = Target(request.path, dict(request.match_info), arguments, *ordering)
        return ApiCall(next(self._keys), endpoint.name, get_principal(request), target, body)

    async def _send_call(
        self, request: web.Request, endpoint: Endpoint, target: Target, body: bytes
    ) -> Answer:
        call = ApiCall(next(self._keys), endpoint.name, get_principal(request), target, body)
        return await self._serve_call(call, request)

    async def _serve_call(self, call: ApiCall, request: web.Request) -> Answer:
        await confirm_token(request)
        status, user = self._get_status(), call.principal.user
        if status and user in status.queued_users and call.route == _URGENT_ROUTE:
            spec = msgspec.json.decode(call.body, type=UrgentSpec)
            arrival = create_arrival(user, spec, read_clock_s() + status.clock_offset_s)
            if refusal := await self._screen.find_refusal(arrival):
                return Answer(msgspec.json.encode(refusal))
        return await self._forward_call(self._backend.serve_call, call, request)

    async def _forward_call(
        self, method: Callable[[ApiCall], Awaitable[Answer]], call: ApiCall, request: web.Request
    ) -> Answer:
        self._open_requests[call.key] = request
        try:
            return await method(call)
        finally:
            del self._open_requests[call.key]

    async def _redirect_to_pilot(self, request: web.Request) -> web.Response:
        target = Target(request.path, dict(request.match_info))
        call = ApiCall(next(self._keys), "", get_principal(request), target)
        answer = await self._forward_call(self._backend.locate_pilot, call, request)
        return _create_http_response(answer, request)

    async def _read_clock(self, request: web.Request) -> ClockReading:
        if status := self._get_status():  # A step of the leader then does not delay the reading.
            reading = ClockReading(read_clock_s() + status.clock_offset_s, status.clock_id)
        else:
            answer = _require_content(await self._backend.read_clock(), request)
            reading = msgspec.json.decode(answer.content, type=ClockReading)
        reading.has_script_bridge = self._has_script_bridge
        return reading

    async def _find_leader(
        self, request: web.Request, other_than: str = "", wait: Wait = 0.0
    ) -> LeaderAddress:
        """Return the leader that this replica knows, as soon as its `host:port` is not `other_than`."""
        return LeaderAddress(await self._backend.find_leader(other_than, wait))

    async def _get_metrics(self, _: web.Request) -> web.Response:
        text = await self._backend.render_metrics()
        return web.Response(body=text, headers={"Content-Type": METRICS_CONTENT_TYPE})


def _create_http_response(answer: Answer, request: web.Request) -> web.Response:
    _require_content(answer, request)
    return create_response(msgspec.Raw(answer.content) if answer.is_json else answer.content)


def _require_content(answer: Answer, request: web.Request) -> Answer:
    """Raise the redirect that `answer` has instead."""
    if answer.origin is not None:
        raise web.HTTPTemporaryRedirect(answer.origin + request.raw_path)
    if answer.term is not None:
        raise web.HTTPTemporaryRedirect(request.url.update_query(term=answer.term))
    return answer
