"""A gateway process. Its replica starts it, and it exits when the replica's end of the link closes.

Usage: python -m nodelease.scheduler.service.gateways.process SETTINGS_AS_JSON
"""

import asyncio
import logging
import math
import socket
import sys
import time
from pathlib import Path

import msgspec

from nodelease.daemon import run_daemon
from nodelease.linux import bind_to_parent
from nodelease.scheduler.service.garbage_collection import run_collections
from nodelease.scheduler.service.gateways.messages import (
    MAX_BATCH_BYTES,
    SOCKET_HEADER,
    GatewaySettings,
    GatewayStatus,
    GrantCommand,
    ReplicaToGateway,
    SetCommand,
)
from nodelease.scheduler.service.gateways.relay import GatewayEnd
from nodelease.scheduler.service.read_limits import create_agent_handler
from nodelease.transport.connection import Connection, Handler, LocalConnection
from nodelease.transport.paced_listener import ACCEPT_BATCH_SIZE
from nodelease.transport.tls import Identity, create_context
from nodelease.transport.tls_layer import MAX_RECORD_BYTES, HandshakePool, TlsLayer

# The longest delay of an unchanged report. It can make a time that is sent to the agent that much earlier.
STATUS_INTERVAL_S = 0.05
LEADING_TIMEOUT_S = 60.0  # Agents send heartbeats only to the leader.
GRANT_SLICE_S = 0.02  # Of one iteration of the event loop. Further commands wait for the next.

_logger = logging.getLogger(__name__)


class Gateway:
    def __init__(self, settings: GatewaySettings) -> None:
        self._settings = settings
        self._loop = asyncio.get_running_loop()
        identity = Identity("scheduler", settings.replica_name)
        self._context = create_context(settings.tls_directory, identity, is_server=True)
        self._handshakes = HandshakePool(settings.process_count)
        self._link = LocalConnection(
            Identity("replica", settings.replica_name),
            Handler(
                ReplicaToGateway,
                lambda _: None,
                self._handle_replica_message,
                lambda _: None,
                max_frame_bytes=MAX_BATCH_BYTES,
            ),
        )
        self._end = end = GatewayEnd(self._link)
        self._agent_handler = create_agent_handler(
            end.handle_open, end.handle_agent_message, lambda agent: end.handle_close(agent.serial_number)
        )
        self._status_time_s = self._heartbeat_time_s = -math.inf
        self._command: SetCommand | None = None  # The latest.
        self._unsent_grants: list[tuple[SetCommand, GrantCommand]] = []
        self._slice_end_s: float | None = None

    async def run(self) -> None:
        link_socket = socket.socket(fileno=self._settings.link_descriptor)
        await self._loop.create_connection(lambda: self._link, sock=link_socket)
        with socket.socket(fileno=self._settings.socket_channel_descriptor) as channel:
            channel.setblocking(False)
            async with asyncio.TaskGroup() as group:
                self._loop.add_reader(channel, self._receive_sockets, channel, group)
                group.create_task(run_collections(self._is_leading))
                try:
                    while not self._link.closed.is_set():
                        self._send_status()
                        await asyncio.sleep(STATUS_INTERVAL_S)
                finally:
                    self._loop.remove_reader(channel)
                raise asyncio.CancelledError  # Ends the group's tasks, and then the process.

    def _is_leading(self) -> bool:
        return self._loop.time() < self._heartbeat_time_s + LEADING_TIMEOUT_S

    def _send_status(self) -> None:
        self._status_time_s = self._loop.time()
        if not self._link.is_writing_paused:  # Otherwise each agent's newest heartbeat waits in `_end`.
            if heartbeats := self._end.take_heartbeats():
                self._heartbeat_time_s = self._status_time_s
            self._link.send(GatewayStatus(heartbeats, self._handshakes.is_backlogged))
            self._link.flush()

    def _handle_replica_message(self, _: Connection, message: ReplicaToGateway) -> None:
        if isinstance(message, SetCommand):
            self._command = message
        elif isinstance(message, GrantCommand) and self._command is not None:
            self._unsent_grants.append((self._command, message))
            self._send_grants()
        else:
            self._end.handle_replica_message(message)
        if self._loop.time() > self._status_time_s + 2 * STATUS_INTERVAL_S:  # A long batch is not a hang.
            self._send_status()

    def _send_grants(self) -> None:
        """Like `Peers`, send the newest first, so that a large launch delays no later message."""
        if self._slice_end_s is None:
            self._slice_end_s = time.monotonic() + GRANT_SLICE_S
            self._loop.call_soon(self._end_slice)
        while self._unsent_grants and time.monotonic() < self._slice_end_s:
            for message in self._unsent_grants.pop():
                self._end.handle_replica_message(message)

    def _end_slice(self) -> None:
        self._slice_end_s = None
        if self._unsent_grants:
            self._send_grants()

    def _receive_sockets(self, channel: socket.socket, group: asyncio.TaskGroup) -> None:
        for _ in range(ACCEPT_BATCH_SIZE):
            try:
                packet, descriptors, _, _ = socket.recv_fds(channel, SOCKET_HEADER.size + MAX_RECORD_BYTES, 1)
            except BlockingIOError:
                return
            if not packet:
                self._link.close()
                return
            (serial_number,) = SOCKET_HEADER.unpack_from(packet)
            if descriptors:
                tcp_socket = socket.socket(fileno=descriptors[0])
                tcp_socket.setblocking(False)
                group.create_task(
                    self._open_connection(tcp_socket, serial_number, packet[SOCKET_HEADER.size :])
                )
            else:
                _logger.warning("cannot accept an agent's connection: the gateway is at its descriptor limit")
                self._end.handle_close(serial_number)

    async def _open_connection(self, tcp_socket: socket.socket, serial_number: int, received: bytes) -> None:
        connection = Connection(lambda peer: self._agent_handler if peer.role == "agent" else None)
        connection.serial_number = serial_number
        try:
            await TlsLayer(self._context).open(tcp_socket, connection, self._handshakes, 0, received)
        except OSError as error:
            _logger.debug("a handshake failed: %r", error)
        if not connection.was_opened:
            self._end.handle_close(serial_number)


def run_gateway(settings: GatewaySettings) -> None:
    bind_to_parent(settings.replica_pid)  # A stopped gateway would not notice the end of the link.
    Path("/proc/self/comm").write_text(settings.name)
    run_daemon(lambda: Gateway(settings).run())


if __name__ == "__main__":
    run_gateway(msgspec.json.decode(sys.argv[1], type=GatewaySettings))
