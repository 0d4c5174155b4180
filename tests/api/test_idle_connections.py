import asyncio
import contextlib
import http.client
import ssl
import threading

from aiohttp import web

from nodelease.api import idle_connections
from nodelease.client.transport import get_address
from tests.mock_api import ADMIN_TOKEN

TIMEOUT_S = 60


def test_oldest_idle_connections_are_closed_and_an_open_call_is_not(mock_api, monkeypatch, tmp_path):
    monkeypatch.setattr(idle_connections, "MAX_IDLE_CONNECTION_COUNT", 2)
    monkeypatch.setattr(idle_connections, "SWEEP_INTERVAL_S", 0.01)
    is_called, is_released = threading.Event(), threading.Event()

    async def wait_for_release(_):
        is_called.set()
        await asyncio.to_thread(is_released.wait, TIMEOUT_S)
        return web.Response()

    address = get_address(mock_api.start_server(web.get("/", wait_for_release)))
    context = ssl.create_default_context(cafile=tmp_path / "tls/ca.pem")
    with contextlib.ExitStack() as stack:

        def open_connection():
            connection = http.client.HTTPSConnection(address, context=context, timeout=TIMEOUT_S)
            stack.enter_context(contextlib.closing(connection)).connect()
            return connection

        busy_connection = open_connection()
        busy_connection.request("GET", "/", headers={"Authorization": f"Bearer {ADMIN_TOKEN}"})
        assert is_called.wait(TIMEOUT_S)
        oldest_connection, _, newest_connection = [open_connection() for _ in range(3)]
        assert oldest_connection.sock.recv(1) == b""
        newest_connection.request("GET", "/")
        assert newest_connection.getresponse().status == 401
        is_released.set()
        assert busy_connection.getresponse().status == 200
