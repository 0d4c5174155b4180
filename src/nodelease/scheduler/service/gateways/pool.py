"""A replica's gateways: it starts them, passes them the agents' sockets, and replaces those that fail."""

import asyncio
import contextlib
import logging
import math
import os
import socket
from collections.abc import Callable

from nodelease.config import SiteConfig
from nodelease.protocol.clock import read_clock_s
from nodelease.scheduler.agents.messages import AgentClosed
from nodelease.scheduler.service.child_processes import start_child_process
from nodelease.scheduler.service.gateways.messages import (
    MAX_BATCH_BYTES,
    SOCKET_HEADER,
    GatewaySettings,
    GatewayStatus,
    GatewayToReplica,
)
from nodelease.scheduler.service.peers import Peers
from nodelease.scheduler.service.table_links import TableLink
from nodelease.transport.connection import SERIAL_NUMBERS, Connection, Handler, LocalConnection
from nodelease.transport.endpoints import MAX_BACKOFF_S
from nodelease.transport.tls import Identity

MAX_SOCKETS_PER_GATEWAY = 19_000  # So that it needs fewer than 20,000 descriptors.
# A small site gains nothing from more processes that can fail. journal/agent-table.md has the measurements.
MAX_DIRECT_NODE_COUNT = 1500
NODES_PER_GATEWAY = 17_000
MAX_PARALLEL_GATEWAY_COUNT = 6  # They send a request's messages together, and leave two cores.
MAX_WAITING_SOCKETS = 4096  # In the replica. The agents of further ones dial again.
PASS_RETRY_INTERVAL_S = 0.05
CHECK_INTERVAL_S = 0.1
START_TIMEOUT_S = 60.0
RESTART_INTERVAL_S = 1.0  # Between two starts of one gateway.
WARNING_INTERVAL_S = 10.0
MAX_DELIVERY_S = 0.005  # A few bytes report on many nodes, and must not delay the leader's next commit.

_logger = logging.getLogger(__name__)


def compute_gateway_count(node_count: int, core_count: int) -> int:
    if node_count <= MAX_DIRECT_NODE_COUNT:
        return 0
    return max(math.ceil(node_count / NODES_PER_GATEWAY), min(core_count - 2, MAX_PARALLEL_GATEWAY_COUNT))


class GatewayHandle:
    """The replica's state of one gateway process."""

    def __init__(self, name: str, socket_channel: socket.socket, peers: Peers) -> None:
        handler = Handler(
            GatewayToReplica,
            lambda _: None,
            self._handle_message,
            lambda _: None,
            max_frame_bytes=MAX_BATCH_BYTES,
            max_delivery_s=MAX_DELIVERY_S,
        )
        self.link = LocalConnection(Identity("gateway", name), handler)
        self.end = TableLink(self.link.send, self.link.flush, peers)
        self.socket_count = 0
        self.ready_at_s = math.inf  # When its first message arrived.
        self.has_handshake_backlog = False
        self._socket_channel, self._peers = socket_channel, peers
        self._silence_s = 0.0

    def pass_socket(self, tcp_socket: socket.socket, received: bytes) -> bool:
        """Return whether the gateway gets a duplicate of `tcp_socket`."""
        header = SOCKET_HEADER.pack(next(SERIAL_NUMBERS))
        try:
            socket.send_fds(self._socket_channel, [header, received], [tcp_socket.fileno()])
        except OSError:  # The channel is full, or the gateway has exited.
            return False
        self.socket_count += 1
        return True

    async def wait_for_failure(self, timeout_s: float) -> str:
        """Return the cause. Silence is counted in checks, so a pause of the replica counts as one check."""
        while self._silence_s < (timeout_s if self.ready_at_s < math.inf else START_TIMEOUT_S):
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self.link.closed.wait(), CHECK_INTERVAL_S)
                return "has closed its link"
            self._silence_s += CHECK_INTERVAL_S
            self._peers.record_link_silence(self.end, self._silence_s, CHECK_INTERVAL_S)
        return f"has been silent for {self._silence_s:.1f} s"

    def _handle_message(self, _: Connection, message: GatewayToReplica) -> None:
        self._silence_s = 0.0
        if isinstance(message, GatewayStatus):
            self.ready_at_s = min(self.ready_at_s, read_clock_s())
            self.has_handshake_backlog = message.has_handshake_backlog
        else:
            self.socket_count -= isinstance(message, AgentClosed)
            self.end.handle_message(message)


