import asyncio
import math
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from nodelease.protocol.allocation import PilotHello, Renew
from nodelease.protocol.message import LeaderAnnouncement
from nodelease.protocol.node import AgentHello, NodeDescription, ProgramAnswer, RenewNode
from nodelease.protocol.resources import Principal, UrgentSpec
from nodelease.scheduler.agents.messages import AgentOpened
from nodelease.scheduler.core import Scheduler
from nodelease.scheduler.ownership.invariants import check_invariants
from nodelease.scheduler.service import peers as peers_module
from nodelease.scheduler.service.cluster_time import ClusterClock
from nodelease.scheduler.service.exception_history import REFUSAL_S
from nodelease.scheduler.service.ledger_codec import LedgerCodec
from nodelease.scheduler.service.peers import Peers
from nodelease.scheduler.service.table_links import LocalTable, TableLink
from nodelease.transport.connection import Connection
from nodelease.transport.tls import Identity
from tests.scheduler.harness import COMMAND, DESCRIPTION, Cluster

NODE_COUNT = 40
TIMEOUT_S = 12.0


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


def test_equal_answers_of_one_iteration_reach_the_leader_as_one_set():
    receiver, callbacks, names = Mock(), [], ["node0", "node1", "node2"]
    table = LocalTable(receiver, lambda: 0.0, callbacks.append)
    connections = [Mock(peer=Identity("agent", name), serial_number=i) for i, name in enumerate(names)]
    for connection in connections:
        table.handle_message(connection, AgentHello("boot", NodeDescription("", 1)))
    for query_id in (1, 2):
        for connection in connections:
            table.handle_message(connection, ProgramAnswer(query_id, ""))
        callbacks.pop()()
    assert callbacks == []
    calls = [call.args for call in receiver.handle_agent_messages.call_args_list]
    assert calls == [(names, ProgramAnswer(query_id, ""), 0, {}) for query_id in (1, 2)]


def test_exception_ends_the_term_and_its_sender_is_refused_after_the_second():
    clock, hello = Mock(read_clock_s=lambda: now_s), PilotHello("tomo", 1, "https://pilot")
    peers, now_s, leader = Peers(clock), 1000.0, Mock()
    peers._leader, leader.scheduler.handle_pilot_message.side_effect = leader, KeyError

    def connect_pilot():
        connection = Mock(peer=Identity("service", "host"))
        peers.handle_message(connection, hello)
        peers.handle_close(connection)
        return leader.discard_ledger.call_count, connection.close.called

    assert [connect_pilot() for _ in range(3)] == [(1, False), (2, True), (2, True)]
    now_s += REFUSAL_S
    leader.scheduler.handle_pilot_message.side_effect = None
    assert connect_pilot() == (2, False)


def raise_error(error):
    raise error


class Failover:
    """A follower of `cluster` with connections to its peers. It greets one agent a second."""

    def __init__(self, cluster):
        self.cluster, self.greeted_names, self._inbox = cluster, [], []
        self.clock = Mock(read_time_s=lambda: cluster.now_s, read_clock_s=lambda: cluster.now_s, offset_s=0.0)
        self.peers = Peers(self.clock)
        self.standby = self.peers.create_standby()
        self.standby.replace_values(cluster.store)
        self.standby.apply_pending_changes(len(cluster.store))
        self.connections = {}
        for name, agent in cluster.agents.items():
            self._connect_peer("agent", name, AgentHello(agent.boot_id, agent.description))
        for name, process in cluster.processes.items():
            self._connect_peer("service", name, PilotHello(name, process.incarnation, "https://pilot"))

    def _connect_peer(self, role, name, hello):
        connection = self.connections[name] = Mock(
            peer=Identity(role, name), serial_number=len(self.connections)
        )
        connection.send = lambda message, *_: self._inbox.append((name, message))
        self.send_message(name, hello)

    def send_message(self, name, message):
        connection = self.connections[name]
        self.peers.select_handler(connection.peer).on_message(connection, message)

    def close_connection(self, name):
        connection = self.connections[name]
        self.peers.select_handler(connection.peer).on_close(connection)

    def start_term(self):
        config, records = self.cluster.config, self.standby.list_records(LedgerCodec())
        timeouts = replace(config.timeouts, node_timeout_s=TIMEOUT_S, pilot_lease_s=TIMEOUT_S)
        self.scheduler = Scheduler(
            replace(config, timeouts=timeouts), 9, records, self.cluster.now_s, 0, self.standby.node_index
        )
        leader = Mock(scheduler=self.scheduler, clock=self.clock, authority_end_s=math.inf)
        leader.is_ledger_discarded, leader.discard_ledger = False, raise_error
        self.peers.set_leader(leader)
        return self.scheduler.ledger

    def run_steps(self, count, interval_s):
        for _ in range(count):
            self.cluster.now_s += interval_s
            self.peers.deliver(self.scheduler.run_step(self.cluster.now_s))
            check_invariants(self.scheduler.ledger)
            inbox, self._inbox = self._inbox, []
            for name, message in inbox:
                if isinstance(message, LeaderAnnouncement):
                    if message.peer_clock_s is None:  # Otherwise it is a repetition.
                        self.greeted_names.append(name)
                elif name in self.cluster.agents:
                    self.cluster.agents[name].apply_message(message)
            for name in self.greeted_names:
                agent = self.cluster.agents.get(name)
                message = replace(agent.build_report(self.cluster.now_s), term=9) if agent else Renew(0.0, 0)
                self.send_message(name, message)


