"""A replica's front ends. Its own accepts the clients' connections whenever no API process does."""

import asyncio
import contextlib
import logging
import math
import os
import socket
from collections.abc import AsyncIterator

from nodelease.api.authentication import TokenStore
from nodelease.scheduler.api.backend import Backend
from nodelease.scheduler.api.frontend import Frontend
from nodelease.scheduler.api.process import ProcessSettings
from nodelease.scheduler.api.rpc import RpcServer
from nodelease.scheduler.service.child_processes import start_child_process
from nodelease.scheduler.service.replica import Replica

MIN_NODE_COUNT = 200  # A smaller site's calls do not load the leader enough to pay for a process of 70 MB.
NODES_PER_PROCESS = 1000
CORES_PER_PROCESS = 4
MAX_PROCESS_COUNT = 4
CHECK_INTERVAL_S = 0.1
STOPPED_CHECK_COUNT = 3  # In a row. A process that is only silent may be waiting for a processor.
COUNT_INTERVAL_S = 1.0
START_TIMEOUT_S = 60.0
RESTART_DELAY_S = 1.0

_logger = logging.getLogger(__name__)


def compute_process_count(node_count: int, core_count: int) -> int:
    if node_count < MIN_NODE_COUNT:
        return 0
    return min(math.ceil(node_count / NODES_PER_PROCESS), core_count // CORES_PER_PROCESS, MAX_PROCESS_COUNT)


class FrontendPool:
    def __init__(self, replica: Replica, backend: Backend, listening_socket: socket.socket) -> None:
        self._replica, self._listening_socket = replica, listening_socket
        self._implementations: dict[type, object] = {Backend: backend, TokenStore: replica.store_client}
        self._process_count = 0  # It never shrinks.
        self._serving_count = 0
        self._has_changed = asyncio.Condition()  # Of `_serving_count`.

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            group.create_task(self._run_own_frontend())
            while True:
                count = compute_process_count(self._replica.count_nodes(), len(os.sched_getaffinity(0)))
                while self._process_count < count:
                    self._process_count += 1
                    group.create_task(self._supervise_process(f"api{self._process_count}"))
                await asyncio.sleep(COUNT_INTERVAL_S)

    @contextlib.asynccontextmanager
    async def _open_server(self, link_socket: socket.socket) -> AsyncIterator[RpcServer]:
        await (server := RpcServer(self._implementations)).open(link_socket)
        with contextlib.closing(server.connection):
            yield server

    async def _run_own_frontend(self) -> None:
        server_socket, client_socket = socket.socketpair()
        async with (
            self._open_server(server_socket),
            Frontend.open(client_socket, self._replica.handshakes) as frontend,
            asyncio.TaskGroup() as group,
            self._has_changed,
        ):
            group.create_task(frontend.report_status())
            while True:
                await self._has_changed.wait_for(lambda: not self._serving_count)
                accepting = group.create_task(frontend.accept_connections(self._listening_socket))
                await self._has_changed.wait_for(lambda: self._serving_count)
                accepting.cancel()
                await asyncio.wait([accepting])

    async def _add_serving_count(self, count: int) -> None:
        async with self._has_changed:
            self._serving_count += count
            self._has_changed.notify()

    async def _supervise_process(self, name: str) -> None:
        while True:
            try:
                _logger.warning("%s %s, so it is replaced", name, await self._run_process(name))
            except OSError as error:
                _logger.warning("cannot start %s: %r", name, error)
            await asyncio.sleep(RESTART_DELAY_S)

    async def _run_process(self, name: str) -> str:
        """Return the cause of the process's failure. It is killed then, which resets its connections."""
        async with contextlib.AsyncExitStack() as stack:
            link_socket, child_socket = map(stack.enter_context, socket.socketpair())
            link_socket.setblocking(False)
            with child_socket:
                settings = ProcessSettings(name, os.getpid(), child_socket.fileno(), self._process_count)
                module_name = f"{__package__}.process"
                process = stack.enter_context(
                    start_child_process(module_name, settings, [child_socket.fileno()])
                )
            async with asyncio.timeout(START_TIMEOUT_S):
                await asyncio.get_running_loop().sock_recv(link_socket, 1)
                socket.send_fds(link_socket, [b"!"], [self._listening_socket.fileno()])
                server = await stack.enter_async_context(self._open_server(link_socket))
                # The first invocation reads the settings, and the second comes from a running front end.
                while server.invocation_count < 2 and not server.connection.closed.is_set():
                    await asyncio.sleep(CHECK_INTERVAL_S)
            if server.connection.closed.is_set():
                return "has ended during its start"
            await self._add_serving_count(1)
            timeout_s = self._replica.config.timeouts.authority_timeout_s
            failure = await _wait_for_failure(server, process.pid, timeout_s)
        await self._add_serving_count(-1)
        return failure


async def _wait_for_failure(server: RpcServer, pid: int, timeout_s: float) -> str:
    """Return the cause. Silence is counted in checks, so a pause of the replica counts as one check."""
    silence_s, stopped_count = 0.0, 0
    while silence_s < timeout_s:
        invocation_count = server.invocation_count
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(server.connection.closed.wait(), CHECK_INTERVAL_S)
            return "has closed its link"
        silence_s = silence_s + CHECK_INTERVAL_S if server.invocation_count == invocation_count else 0.0
        stopped_count = stopped_count + 1 if silence_s and _is_stopped(pid) else 0
        if stopped_count == STOPPED_CHECK_COUNT:
            return "is stopped"
    return f"has been silent for {silence_s:.1f} s"


def _is_stopped(pid: int) -> bool:
    """Return whether the child `pid` is stopped by a signal. The caller has not reaped it."""
    with contextlib.suppress(ChildProcessError):
        return os.waitid(os.P_PID, pid, os.WSTOPPED | os.WNOHANG | os.WNOWAIT) is not None
    return False
