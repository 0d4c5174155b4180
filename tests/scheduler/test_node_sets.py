"""The stored sets of nodes always load as the nodes that the leaders have committed."""

import random
import sys

import pytest
from msgspec.structs import replace

from nodelease.config import SchedulerReplica
from nodelease.protocol.node import NodeDescription
from nodelease.scheduler.entities import Node
from nodelease.scheduler.ownership.node_records import build_record
from nodelease.scheduler.ownership.states import Drain, Fenced, Loan, Owned, Reclaiming
from nodelease.scheduler.records import NODE_PREFIX, NODE_SET_VERSION, encode_record
from nodelease.scheduler.service import node_set_log
from nodelease.scheduler.service.ledger_codec import LedgerCodec
from nodelease.scheduler.service.standby import Standby
from tests.scheduler.harness import DESCRIPTION, Cluster
from tests.scheduler.test_driver import PausedLeader


class Store:
    def __init__(self):
        self.values, self.unseen_changes, self._term = {}, {}, 0
        self.start_term(Standby({}))

    def start_term(self, standby):
        self._term += 1
        self.codec = codec = LedgerCodec()
        standby.list_records(codec)
        codec.node_sets, self.nodes = (standby.node_sets, standby.node_index.nodes)
        codec.node_sets.start_term(self._term)

    def commit(self, nodes, removed_names=()):
        self.nodes.update((node.name, node) for node in nodes)
        puts, deleted_keys = self.codec.encode_changes(
            [], [NODE_PREFIX + name for name in removed_names], nodes
        )
        self.values = {key: value for key, value in self.values.items() if key not in deleted_keys} | puts
        self.unseen_changes |= dict.fromkeys(deleted_keys) | puts
        return sum(map(len, puts.values()))

    def load(self):
        standby = Standby({})
        standby.replace_values(self.values)
        return standby

    def list_records(self):
        return list(self.values.values())


def describe_nodes(nodes):
    return {name: encode_record(build_record(node)) for name, node in nodes.items()}


def load_nodes(standby):
    standby.apply_pending_changes(sys.maxsize)
    return describe_nodes(standby.node_index.nodes)


def change_node(node, epoch, generator):
    """Few nodes differ from the others of their commit, and each in any field."""

    def draw_value(*values):
        return generator.choices(values, [20] + [1] * (len(values) - 1))[0]

    grant = (epoch, draw_value(0, 1), "job:a", draw_value(5.0, 6.0))
    fence = Fenced(epoch, 0, 1.0, draw_value(2.0, 3.0), draw_value(15, 2))
    owned = draw_value(Owned(*grant, None), Owned(*grant, Loan("a", 1)), Reclaiming(*grant, None, "b", 4.0))
    node.granted_boot_id = f"boot{generator.randrange(9)}"
    node.state = fence if epoch % 2 else owned
    node.demand_id = "b" if isinstance(node.state, Reclaiming) else draw_value(None, "c")
    node.drain, node.preferred_pilot = draw_value(None, Drain("d", 7.0)), draw_value(None, "e", "f")
    node.has_open_notice = draw_value(False, True)
    node.description = draw_value(node.description, NodeDescription("host:1", epoch))


@pytest.mark.parametrize("seed", range(20))
def test_new_leaders_and_lagging_followers_load_the_committed_nodes(seed, monkeypatch):
    monkeypatch.setattr(node_set_log, "MIN_REWRITTEN_NODE_COUNT", 4)
    generator, store, follower = random.Random(seed), Store(), Standby({})
    for epoch in range(200):
        store.codec.node_sets.is_enabled |= epoch == 20
        names = generator.sample([f"n{index}" for index in range(30)], generator.choice([2, 4, 25]))
        removed_names = [
            name for name in names[:1] if generator.random() < 0.3 and store.nodes.pop(name, None)
        ]
        nodes = [store.nodes.get(name) or Node(name, replace(DESCRIPTION), None) for name in names[1:]]
        for node in nodes:
            change_node(node, epoch, generator)
        store.commit(nodes, removed_names)
        expected = describe_nodes(store.nodes)
        assert load_nodes(store.load()) == expected
        if generator.random() < 0.3:
            follower.add_changes(store.unseen_changes)
            store.unseen_changes = {}
            follower.apply_pending_changes(generator.choice([0, 10, 40]))
        if generator.random() < 0.1:
            follower.add_changes(store.unseen_changes)
            assert load_nodes(follower) == expected
            store.start_term(generator.choice([follower, store.load()]))
            follower, store.unseen_changes = store.load(), {}
    assert len(store.list_records()) <= 2 * len(store.nodes)


def fence_nodes(store, names, epoch):
    nodes = [store.nodes.get(name) or Node(name, DESCRIPTION, None) for name in names]
    for node in nodes:
        node.state = Fenced(epoch, 0, 1.0, 1.0, 15)
    return store.commit(nodes)


def test_set_costs_little_more_than_its_names_and_the_stored_sets_follow_the_nodes():
    store, names = Store(), [f"node{index:04}" for index in range(500)]
    store.codec.node_sets.is_enabled = True
    fence_nodes(store, names, 1)
    first_bytes = sum(map(len, store.list_records()))
    assert fence_nodes(store, names, 2) < 10 * len(names)
    for index in range(100):  # Each set keeps one node.
        fence_nodes(store, names[index:], 3 + index)
    assert sum(map(len, store.list_records())) < 2 * first_bytes


def test_release_0_5_0_reads_every_record_until_sets_are_enabled():
    store = Store()
    fence_nodes(store, ["a", "b"], 1)
    assert {value[0] for value in store.list_records()} == {1}
    store.codec.node_sets.is_enabled = True
    fence_nodes(store, ["a", "b"], 2)
    assert {value[0] for value in store.list_records()} == {1, NODE_SET_VERSION}


@pytest.mark.parametrize(
    ("versions", "is_enabled"),
    [
        ({}, False),
        ({"b": NODE_SET_VERSION}, False),
        ({"b": NODE_SET_VERSION, "c": 1}, False),
        (dict.fromkeys("bc", NODE_SET_VERSION), True),
    ],
)
def test_sets_are_enabled_only_once_every_other_replica_reads_them(versions, is_enabled):
    leader = PausedLeader()
    leader._config = replace(
        leader._config, scheduler=[SchedulerReplica(n, f"{n}:1", f"{n}:2") for n in "abc"]
    )
    leader.apply_format_versions(versions)
    assert leader.codec.node_sets.is_enabled == is_enabled


def test_victims_of_one_request_share_the_epoch_of_their_fence():
    cluster = Cluster(6)
    cluster.start_pilot("a", 3)
    cluster.start_pilot("b", 3)
    grant_epoch = max(agent.epoch for agent in cluster.agents.values())
    cluster.request_urgent(6)
    [epoch] = {agent.revocations[-1].epoch for agent in cluster.agents.values()}
    assert epoch > grant_epoch


def test_fence_passes_the_epoch_of_an_agent_that_is_ahead_of_the_ledger():
    cluster = Cluster(2)
    first_agent, second_agent = cluster.agents.values()
    first_agent.epoch, second_agent.epoch = 100, 101  # The fence of the first has epoch 101.
    for name in cluster.agents:
        cluster.send_report(name)
    cluster.advance_time(0.1)
    assert (first_agent.epoch, second_agent.epoch) == (101, 102)
