import asyncio
from unittest.mock import Mock

import pytest

from nodelease.protocol.node import AgentHello, NodeDescription
from nodelease.scheduler.service.cluster_time import ClusterClock
from nodelease.scheduler.service.peers import Peers
from nodelease.transport.connection import Connection
from nodelease.transport.tls import Identity


@pytest.mark.parametrize("hello_order", [(0, 1), (1, 0)])
def test_later_connection_of_an_agent_stays_whichever_hello_arrives_first(hello_order):
    peers, identity = Peers(ClusterClock()), Identity("agent", "node1")

    async def create_connections():
        return [Connection(peers.select_handler) for _ in hello_order]

    connections = asyncio.run(create_connections())
    for connection in connections:
        connection.peer, connection.close = identity, Mock()
    for index in hello_order:
        hello = AgentHello(f"boot{index}", NodeDescription("", 1))
        peers.select_handler(identity).on_message(connections[index], hello)
    assert [connection.close.called for connection in connections] == [True, False]