@pytest.fixture
def cluster(monkeypatch):
    for name in ("GREETINGS_PER_SECOND", "MIN_GREETING_BATCH_SIZE", "MAX_GREETING_BATCH_SIZE"):
        monkeypatch.setattr(peers_module, name, 1)
    return Cluster(NODE_COUNT)


def test_new_leader_greets_the_nodes_of_a_request_at_once(cluster):
    cluster.start_pilot("a", NODE_COUNT)
    failover = Failover(cluster)
    failover.start_term()
    spec = UrgentSpec(id="u", nodes=5, command=COMMAND, deadline_s=5, walltime_s=9, grace_s=0)
    failover.scheduler.request_urgent(spec, Principal("user", "admin"), cluster.now_s)
    failover.run_steps(3, 0.001)
    assert len(cluster.list_nodes_of("urgent:u")) == 5
    assert sorted(failover.greeted_names) == ["a", *cluster.list_nodes_of("urgent:u")]


def test_no_timeout_runs_for_a_connected_peer_before_its_greeting(cluster):
    job_nodes = cluster.get_run(cluster.submit_job(4, 1000, kill_on_failure=True)).nodes
    cluster.start_pilot("a", 16)
    free_nodes = [name for name, agent in cluster.agents.items() if agent.grant is None]
    failover = Failover(cluster)
    ledger, event_count = failover.start_term(), len(cluster.scheduler.ledger.events)
    failover.run_steps(2 * NODE_COUNT, 1.0)
    assert len(free_nodes) > TIMEOUT_S
    assert failover.greeted_names[: len(free_nodes) + 5] == [*free_nodes, "a", *job_nodes]
    assert sorted(failover.greeted_names) == ["a", *cluster.agents]
    assert list(ledger.events)[event_count:] == []
    assert not ledger.quarantined_nodes


@pytest.mark.parametrize(
    ("link_silence_s", "node_index", "is_lost"), [(0.1, 0, True), (3.0, 0, False), (3.0, 1, True)]
)
def test_silence_of_a_gateway_is_not_that_of_its_ranks(link_silence_s, node_index, is_lost):
    """The first node is silent, and the gateway has the agent with `node_index`."""
    cluster = Cluster(4)
    job_id = cluster.submit_job(2, 1000, kill_on_failure=True)
    failover = Failover(cluster)
    ledger = failover.start_term()
    failover.run_steps(3, 1.0)
    failover.greeted_names.remove(cluster.get_run(job_id).nodes[0])
    failover.run_steps(int(TIMEOUT_S) - 2, 1.0)
    link = Mock(agents={0: failover.connections[cluster.get_run(job_id).nodes[node_index]]})
    for check_count in range(1, 7):
        failover.peers.record_link_silence(link, link_silence_s * check_count / 6, link_silence_s / 6)
    failover.run_steps(4, 1.0)
    assert ("lost" in ledger.runs[f"job:{job_id}"].record.rank_states) == is_lost
    failover.run_steps(3, 1.0)
    assert "lost" in ledger.runs[f"job:{job_id}"].record.rank_states


def test_terms_do_not_reach_a_connection_that_has_opened_during_their_commit():
    """Its gateway would renew the lease, and a fence would send no Revoke before the leader has a report."""
    cluster = Cluster(2)
    cluster.start_pilot("a", 2)
    failover = Failover(cluster)
    failover.start_term()
    failover.run_steps(1, 0.1)
    output = failover.scheduler.run_step(cluster.now_s)
    link = TableLink(Mock(), Mock(), failover.peers)
    link.handle_message(AgentOpened(99, "n00", cluster.now_s, AgentHello("boot1", DESCRIPTION)))
    assert [terms.agents for terms in output.terms if isinstance(terms.message, RenewNode)] == [
        ["n00", "n01"]
    ]
    failover.peers.deliver(output)
    assert [type(call.args[0].message) for call in link.send.call_args_list] == [LeaderAnnouncement]


def test_connected_node_that_never_reports_is_quarantined(cluster):
    cluster.start_pilot("a", NODE_COUNT)
    failover = Failover(cluster)
    failover.connections["n07"].send = lambda *_: None
    ledger = failover.start_term()
    failover.run_steps(2 * NODE_COUNT, 1.0)
    assert [node.name for node in ledger.quarantined_nodes] == ["n07"]


def test_only_a_node_whose_agent_is_unchanged_and_connected_is_usable_before_its_report(cluster):
    cluster.start_pilot("a", NODE_COUNT)
    cluster.agents["n00"].boot_id = "boot2"
    cluster.agents["n01"].description = NodeDescription("host:2", slots=1)
    failover = Failover(cluster)
    failover.close_connection("n02")
    ledger = failover.start_term()
    failover.close_connection("n03")
    assert [node.name for node in ledger.quarantined_nodes] == ["n00", "n01", "n02", "n03"]
