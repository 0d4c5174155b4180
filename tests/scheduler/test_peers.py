import asyncio
from unittest.mock import MagicMock, Mock

import pytest

from nodelease.protocol.allocation import PilotHello
from nodelease.protocol.node import AgentHello, NodeDescription
from nodelease.scheduler.core import Output
from nodelease.scheduler.service.cluster_time import ClusterClock
from nodelease.scheduler.service.peers import ALLOCATED_NODES_PER_ANNOUNCEMENT, ANNOUNCEMENT_BATCH_SIZE, Peers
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


@pytest.mark.parametrize(("paces_pilots", "expected_counts"), [(False, [3, 3, 3]), (True, [1, 2, 3])])
def test_new_leader_greets_large_pilots_in_separate_steps_before_agents(paces_pilots, expected_counts):
    peers, leader = Peers(ClusterClock(), paces_pilots=paces_pilots), MagicMock()
    scheduler, node_count = leader.scheduler, ANNOUNCEMENT_BATCH_SIZE * ALLOCATED_NODES_PER_ANNOUNCEMENT
    scheduler.ledger.pilots = {name: Mock(nodes=range(node_count)) for name in "abc"}
    for name in scheduler.ledger.pilots:
        peers.handle_message(Mock(peer=Identity("service", "host")), PilotHello(name, 1, "host:1"))
    peers.handle_message(Mock(peer=Identity("agent", "node1")), AgentHello("boot", NodeDescription("", 1)))
    peers.set_leader(leader)
    for expected_count in expected_counts:
        assert scheduler.handle_pilot_message.call_count == expected_count
        assert scheduler.handle_agent_message.called != paces_pilots
        peers.deliver(Output([], [], [], [], []))
    assert scheduler.handle_agent_message.call_count == 1
