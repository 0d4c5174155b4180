import asyncio
import contextlib
import socket
import ssl
import threading
from collections.abc import AsyncIterator, Callable
from functools import partial
from pathlib import Path

import pytest
import uvloop

from nodelease.certificates import create_certificates
from nodelease.protocol.errors import InvalidInputError
from nodelease.protocol.service_host import RunPilots
from nodelease.transport import endpoints
from nodelease.transport.connection import Connection, Handler
from nodelease.transport.endpoints import SERVICE_SERVER_NAME, is_connection_refused, maintain_connection
from nodelease.transport.paced_listener import AGENT_PRIORITY, accept_connections, create_listening_socket
from nodelease.transport.tls import Identity, create_context
from nodelease.transport.tls_layer import MAX_HANDSHAKE_THREADS, STEPS_PER_THREAD, HandshakePool, TlsLayer
from tests.waiting import poll_until

SCHEDULER, AGENT = Identity("scheduler", "scheduler1"), Identity("agent", "node1")
SERVICE = Identity("service", "service1")
MAX_CONCURRENT_STEPS = STEPS_PER_THREAD * MAX_HANDSHAKE_THREADS


class RecordingPool(HandshakePool):
    def __init__(self) -> None:
        super().__init__()
        self.priorities: list[int] = []

    async def run_step(self, step: Callable[[], bool], priority: int) -> bool:
        self.priorities.append(priority)
        return await super().run_step(step, priority)


class Listener:
    def __init__(self, directory: Path, address: tuple[str, int]) -> None:
        self.directory, self.address, self.pool = directory, address, RecordingPool()
        self.opened: list[Connection] = []
        self.messages: list[RunPilots] = []
        self.tasks: list[asyncio.Task[None]] = []
        self.handler = Handler(
            RunPilots,
            self.opened.append,
            lambda _, message: self.messages.append(message),
            lambda _: None,
            3,
        )

    def dial(
        self, identity: Identity, server_name: str | None = None, boot_ids: tuple[str, ...] = ()
    ) -> None:
        def send_messages(connection: Connection) -> None:
            for boot_id in boot_ids:
                connection.send(RunPilots(boot_id, []))
                connection.flush()

        context = create_context(str(self.directory), identity, is_server=False)
        handler = Handler(RunPilots, send_messages, lambda *_: None, lambda _: None)
        dialer = maintain_connection(
            "{}:{}".format(*self.address), context, SCHEDULER, handler, None, server_name
        )
        self.tasks.append(asyncio.create_task(dialer))


@contextlib.asynccontextmanager
async def start_listener(directory: Path) -> AsyncIterator[Listener]:
    create_certificates(directory, {SCHEDULER: [], AGENT: [], SERVICE: []})
    context = create_context(str(directory), SCHEDULER, is_server=True)
    with create_listening_socket("127.0.0.1:0") as listening_socket:
        listener = Listener(directory, listening_socket.getsockname())
        acceptor = accept_connections(
            listening_socket,
            context,
            lambda: Connection(lambda _: listener.handler),
            listener.pool,
            AGENT_PRIORITY,
        )
        listener.tasks.append(asyncio.create_task(acceptor))
        try:
            yield listener
        finally:
            for task in listener.tasks:
                task.cancel()
            await asyncio.wait(listener.tasks)
            for connection in listener.opened:
                connection.close()


wait_until = partial(poll_until, timeout_s=60, interval_s=0.01)


def test_silent_peers_do_not_block_agents(tmp_path: Path) -> None:
    async def run_test() -> None:
        async with start_listener(tmp_path) as listener:
            with contextlib.ExitStack() as stack:
                for _ in range(2 * MAX_CONCURRENT_STEPS):
                    stack.enter_context(socket.create_connection(listener.address))
                    listener.dial(AGENT)
                await wait_until(lambda: len(listener.opened) == 2 * MAX_CONCURRENT_STEPS)
            assert {connection.peer for connection in listener.opened} == {AGENT}

    uvloop.run(run_test())


def test_every_step_of_a_pilot_precedes_those_of_an_agent(tmp_path: Path) -> None:
    async def run_test() -> None:
        async with start_listener(tmp_path) as listener:
            listener.dial(AGENT)
            await wait_until(lambda: len(listener.opened) == 1)
            agent_priorities, listener.pool.priorities = listener.pool.priorities, []
            listener.dial(SERVICE, SERVICE_SERVER_NAME)
            await wait_until(lambda: len(listener.opened) == 2)
            assert max(listener.pool.priorities) < min(agent_priorities)

    uvloop.run(run_test())


