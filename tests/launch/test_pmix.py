"""The connection between a step server and its PMIx library."""

import asyncio
import socket

from nodelease.launch.layout import Step
from nodelease.launch.pmix import PmixServer
from nodelease.launch.world_service import WorldService


def test_library_has_the_greeting_before_another_task_can_block_on_it(monkeypatch):
    async def serve_rank(listener):
        server = PmixServer("n0")
        monkeypatch.setattr(server, "_register_step", lambda *_: None)
        monkeypatch.setattr(server, "_port", listener.getsockname()[1])
        service = WorldService(Step("s", 0, 1, "n0", 2, {}), b"secret", lambda: None, lambda _: None)
        task = asyncio.create_task(server.serve_rank(service, "namespace", 0, b"greeting", (None, None)))
        await asyncio.sleep(0)
        with listener.accept()[0] as connection:  # It blocks the event loop, as a call of the library does.
            connection.settimeout(10)
            assert connection.recv(100) == b"greeting"
        task.cancel()

    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.settimeout(10)
        asyncio.run(serve_rank(listener))
