"""What one caller cannot do to a server, and what a long poll can."""

import asyncio
import contextlib
import gzip
import http.client
import ssl
import threading
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from aiohttp import web
from msgspec.structs import replace

from nodelease import UnauthenticatedError
from nodelease.api import idle_connections, server
from nodelease.api.authentication import Authenticator
from nodelease.api.endpoints import Endpoint, create_response
from nodelease.client.transport import get_address
from nodelease.config import SchedulerReplica
from nodelease.protocol.resources import PilotSpec
from nodelease.scheduler.api import dashboard_routes
from nodelease.scheduler.api.forwarding import SourceSigner
from nodelease.verify.waiting import start_thread, wait_until
from tests.mock_api import ADMIN_TOKEN

TIMEOUT_S = 60


@pytest.fixture
def send_request(mock_api, tmp_path):
    """Return a function that sends a call on a new connection, and returns that connection."""
    context = ssl.create_default_context(cafile=tmp_path / "tls/ca.pem")
    with contextlib.ExitStack() as stack:

        def send(endpoint, method, target, body=None, *, token=ADMIN_TOKEN, headers=()):
            connection = http.client.HTTPSConnection(
                get_address(endpoint), context=context, timeout=TIMEOUT_S
            )
            stack.callback(connection.close)
            connection.request(method, target, body, {"Authorization": f"Bearer {token}", **dict(headers)})
            return connection

        yield send


async def get_node_count(_, body: PilotSpec) -> int:
    return body.nodes


async def list_nothing(_):
    return create_response([])


def test_body_with_a_repeated_key_is_rejected(mock_api, send_request):
    endpoint = mock_api.start_server(Endpoint("POST", "/", "user", get_node_count))
    response = send_request(endpoint, "POST", "/", b'{"name": "a", "nodes": 1, "nodes": 2}').getresponse()
    assert (response.status, b"more than one value" in response.read()) == (400, True)


@pytest.mark.parametrize(("token", "expected_status"), [(ADMIN_TOKEN, 400), ("unknown", 401)])
def test_compressed_body_is_never_decompressed(mock_api, send_request, monkeypatch, token, expected_status):
    def get_secret(request):
        requests.append(request)
        return original_function(request)

    requests, original_function = [], server.get_secret
    endpoint = mock_api.start_server(Endpoint("POST", "/", "user", get_node_count))
    body, headers = gzip.compress(b'{"name": "a", "nodes": 1}' + b" " * 50_000), {"Content-Encoding": "gzip"}
    monkeypatch.setattr(server, "get_secret", get_secret)
    response = send_request(endpoint, "POST", "/", body, token=token, headers=headers).getresponse()
    assert response.status == expected_status
    wait_until(requests[0].content.is_eof, TIMEOUT_S, "the end of the body")
    assert requests[0].content.total_bytes == len(body)


def test_idle_connections_keep_a_bounded_size_of_bodies(mock_api, send_request, monkeypatch):
    async def read_body(request):
        await request.read()
        connections.append(request.protocol)
        return web.Response()

    monkeypatch.setattr(idle_connections, "SWEEP_INTERVAL_S", 0.01)
    connections, body = [], b" " * (2**23 - 1)
    endpoint = mock_api.start_server(web.get("/", read_body))
    for _ in range(12):
        with contextlib.suppress(ConnectionError):
            send_request(endpoint, "GET", "/", body).getresponse().read()
    assert len(connections) == 12
    wait_until(
        lambda: sum(len(body) for each in connections if each.transport) <= 64 * 2**20,
        TIMEOUT_S,
        "the end of the connections above 64 MiB",
    )


def test_long_poll_returns_nothing_after_the_revocation_of_its_token(mock_api):
    async def wait_for_release(_):
        is_called.set()
        await asyncio.to_thread(is_released.wait, TIMEOUT_S)
        return create_response([])

    is_called, is_released = threading.Event(), threading.Event()
    endpoint = mock_api.start_server(web.get("/v1/events", wait_for_release))
    admin = mock_api.create_client(endpoint)
    secret, token = admin.create_token("alice")
    user = mock_api.create_client(endpoint, token=secret)
    poll = start_thread(lambda: user.list_events(after=0, wait_s=600))
    assert is_called.wait(TIMEOUT_S)
    admin.revoke_token(token.id)
    is_released.set()
    with pytest.raises(UnauthenticatedError):
        poll.result(TIMEOUT_S)


def test_long_poll_outlasts_the_timeout_of_its_client(mock_api):
    async def answer_late(_):
        await asyncio.sleep(0.5)
        return create_response([])

    endpoint = mock_api.start_server(web.get("/v1/events", answer_late))
    assert mock_api.create_client(endpoint, timeout_s=0.1).list_events(after=0, wait_s=TIMEOUT_S) == []


def test_long_polls_of_one_user_leave_the_gateway_of_the_dashboard_to_others(
    mock_api, send_request, monkeypatch
):
    async def block_call(request):
        blocked_requests.append(request)
        await asyncio.Event().wait()

    async def create_gateway():
        config = replace(
            mock_api._config, scheduler=[SchedulerReplica("mock", "127.0.0.1:1", get_address(leader))]
        )
        backend = SimpleNamespace(find_leader=AsyncMock(return_value=get_address(leader)))
        return dashboard_routes.DashboardRoutes(
            config, backend, Authenticator(config, mock_api.store), SourceSigner(mock_api.store)
        )

    monkeypatch.setattr(dashboard_routes, "FORWARD_TIMEOUT_S", 600)
    blocked_requests = []
    leader = mock_api.start_server(web.get("/v1/events", block_call), web.get("/v1/status", list_nothing))
    secret, _ = mock_api.create_client(leader).create_token("alice", "viewer")
    gateway = mock_api._run(create_gateway())
    endpoint = mock_api.start_server(*gateway.list_routes())
    try:
        for _ in range(300):
            send_request(endpoint, "GET", "/dashboard/v1/events", token=secret)
        wait_until(lambda: len(blocked_requests) >= 100, TIMEOUT_S, "the long polls")
        assert send_request(endpoint, "GET", "/dashboard/v1/status").getresponse().status == 200
    finally:
        mock_api._run(gateway.close())
