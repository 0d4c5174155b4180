"""A stateless relay: it holds the connections of a rack's agents, and one connection to each replica.

Usage: python -m nodelease.scheduler.relay SITE_CONFIG NAME ADDRESS

Its certificate has the role "scheduler", and its agents list it as their only [[scheduler]]. A replica lets
it speak for any node.
"""

import asyncio
import sys
from collections.abc import Callable
from pathlib import Path
from typing import cast

from nodelease.config import SiteConfig, load_site_config
from nodelease.daemon import run_daemon
from nodelease.protocol.message import LeaderAnnouncement, Message
from nodelease.protocol.node import AgentHello, AgentToScheduler, SchedulerToAgent
from nodelease.transport.connection import Connection, Handler
from nodelease.transport.endpoints import SERVICE_SERVER_NAME, maintain_connection
from nodelease.transport.paced_listener import AGENT_PRIORITY, accept_connections, create_listening_socket
from nodelease.transport.tls import Identity, create_context
from nodelease.transport.tls_layer import HandshakePool


class FromAgent(Message):
    node: str
    message: AgentToScheduler | None  # None: the connection has closed.


class ToAgent(Message):
    node: str
    message: SchedulerToAgent


class RelayedConnection:
    """What a replica uses instead of a `Connection` to the agent."""

    def __init__(self, relay: Connection, node: str) -> None:
        self.peer, self._relay = Identity("agent", node), relay

    def send(self, message: SchedulerToAgent, collapse_key: str | None = None) -> None:
        self._relay.send(ToAgent(self.peer.name, message))

    def close(self) -> None:
        """The agent has connected elsewhere, so its relay has lost it too."""


def create_relay_handler(
    on_message: Callable[[Connection, Message], None], on_close: Callable[[Connection], None]
) -> Handler:
    """Return a replica's handler of relays. The callbacks get one connection for each agent."""
    agents: dict[Connection, dict[str, Connection]] = {}

    def handle_open(relay: Connection) -> None:
        agents[relay] = {}

    def handle_message(relay: Connection, envelope: FromAgent) -> None:
        connections, node = agents[relay], envelope.node
        if isinstance(envelope.message, AgentHello | None) and node in connections:
            on_close(connections.pop(node))
        if isinstance(envelope.message, AgentHello):
            connections[node] = cast(Connection, RelayedConnection(relay, node))
        if envelope.message is not None and node in connections:
            on_message(connections[node], envelope.message)

    def handle_close(relay: Connection) -> None:
        for connection in agents.pop(relay).values():
            on_close(connection)

    return Handler(FromAgent, handle_open, handle_message, handle_close)


class Relay:
    def __init__(self) -> None:
        self._agents: dict[str, tuple[Connection, AgentHello]] = {}
        self._replicas: set[Connection] = set()
        self._leader: Connection | None = None
        self._term = 0

    async def serve(self, config: SiteConfig, name: str, address: str) -> None:
        identity = Identity("scheduler", name)
        server_context = create_context(config.tls_directory, identity, is_server=True)
        client_context = create_context(config.tls_directory, identity, is_server=False)
        agent_handler = Handler(
            AgentToScheduler, lambda _: None, self._handle_agent, self._handle_agent_close
        )
        replica_handler = Handler(
            ToAgent, self._handle_replica_open, self._handle_replica, self._replicas.remove
        )
        with create_listening_socket(address) as listening_socket:
            async with asyncio.TaskGroup() as group:
                for replica in config.scheduler:
                    peer = Identity("scheduler", replica.name)
                    group.create_task(
                        maintain_connection(
                            replica.address, client_context, peer, replica_handler, None, SERVICE_SERVER_NAME
                        )
                    )
                await accept_connections(
                    listening_socket,
                    server_context,
                    lambda: Connection(lambda peer: agent_handler if peer.role == "agent" else None),
                    HandshakePool(),
                    AGENT_PRIORITY,
                )

    def _handle_agent(self, connection: Connection, message: AgentToScheduler) -> None:
        node = connection.peer.name
        if isinstance(message, AgentHello):
            self._agents[node] = (connection, message)
            for replica in self._replicas:
                replica.send(FromAgent(node, message))
        elif self._leader is not None and self._is_current(connection):
            self._leader.send(FromAgent(node, message))

    def _handle_agent_close(self, connection: Connection) -> None:
        if self._is_current(connection):
            del self._agents[connection.peer.name]
            for replica in self._replicas:
                replica.send(FromAgent(connection.peer.name, None))

    def _is_current(self, connection: Connection) -> bool:
        return self._agents.get(connection.peer.name, (None,))[0] is connection

    def _handle_replica_open(self, replica: Connection) -> None:
        self._replicas.add(replica)
        for node, (_, hello) in self._agents.items():
            replica.send(FromAgent(node, hello))

    def _handle_replica(self, replica: Connection, envelope: ToAgent) -> None:
        if isinstance(envelope.message, LeaderAnnouncement) and envelope.message.term >= self._term:
            self._term, self._leader = envelope.message.term, replica
        if replica is self._leader and envelope.node in self._agents:
            self._agents[envelope.node][0].send(envelope.message)


if __name__ == "__main__":
    run_daemon(lambda: Relay().serve(load_site_config(Path(sys.argv[1])), *sys.argv[2:]))