def test_flood_of_handshakes_is_bounded_and_keeps_out_only_its_own_address(tmp_path, monkeypatch):
    """Before its handshake, a peer sends the same bytes as the flood."""
    monkeypatch.setattr("nodelease.transport.paced_listener.MAX_BACKLOG_COUNT", 10)
    output = ssl.MemoryBIO()
    with pytest.raises(ssl.SSLWantReadError):
        ssl.create_default_context().wrap_bio(ssl.MemoryBIO(), output, server_hostname="a").do_handshake()
    client_hello = output.read()

    async def is_answered(stack, address, host):
        reader, writer = await asyncio.open_connection(*address, local_addr=(host, 0))
        stack.callback(writer.close)
        writer.write(client_hello)
        return bool(await reader.read(1))

    async def run_test():
        async with start_listener(tmp_path) as listener:
            with contextlib.ExitStack() as stack:
                answers = [await is_answered(stack, listener.address, "127.0.0.2") for _ in range(20)]
                assert answers == [True] * 10 + [False] * 10
                assert await is_answered(stack, listener.address, "127.0.0.1")
                assert listener.pool.priorities[-1] < listener.pool.priorities[9]

    uvloop.run(run_test())


def test_messages_survive_record_boundaries_and_paused_reading(tmp_path: Path) -> None:
    boot_ids = tuple(str(index) * size for index, size in enumerate([1, 20_000, 1, 1, 3_000_000, 1, 1, 1]))

    async def run_test() -> None:
        async with start_listener(tmp_path) as listener:
            listener.dial(AGENT, boot_ids=boot_ids)
            await wait_until(lambda: len(listener.messages) == len(boot_ids))
            assert tuple(message.boot_id for message in listener.messages) == boot_ids

    uvloop.run(run_test())


def test_a_peer_without_a_certificate_gets_an_alert(tmp_path: Path) -> None:
    async def run_test() -> None:
        async with start_listener(tmp_path) as listener:
            context = ssl.create_default_context(cafile=tmp_path / "ca.pem")
            context.check_hostname = False

            def read_byte() -> bytes:
                with context.wrap_socket(socket.create_connection(listener.address)) as tls_socket:
                    return tls_socket.recv(1)

            with pytest.raises(ssl.SSLError, match="CERTIFICATE_REQUIRED"):
                await asyncio.to_thread(read_byte)
            assert not listener.opened

    uvloop.run(run_test())


def test_the_pool_orders_steps_by_priority_and_survives_cancellation(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("nodelease.transport.tls_layer.MAX_HANDSHAKE_THREADS", 1)
    is_released, order = threading.Event(), []

    async def run_test() -> None:
        pool = HandshakePool()
        blockers = [asyncio.create_task(pool.run_step(is_released.wait, 0)) for _ in range(STEPS_PER_THREAD)]
        steps = {
            priority: asyncio.create_task(pool.run_step(lambda p=priority: order.append(p), priority))
            for priority in (4, 2, 3, 1)
        }
        await asyncio.sleep(0)
        is_backlogged = pool.is_backlogged
        steps[2].cancel()
        is_released.set()
        await asyncio.wait([*blockers, *steps.values()])
        assert is_backlogged and not pool.is_backlogged

    uvloop.run(run_test())
    assert order == [1, 3, 4]


def test_address_in_use_is_named() -> None:
    with create_listening_socket("127.0.0.1:0") as listening_socket:
        address = f"127.0.0.1:{listening_socket.getsockname()[1]}"
        with pytest.raises(InvalidInputError, match=address):
            create_listening_socket(address)


def test_only_an_address_without_a_listener_refuses() -> None:
    with socket.socket() as tcp_socket:
        tcp_socket.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{tcp_socket.getsockname()[1]}"
        assert uvloop.run(is_connection_refused(address, 60))
        tcp_socket.listen(0)  # Like a paused process it never accepts, so later connections time out.
        assert not any(uvloop.run(is_connection_refused(address, 0.1)) for _ in range(3))


def test_a_dialer_has_keepalive_before_its_handshake(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    options: list[int] = []

    async def record_option(_: TlsLayer, tcp_socket: socket.socket, *arguments: object) -> None:
        options.append(tcp_socket.getsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE))
        tcp_socket.close()
        raise ConnectionResetError

    async def run_test() -> None:
        async with start_listener(tmp_path) as listener:
            listener.dial(AGENT)
            await wait_until(lambda: options)

    monkeypatch.setattr(TlsLayer, "open", record_option)
    uvloop.run(run_test())
    assert all(options)


def test_listener_of_an_agent_closes_the_oldest_idle_sockets(tmp_path, monkeypatch):
    async def run_test():
        create_certificates(tmp_path, {AGENT: []})
        context = create_context(str(tmp_path), AGENT, is_server=True)
        async with await endpoints.start_listener("127.0.0.1:0", context, lambda _: None) as server:
            with contextlib.ExitStack() as stack:
                readers = []
                for _ in range(10):
                    reader, writer = await asyncio.open_connection(*server.sockets[0].getsockname())
                    stack.callback(writer.close)
                    readers.append(reader)
                async with asyncio.timeout(60):
                    assert [await reader.read() for reader in readers[:6]] == [b""] * 6
                assert not any(reader.at_eof() for reader in readers[6:])

    monkeypatch.setattr(endpoints, "MAX_OPEN_HANDSHAKE_COUNT", 4)
    asyncio.run(run_test())
