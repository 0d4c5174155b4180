"""An API process. Its replica starts it, and it exits when the replica's end of the link closes.

Usage: python -m nodelease.scheduler.api.process SETTINGS_AS_JSON
"""

import asyncio
import socket
import sys
from pathlib import Path

import msgspec

from nodelease.daemon import run_daemon
from nodelease.linux import bind_to_parent
from nodelease.protocol.errors import UnavailableError
from nodelease.scheduler.api.frontend import Frontend
from nodelease.scheduler.service.garbage_collection import run_collections
from nodelease.transport.reloading import RELOADER
from nodelease.transport.tls_layer import HandshakePool


class ProcessSettings(msgspec.Struct):
    name: str
    replica_pid: int
    link_descriptor: int
    process_count: int  # Of the replica's API processes, which share the cores for their handshakes.


async def _serve_clients(
    link_socket: socket.socket, listening_socket: socket.socket, process_count: int
) -> None:
    RELOADER.follow_parent()
    try:
        async with (
            Frontend.open(link_socket, HandshakePool(process_count)) as frontend,
            asyncio.TaskGroup() as group,
        ):
            group.create_task(frontend.accept_connections(listening_socket))
            group.create_task(run_collections())
            await frontend.report_status()
    except* UnavailableError:
        pass


def run_process(settings: ProcessSettings) -> None:
    bind_to_parent(settings.replica_pid)  # A stopped process would not notice the end of the link.
    Path("/proc/self/comm").write_text(settings.name)
    link_socket = socket.socket(fileno=settings.link_descriptor)
    # The port is passed only now, so that no process that outlives the replica keeps it from a successor.
    link_socket.sendall(b"?")
    [descriptor] = socket.recv_fds(link_socket, 1, 1)[1]
    (listening_socket := socket.socket(fileno=descriptor)).setblocking(False)
    run_daemon(lambda: _serve_clients(link_socket, listening_socket, settings.process_count))


if __name__ == "__main__":
    run_process(msgspec.json.decode(sys.argv[1], type=ProcessSettings))