class GatewayPool:
    def __init__(
        self, config: SiteConfig, replica_name: str, peers: Peers, on_loss: Callable[[str], None]
    ) -> None:
        """`on_loss` gets the cause of a gateway's failure, before `peers` learns of its lost agents."""
        self._config, self._replica_name = config, replica_name
        self._peers, self._on_loss = peers, on_loss
        self._process_count = config.gateway.process_count or 0  # It never shrinks.
        self._handles: dict[str, GatewayHandle] = {}
        self._waiting_count = 0
        self._warning_time_s = -math.inf

    @property
    def is_cold(self) -> bool:
        """Whether agents may still be connecting to a gateway."""
        return len(self._handles) < self._process_count or any(
            handle.has_handshake_backlog or read_clock_s() < handle.ready_at_s + MAX_BACKOFF_S
            for handle in self._handles.values()
        )

    def is_in_use(self) -> bool:
        """Return whether gateways get the new connections. The replica keeps those that it has."""
        return self._process_count > 0

    async def run(self, count_nodes: Callable[[], int]) -> None:
        started_count = 0
        async with asyncio.TaskGroup() as group:
            while True:
                if self._config.gateway.process_count is None:
                    node_count = max(count_nodes(), len(self._peers.agent_names))
                    count = compute_gateway_count(node_count, len(os.sched_getaffinity(0)))
                    self._process_count = max(self._process_count, count)
                for number in range(started_count + 1, self._process_count + 1):
                    group.create_task(self._supervise_gateway(f"gateway{number}"))
                started_count = self._process_count
                await asyncio.sleep(CHECK_INTERVAL_S)

    async def pass_socket(self, tcp_socket: socket.socket, received: bytes) -> None:
        """Give `tcp_socket` to the gateway with the fewest that can take it, and close it here."""
        self._waiting_count += 1
        try:
            while self._waiting_count <= MAX_WAITING_SOCKETS:
                handles = [h for h in self._handles.values() if h.socket_count < MAX_SOCKETS_PER_GATEWAY]
                handles.sort(key=lambda handle: handle.socket_count)
                if any(handle.pass_socket(tcp_socket, received) for handle in handles):
                    return
                if not handles and len(self._handles) == self._process_count:
                    self._warn_of_limit()
                    return
                await asyncio.sleep(PASS_RETRY_INTERVAL_S)
        finally:
            self._waiting_count -= 1
            tcp_socket.close()

    def _warn_of_limit(self) -> None:
        if read_clock_s() >= self._warning_time_s:
            self._warning_time_s = read_clock_s() + WARNING_INTERVAL_S
            _logger.warning(
                "refusing agents: each gateway has %d connections; increase gateway.process_count=%d",
                MAX_SOCKETS_PER_GATEWAY,
                self._process_count,
            )

    async def _supervise_gateway(self, name: str) -> None:
        while True:
            restart_at_s = read_clock_s() + RESTART_INTERVAL_S
            try:
                await self._run_gateway(name)
            except OSError as error:
                _logger.warning("cannot start %s: %s", name, error)
            await asyncio.sleep(max(0.0, restart_at_s - read_clock_s()))

    async def _run_gateway(self, name: str) -> None:
        """Return when the process has failed and is killed."""
        async with contextlib.AsyncExitStack() as stack:
            link_socket, child_link_socket = map(stack.enter_context, socket.socketpair())
            channel, child_channel = map(stack.enter_context, socket.socketpair(type=socket.SOCK_SEQPACKET))
            channel.setblocking(False)
            with child_link_socket, child_channel:
                descriptors = (child_link_socket.fileno(), child_channel.fileno())
                settings = self._create_settings(name, *descriptors)
                process = stack.enter_context(
                    start_child_process(f"{__package__}.process", settings, descriptors)
                )
            handle = GatewayHandle(name, channel, self._peers)
            await asyncio.get_running_loop().create_connection(lambda: handle.link, sock=link_socket)
            stack.callback(handle.link.close)
            self._peers.add_link(handle.end)
            self._handles[name] = handle
            stack.callback(self._handles.pop, name)
            failure = await handle.wait_for_failure(self._config.timeouts.authority_timeout_s)
            cause = f"{name} (pid {process.pid}) with {len(handle.end.agents)} agents {failure}"
            _logger.warning("%s, so it is replaced", cause)
            if handle.end.agents:
                self._on_loss(cause)
            self._peers.remove_link(handle.end)

    def _create_settings(self, name: str, *descriptors: int) -> GatewaySettings:
        return GatewaySettings(
            name,
            self._replica_name,
            os.getpid(),
            self._config.tls_directory,
            self._process_count,
            *descriptors,
        )
