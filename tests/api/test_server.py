import asyncio
import contextlib
import http.client
import json
import queue
import ssl
import time
import urllib.error
import urllib.request
from unittest.mock import AsyncMock, Mock

import pytest
from aiohttp import web

from nodelease import ForbiddenError, InvalidInputError, NotFoundError, UnauthenticatedError, UnavailableError
from nodelease.api import authentication, endpoints
from nodelease.api.endpoints import MAX_BODY_BYTES, Endpoint, Wait, create_response, get_principal
from nodelease.protocol.resources import PilotSpec, Principal
from nodelease.protocol.tokens import hash_token
from tests.mock_api import ADMIN_TOKEN


async def echo_request(request, body: PilotSpec, wait: Wait = 0.0) -> tuple[Principal, int, float]:
    return get_principal(request), body.nodes, wait


async def list_nothing(request):
    return create_response([])


@pytest.fixture
def post(mock_api, tmp_path):
    endpoint = mock_api.start_server(Endpoint("POST", "/echo", "user", echo_request))
    context = ssl.create_default_context(cafile=tmp_path / "tls/ca.pem")
    opener = urllib.request.build_opener(
        urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
    )

    def send(target, body, authorization=f"Bearer {ADMIN_TOKEN}"):
        try:
            response = opener.open(
                urllib.request.Request(endpoint + target, body, {"Authorization": authorization})
            )
        except urllib.error.HTTPError as error:
            response = error
        with response:
            return response.status, json.load(response)

    return send


def test_handler_gets_principal_body_and_query(post):
    principal = {
        "user": "operator",
        "role": "admin",
        "urgent_node_quota": None,
        "has_default_quota": False,
        "expiry_time": None,
        "is_login": False,
        "groups": [],
        "token_id": hash_token(ADMIN_TOKEN)[:16],
        "source_address": "127.0.0.1",
    }
    assert post("/echo?wait=1.5", b'{"name": "a", "nodes": 3}') == (200, [principal, 3, 1.5])


@pytest.mark.parametrize(
    ("target", "body", "expected_status", "expected_text"),
    [
        ("/echo", b'{"name": "a", "nodes": 0}', 400, "nodes=0 must be at least 1"),
        (
            "/echo",
            b'{"name": "a", "nodes": 1, "node": 2}',
            400,
            "'node' is not a known key; did you mean nodes?",
        ),
        ("/echo", b'{"name": ', 400, "request body"),
        ("/echo", b'{"name": "\xff", "nodes": 1}', 400, "request body"),
        ("/echo?wait=nan", b'{"name": "a", "nodes": 1}', 400, "wait='nan'"),
        ("/echo?wait=-1", b'{"name": "a", "nodes": 1}', 400, "wait='-1'"),
        pytest.param("/echo", b'{"labels": {"a": ' + b"[" * 100_000, 400, "nested", id="nesting"),
        pytest.param("/echo", b" " * (MAX_BODY_BYTES + 1), 413, "above the limit", id="size"),
        pytest.param("/echo", iter([b" " * (MAX_BODY_BYTES + 1)]), 413, "size limit", id="chunked_size"),
        ("/missing", b"{}", 404, "/missing"),
    ],
)
def test_invalid_request_gets_json_error(post, target, body, expected_status, expected_text):
    status, error = post(target, body)
    assert status == expected_status
    assert expected_text in error["message"]


def test_disconnection_within_the_body_is_no_server_error():
    request = Mock(content_length=9, read=AsyncMock(side_effect=ConnectionResetError("Connection lost")))
    with pytest.raises(InvalidInputError, match="Connection lost"):
        asyncio.run(endpoints.read_body(request, PilotSpec))


def send_headers(endpoint, tmp_path, secret, body_bytes):
    """Return a connection on which the server has authenticated `POST /record`, and waits for its body."""
    context = ssl.create_default_context(cafile=tmp_path / "tls/ca.pem")
    connection = http.client.HTTPSConnection(endpoint.removeprefix("https://"), context=context, timeout=60)
    connection.putrequest("POST", "/record")
    connection.putheader("Authorization", f"Bearer {secret}")
    connection.putheader("Content-Length", body_bytes)
    connection.endheaders()
    return contextlib.closing(connection)


