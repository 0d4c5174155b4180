import asyncio
import contextlib
import socket
from pathlib import Path

import pytest
import uvloop

from nodelease.certificates import create_certificates
from nodelease.protocol.errors import InvalidInputError
from nodelease.protocol.node import Probe
from nodelease.transport import paced_listener
from nodelease.transport.connection import Connection, Handler
from nodelease.transport.endpoints import maintain_connection
from nodelease.transport.paced_listener import (
    MAX_CONCURRENT_HANDSHAKES,
    accept_connections,
    create_listening_socket,
)
from nodelease.transport.tls import Identity, create_context

SCHEDULER, AGENT = Identity("scheduler", "scheduler1"), Identity("agent", "node1")


async def connect_agents(directory: Path, agent_count: int, silent_count: int, timeout_s: float) -> int:
    """Return how many agents connect within `timeout_s`, behind `silent_count` peers that send nothing."""
    create_certificates(directory, {SCHEDULER: [], AGENT: []})
    server_context = create_context(str(directory), SCHEDULER, is_server=True)
    client_context = create_context(str(directory), AGENT, is_server=False)
    opened: list[Connection] = []
    server_handler = Handler(Probe, opened.append, lambda *_: None, lambda _: None)
    client_handler = Handler(Probe, lambda _: None, lambda *_: None, lambda _: None)
    with contextlib.ExitStack() as stack:
        listening_socket = stack.enter_context(create_listening_socket("127.0.0.1:0"))
        host, port = listening_socket.getsockname()
        for _ in range(silent_count):
            stack.enter_context(socket.create_connection((host, port)))
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_s) as timeout, asyncio.TaskGroup() as group:
                group.create_task(
                    accept_connections(
                        listening_socket, server_context, lambda: Connection(lambda _: server_handler)
                    )
                )
                for _ in range(agent_count):
                    group.create_task(
                        maintain_connection(f"{host}:{port}", client_context, SCHEDULER, client_handler)
                    )
                while len(opened) < agent_count:
                    await asyncio.sleep(0.01)
                timeout.reschedule(0)
    for connection in opened:
        connection.close()
    return len(opened)


def test_silent_peers_do_not_block_agents(tmp_path: Path) -> None:
    count = 2 * MAX_CONCURRENT_HANDSHAKES
    assert uvloop.run(connect_agents(tmp_path, count, silent_count=count, timeout_s=60)) == count


def test_no_handshake_starts_beyond_the_limit(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(paced_listener, "SLOW_HANDSHAKE_S", 3600.0)
    assert uvloop.run(connect_agents(tmp_path, 1, MAX_CONCURRENT_HANDSHAKES, timeout_s=0.5)) == 0


def test_address_in_use_is_named() -> None:
    with create_listening_socket("127.0.0.1:0") as listening_socket:
        address = f"127.0.0.1:{listening_socket.getsockname()[1]}"
        with pytest.raises(InvalidInputError, match=address):
            create_listening_socket(address)
