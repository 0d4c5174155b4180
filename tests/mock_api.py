"""The real HTTPS server with scripted routes, on loopback."""

import asyncio
import contextlib
import socket
import threading

import pytest

from nodelease import AsyncClient, Client, UnavailableError
from nodelease.api.authentication import Authenticator
from nodelease.api.server import start_api
from nodelease.certificates import create_certificates
from nodelease.config import SiteConfig
from nodelease.protocol.tokens import hash_token
from nodelease.transport.tls import Identity

ADMIN_TOKEN = "admin-secret"
IDENTITY = Identity("scheduler", "mock")


class MemoryStore:
    def __init__(self):
        self.records = {}
        self.is_available = True

    async def get(self, key):
        if not self.is_available:
            raise UnavailableError("no quorum")
        return self.records.get(key)

    async def get_prefix(self, prefix):
        return {key: value for key, value in self.records.items() if key.startswith(prefix)}

    async def put(self, key, value, other_puts=None):
        self.records |= {key: value, **(other_puts or {})}

    async def put_if_absent(self, key, value, other_puts=None):
        if key not in self.records:
            await self.put(key, value, other_puts)
        return self.records[key]

    async def delete(self, key):
        self.records.pop(key, None)


class AsyncClientCaller:
    """Runs each call of an `AsyncClient` on `loop` and waits for it, so that one test serves both forms."""

    def __init__(self, client, loop):
        self._client, self._loop = client, loop

    def __getattr__(self, name):
        method = getattr(self._client, name)
        return lambda *arguments, **options: asyncio.run_coroutine_threadsafe(
            method(*arguments, **options), self._loop
        ).result()


class MockApi:
    def __init__(self, directory, loop, exit_stack):
        self.store = MemoryStore()
        self._directory, self._loop, self._exit_stack = directory, loop, exit_stack
        self._runners = {}
        create_certificates(directory / "tls", {IDENTITY: ["127.0.0.1"]})
        self._config = SiteConfig(
            store=[],
            scheduler=[],
            tls_directory=str(directory / "tls"),
            output_directory=str(directory),
            admin_token_sha256=hash_token(ADMIN_TOKEN),
            admin_user="operator",
        )

    def start_server(self, *routes):
        authenticator = Authenticator(self._config, self.store)
        runner = self._run(
            start_api(routes, "127.0.0.1:0", self._config.tls_directory, IDENTITY, authenticator)
        )
        endpoint = f"https://127.0.0.1:{runner.addresses[0][1]}"
        self._runners[endpoint] = runner
        self._exit_stack.callback(self.stop_server, endpoint)
        return endpoint

    def stop_server(self, endpoint):
        if runner := self._runners.pop(endpoint, None):
            self._run(runner.cleanup())

    def start_frozen_server(self):
        """Return an endpoint whose kernel accepts connections and whose process never reads them."""
        listener = self._exit_stack.enter_context(socket.create_server(("127.0.0.1", 0)))
        return f"https://127.0.0.1:{listener.getsockname()[1]}"

    def reserve_closed_port(self):
        """Return an endpoint that refuses connections."""
        bound_socket = self._exit_stack.enter_context(socket.socket())
        bound_socket.bind(("127.0.0.1", 0))
        return f"https://127.0.0.1:{bound_socket.getsockname()[1]}"

    def write_config(self, *endpoints, token=ADMIN_TOKEN):
        path = self._directory / "client.toml"
        path.write_text(f'endpoints = {list(endpoints)}\nca_file = "tls/ca.pem"\ntoken = "{token}"\n')
        return path

    def create_client(self, *endpoints, token=ADMIN_TOKEN, **options):
        return self._exit_stack.enter_context(Client(self.write_config(*endpoints, token=token), **options))

    def create_async_client(self, *endpoints, **options):
        client = AsyncClientCaller(AsyncClient(self.write_config(*endpoints), **options), self._loop)
        self._exit_stack.callback(client.close)
        return client

    def _run(self, coroutine):
        return asyncio.run_coroutine_threadsafe(coroutine, self._loop).result()


@pytest.fixture
def mock_api(tmp_path):
    with asyncio.Runner() as runner:  # Its exit cancels the handlers that a test left blocked.
        loop = runner.get_loop()
        thread = threading.Thread(target=loop.run_forever)
        thread.start()
        try:
            with contextlib.ExitStack() as exit_stack:
                yield MockApi(tmp_path, loop, exit_stack)
        finally:
            loop.call_soon_threadsafe(loop.stop)
            thread.join()