def test_token_that_is_revoked_before_the_body_arrives_changes_nothing(mock_api, tmp_path):
    async def record_name(request, body: PilotSpec) -> None:
        names.append(body.name)

    async def serve(endpoint, request):
        authenticated_paths.put(request.path)
        return await endpoint.call_function(request)

    names, authenticated_paths, body = [], queue.Queue(), b'{"name": "a", "nodes": 1}'
    endpoint = mock_api.start_server(Endpoint("POST", "/record", "user", record_name, serve))
    secret, token = (admin := mock_api.create_client(endpoint)).create_token("alice", "admin")
    with send_headers(endpoint, tmp_path, secret, len(body)) as connection:
        authenticated_paths.get(timeout=60)
        admin.revoke_token(token.id)
        connection.send(body)
        assert (connection.getresponse().status, names) == (401, [])


def test_withheld_body_times_out(mock_api, tmp_path, monkeypatch):
    monkeypatch.setattr(endpoints, "BODY_TIMEOUT_S", 0.0)
    endpoint = mock_api.start_server(Endpoint("POST", "/record", "user", echo_request))
    with send_headers(endpoint, tmp_path, ADMIN_TOKEN, 10) as connection:
        assert "has not arrived within" in json.load(connection.getresponse())["message"]


def test_body_with_too_many_values_is_refused_before_it_is_decoded(post, monkeypatch):
    monkeypatch.setattr(endpoints, "MAX_BODY_COMMA_COUNT", 10)
    status, error = post("/echo", b"[" + b"0," * 11)
    assert status == 413
    assert "comma_count=11" in error["message"]


@pytest.mark.parametrize("authorization", ["", "Bearer", "Bearer wrong", f"Basic {ADMIN_TOKEN}"])
def test_request_needs_valid_token(post, authorization):
    status, error = post("/echo", b"{}", authorization)
    assert (status, error["error"]) == (401, "unauthenticated")


def test_token_works_until_it_is_revoked_on_another_server(mock_api, monkeypatch):
    monkeypatch.setattr(authentication, "CACHE_LIFETIME_S", 0.0)
    admin = mock_api.create_client(mock_api.start_server())
    secret, token = admin.create_token("alice", "urgent", urgent_node_quota=5)
    assert admin.list_tokens() == [token]
    assert secret not in repr(mock_api.store.records)

    endpoint = mock_api.start_server(web.get("/v1/nodes", list_nothing))
    user = mock_api.create_client(endpoint, token=secret, timeout_s=60)
    assert user.list_nodes() == []
    with pytest.raises(ForbiddenError, match="has the role urgent"):
        user.create_token("alice", "admin")

    with pytest.raises(InvalidInputError, match="as root"):
        admin.create_token("root")

    mock_api.store.is_available = False
    with pytest.raises(UnavailableError):  # The server cannot rule out a revocation.
        mock_api.create_client(endpoint, token=secret, timeout_s=3).list_nodes()
    mock_api.store.is_available = True
    assert user.list_nodes() == []

    with pytest.raises(NotFoundError):
        admin.revoke_token(token.id[:4])
    assert admin.revoke_token(token.id) == admin.revoke_token(token.id) == token
    with pytest.raises(UnauthenticatedError):
        user.list_nodes()


def test_token_expires_although_it_is_cached(mock_api, monkeypatch):
    port = mock_api.start_server(web.get("/v1/nodes", list_nothing))
    secret, token = mock_api.create_client(port).create_token("alice", lifetime_s="2d")
    user = mock_api.create_client(port, token=secret)
    monkeypatch.setattr(time, "time", lambda: token.create_time + 2 * 86400 - 1)
    assert user.list_nodes() == []
    monkeypatch.setattr(time, "time", lambda: token.create_time + 2 * 86400)
    with pytest.raises(UnauthenticatedError, match="the token of alice expired on"):
        user.list_nodes()


def test_only_owner_and_admin_reach_a_resource():
    authentication.require_user(Principal("alice", "user"), "alice")
    authentication.require_user(Principal("operator", "admin"), "alice")
    with pytest.raises(ForbiddenError):
        authentication.require_user(Principal("bob", "urgent"), "alice")
