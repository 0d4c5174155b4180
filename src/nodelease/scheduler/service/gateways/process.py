"""A gateway process. Its replica starts it, and it exits when the replica's end of the link closes.

Usage: python -m nodelease.scheduler.service.gateways.process SETTINGS_AS_JSON
"""

import asyncio
import logging
import math
import socket
import sys
from pathlib import Path

import msgspec

from nodelease.daemon import run_daemon
from nodelease.linux import bind_to_parent
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.node import AgentHello
from nodelease.scheduler.agents.messages import AgentMessage, Authority, ToTable
from nodelease.scheduler.agents.table import AgentTable
from nodelease.scheduler.service.garbage_collection import run_collections
from nodelease.scheduler.service.gateways.messages import (
    MAX_BATCH_BYTES,
    SOCKET_HEADER,
    GatewaySettings,
    GatewayStatus,
)
from nodelease.scheduler.service.read_limits import create_agent_handler
from nodelease.transport.connection import Connection, Handler, LocalConnection
from nodelease.transport.paced_listener import ACCEPT_BATCH_SIZE
from nodelease.transport.reloading import RELOADER
from nodelease.transport.tls import Identity, create_context
from nodelease.transport.tls_layer import MAX_RECORD_BYTES, HandshakePool, TlsLayer

STATUS_INTERVAL_S = 0.05  # The longest delay of a heartbeat.
REPORT_INTERVAL_S = 0.002  # The reports that follow a forwarded one within this time form sets.
LEADING_TIMEOUT_S = 60.0  # Only a leader extends its `Authority`.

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
                ToTable,
                lambda _: None,
                self._handle_replica_message,
                lambda _: None,
                max_frame_bytes=MAX_BATCH_BYTES,
            ),
        )
        self._table = table = AgentTable(self._link.send, read_clock_s)
        self._agent_handler = create_agent_handler(
            self._handle_agent_message, lambda agent: table.handle_close(agent.serial_number)
        )
        self._status_time_s = self._authority_time_s = -math.inf
        self._is_forwarding = self._is_sending = False  # A callback is scheduled.

    async def run(self) -> None:
        RELOADER.follow_parent()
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
        return self._loop.time() < self._authority_time_s + LEADING_TIMEOUT_S

    def _send_status(self) -> None:
        self._status_time_s = self._loop.time()
        if not self._link.is_writing_paused:  # Otherwise each agent's newest report waits in the table.
            self._table.flush_heartbeats()
            self._link.send(GatewayStatus(self._handshakes.is_backlogged))
            self._link.flush()

    def _handle_agent_message(self, connection: Connection, message: AgentHello | AgentMessage) -> None:
        self._table.handle_agent_message(connection, message)
        if not self._is_forwarding and self._table.has_unsent_reports:
            self._is_forwarding = True
            self._loop.call_soon(self._forward_reports)

    def _forward_reports(self) -> None:
        self._is_forwarding = self._table.has_unsent_reports
        if self._is_forwarding:
            self._loop.call_later(REPORT_INTERVAL_S, self._forward_reports)
            if not self._link.is_writing_paused:
                self._table.flush_reports()
                self._link.flush()

    def _handle_replica_message(self, _: Connection, message: ToTable) -> None:
        self._table.handle_replica_message(message)
        if isinstance(message, Authority):
            self._authority_time_s = self._loop.time() if message.term >= 0 else -math.inf
        if not self._is_sending and self._table.has_unsent_terms:
            self._is_sending = True
            self._loop.call_soon(self._send_next_slice)
        if self._loop.time() > self._status_time_s + 2 * STATUS_INTERVAL_S:  # A long batch is not a hang.
            self._send_status()

    def _send_next_slice(self) -> None:
        self._table.send_next_slice()
        self._is_sending = self._table.has_unsent_terms
        if self._is_sending:
            self._loop.call_soon(self._send_next_slice)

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
                self._table.handle_close(serial_number)

    async def _open_connection(self, tcp_socket: socket.socket, serial_number: int, received: bytes) -> None:
        connection = Connection(lambda peer: self._agent_handler if peer.role == "agent" else None)
        connection.serial_number = serial_number
        try:
            await TlsLayer(self._context).open(tcp_socket, connection, self._handshakes, 0, received)
        except OSError as error:
            _logger.debug("a handshake failed: %r", error)
        if not connection.was_opened:
            self._table.handle_close(serial_number)


def run_gateway(settings: GatewaySettings) -> None:
    bind_to_parent(settings.replica_pid)  # A stopped gateway would not notice the end of the link.
    Path("/proc/self/comm").write_text(settings.name)
    run_daemon(lambda: Gateway(settings).run())


if __name__ == "__main__":
    run_gateway(msgspec.json.decode(sys.argv[1], type=GatewaySettings))
