import asyncio
from types import SimpleNamespace
from unittest.mock import MagicMock, Mock

import pytest

from nodelease.protocol.allocation import PilotHello
from nodelease.protocol.node import AgentHello, NodeDescription
from nodelease.scheduler.core import Output
from nodelease.scheduler.service.cluster_time import ClusterClock
from nodelease.scheduler.service.peers import (
    ALLOCATED_NODES_PER_ANNOUNCEMENT,
    GATEWAY_ANNOUNCEMENT_BATCH_SIZE,
    Peers,
)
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


@pytest.mark.parametrize(("has_gateways", "expected_counts"), [(False, [3, 3, 3]), (True, [1, 2, 3])])
def test_new_leader_greets_large_pilots_in_separate_steps_before_agents(has_gateways, expected_counts):
    peers, leader = Peers(ClusterClock(), has_gateways=has_gateways), MagicMock()
    scheduler, node_count = (
        leader.scheduler,
        GATEWAY_ANNOUNCEMENT_BATCH_SIZE * ALLOCATED_NODES_PER_ANNOUNCEMENT,
    )
    scheduler.ledger.pilots = {name: Mock(nodes=range(node_count)) for name in "abc"}
    for name in scheduler.ledger.pilots:
        peers.handle_message(Mock(peer=Identity("service", "host")), PilotHello(name, 1, "host:1"))
    peers.handle_message(Mock(peer=Identity("agent", "node1")), AgentHello("boot", NodeDescription("", 1)))
    peers.set_leader(leader)
    for expected_count in expected_counts:
        assert scheduler.handle_pilot_message.call_count == expected_count
        assert scheduler.handle_agent_message.called != has_gateways
        peers.deliver(Output([], [], [], [], []))
    assert scheduler.handle_agent_message.call_count == 1


def test_new_leader_with_gateways_greets_the_nodes_of_runs_before_free_and_pilots_nodes():
    peers, leader = Peers(ClusterClock(), has_gateways=True), MagicMock()
    ledger, names = leader.scheduler.ledger, ["job_node", "free_node", "pilot_node"]
    ledger.open_runs = {"job:a": Mock(nodes=["job_node"], starting_rank_count=0)}
    ledger.iterate_unowned_nodes.return_value = [SimpleNamespace(name="free_node")]
    for name in names:
        peers.handle_message(Mock(peer=Identity("agent", name)), AgentHello("boot", NodeDescription("", 1)))
    peers.set_leader(leader)
    assert [call.args[0] for call in leader.scheduler.handle_agent_message.call_args_list] == names
