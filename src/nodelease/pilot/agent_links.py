"""The pilot's connections to agents."""

import asyncio
import ssl
from collections.abc import Callable
from dataclasses import dataclass

from nodelease.protocol.attempts import AgentToPilot, PilotToAgent
from nodelease.transport.connection import Connection, Handler
from nodelease.transport.endpoints import maintain_connection
from nodelease.transport.tls import Identity
from nodelease.transport.tls_layer import HandshakePool

# A reclaimed node usually comes back, and an open connection then saves a TLS handshake.
KEEP_WARM_S = 600.0


@dataclass(slots=True)
class _Link:
    address: str
    task: asyncio.Task[None]
    close_timer: asyncio.TimerHandle | None = None


class AgentLinks:
    """At most one connection to each node. `on_connection` receives the node and whether it is open."""

    def __init__(
        self,
        task_group: asyncio.TaskGroup,
        context: ssl.SSLContext,
        on_connection: Callable[[str, bool], None],
        on_message: Callable[[str, AgentToPilot], None],
    ) -> None:
        self._task_group = task_group
        self._context = context
        self._on_connection = on_connection
        self._on_message = on_message
        self._handler = Handler(AgentToPilot, self._handle_open, self._handle_message, self._handle_close)
        self.handshakes = HandshakePool()
        self._links: dict[str, _Link] = {}
        self._connections: dict[str, Connection] = {}
        self._unflushed_connections: dict[str, Connection] = {}

    def connect(self, node: str, address: str, *, is_stalled: bool = False) -> None:
        link = self._links.get(node)
        if link is not None and link.close_timer is not None:
            link.close_timer.cancel()
            link.close_timer = None
        # An agent with a new address was restarted. A pending backoff would delay the first launch.
        if link is not None and (is_stalled or link.address != address or node not in self._connections):
            self._close_link(node)
        if node not in self._links:
            peer = Identity("agent", node)
            dialer = maintain_connection(address, self._context, peer, self._handler, self.handshakes)
            self._links[node] = _Link(address, self._task_group.create_task(dialer))

    def close_later(self, node: str) -> None:
        link = self._links.get(node)
        if link is not None and link.close_timer is None:
            link.close_timer = asyncio.get_running_loop().call_later(KEEP_WARM_S, self._close_link, node)

    def send(self, node: str, message: PilotToAgent) -> None:
        """Send `message`, or drop it if `node` is not connected."""
        if (connection := self._connections.get(node)) is not None:
            connection.send(message)
            self._unflushed_connections[node] = connection

    def flush(self) -> None:
        """Write the sent messages now, not after the event loop's other work: slots wait for them."""
        connections, self._unflushed_connections = self._unflushed_connections, {}
        for connection in connections.values():
            connection.flush()

    def _close_link(self, node: str) -> None:
        self._links.pop(node).task.cancel()
        if (connection := self._connections.get(node)) is not None:
            connection.close()
            self._handle_close(connection)

    def _handle_open(self, connection: Connection) -> None:
        self._connections[connection.peer.name] = connection
        self._on_connection(connection.peer.name, True)

    def _handle_message(self, connection: Connection, message: AgentToPilot) -> None:
        if self._connections.get(connection.peer.name) is connection:
            self._on_message(connection.peer.name, message)

    def _handle_close(self, connection: Connection) -> None:
        if self._connections.get(connection.peer.name) is connection:
            del self._connections[connection.peer.name]
            self._on_connection(connection.peer.name, False)
