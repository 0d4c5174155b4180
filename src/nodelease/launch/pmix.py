"""PMIx, which Open MPI speaks.

A rank gets its server's address before any server exists, so it connects to the agent's PMI port. This
module starts libpmix at the first such connection, and copies the bytes between the rank and the library.
"""

import asyncio
import contextlib
import shutil
import socket
import tempfile
from collections import Counter
from collections.abc import Callable

from nodelease.launch.pmix_library import PmixLibrary, find_library_paths
from nodelease.launch.world_service import WorldService

_READ_BYTES = 2**18


def find_rank(greeting: bytes, namespace: str) -> int | None:
    """A client's first message has its namespace as a C string, followed by its rank in network order."""
    rank_bytes = greeting.partition(namespace.encode() + b"\0")[2][:4]
    return int.from_bytes(rank_bytes) if len(rank_bytes) == 4 else None


class PmixServer:
    """Serves the local ranks of all steps."""

    def __init__(self, node_name: str) -> None:
        self._node_name = node_name
        self._loop = asyncio.get_running_loop()
        self._library: PmixLibrary | None = None
        self._directory: str | None = None
        self._port = 0
        self._services: dict[str, WorldService] = {}  # By namespace.
        self._program_counts: Counter[str] = Counter()  # How often each namespace has been registered.
        self._connection_counts: Counter[tuple[str, int]] = Counter()  # By namespace and program.

    def close(self) -> None:
        if self._directory is not None:
            shutil.rmtree(self._directory, ignore_errors=True)

    async def serve_rank(
        self,
        service: WorldService,
        namespace: str,
        local_rank: int,
        greeting: bytes,
        streams: tuple[asyncio.StreamReader, asyncio.StreamWriter],
    ) -> None:
        world = service.world
        with service.update() as now_s:
            if not world.handle_init(local_rank, now_s):
                return
        program = world.join_counts[local_rank]
        await service.wait_until(lambda: not self._connection_counts[namespace, program - 1])
        try:
            if self._program_counts[namespace] < program:
                self._register_step(service, namespace)
                self._program_counts[namespace] = program
            self._connection_counts[namespace, program] += 1
            library_reader, library_writer = await self._connect_library(greeting)
        except OSError as error:
            with service.update() as now_s:
                world.fail_rank(local_rank, f"cannot start a PMIx server: {error}", now_s)
            return
        answer_task = asyncio.create_task(_copy_stream(library_reader, streams[1]))
        await _copy_stream(streams[0], library_writer)
        answer_task.cancel()
        library_writer.close()
        self._connection_counts[namespace, program] -= 1
        with service.update() as now_s:
            if local_rank in world.active_ranks and world.join_counts[local_rank] == program:
                world.handle_disconnect(local_rank, now_s)

    async def _connect_library(self, greeting: bytes) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
        """Send `greeting` before any other task runs.

        The library's thread blocks until it has the greeting, and `_register_step` waits for that thread.
        """
        with socket.create_connection(("127.0.0.1", self._port)) as connection:
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            connection.sendall(greeting)
            return await asyncio.open_connection(sock=connection.dup())

    def _register_step(self, service: WorldService, namespace: str) -> None:
        if self._library is None:
            self._directory = self._directory or tempfile.mkdtemp(prefix="nodelease-pmix-")
            self._library = PmixLibrary(find_library_paths(namespace), self._node_name, self._directory, self)
        self._services[namespace] = service
        self._port = self._library.register_step(namespace, service.world.step, service.world.node_names)

    def handle_finalize(self, namespace: str, rank: int) -> None:
        world = self._services[namespace].world
        self._submit_event(namespace, lambda _: world.handle_finalize(rank - world.step.get_rank(0)))

    def handle_abort(self, namespace: str, rank: int, abort_code: int) -> None:
        world = self._services[namespace].world
        local_rank = rank - world.step.get_rank(0)
        self._submit_event(namespace, lambda now_s: world.handle_abort(local_rank, abort_code, now_s))

    def handle_fence(self, namespace: str, part: bytes, callback: Callable[[list[bytes]], None]) -> None:
        world = self._services[namespace].world
        self._submit_event(namespace, lambda now_s: world.start_allgather(part, callback, now_s))

    def _submit_event(self, namespace: str, event: Callable[[float], None]) -> None:
        def apply_event() -> None:
            with self._services[namespace].update() as now_s:
                event(now_s)

        self._loop.call_soon_threadsafe(apply_event)


async def _copy_stream(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with contextlib.suppress(OSError):
        while data := await reader.read(_READ_BYTES):
            writer.write(data)
            await writer.drain()
