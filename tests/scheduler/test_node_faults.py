"""A pilot's report of a faulty node takes it out of use, within limits."""

from nodelease.protocol.allocation import Release
from nodelease.protocol.resources import NodeSelection
from tests.scheduler.harness import Cluster


def release_as_faulty(cluster, pilot_name, count):
    epochs = {grant.node: grant.epoch for grant in cluster.allocations[pilot_name].nodes[:count]}
    cluster.send_as_pilot(pilot_name, Release(epochs, "faulty", "3 tasks failed"))
    cluster.advance_time(1)
    return list(epochs)


def get_drain_reasons(cluster):
    return {node.name: node.reason for node in cluster.view.list_nodes() if node.state == "drained"}


def test_faulty_node_is_out_of_use_until_the_report_expires_also_after_a_failover():
    cluster = Cluster(4, fault_exclusion_s=100)
    cluster.start_pilot("a", 4)
    (node,) = release_as_faulty(cluster, "a", 1)
    cluster.elect_leader()
    cluster.advance_time(90)
    assert get_drain_reasons(cluster) == {node: "faulty, reported by pilot:a: 3 tasks failed"}
    cluster.advance_time(20)
    assert len(cluster.list_nodes_of("pilot:a")) == 4


def test_pilots_of_one_user_exclude_at_most_5_percent_of_the_nodes():
    cluster = Cluster(40)
    for name in ("a", "b"):
        cluster.start_pilot(name, 20)
    for name in ("a", "b", "a"):
        release_as_faulty(cluster, name, 20)
    assert len(get_drain_reasons(cluster)) == 2


def test_expiry_of_a_report_does_not_end_an_administrators_drain():
    cluster = Cluster(4, fault_exclusion_s=100)
    cluster.start_pilot("a", 4)
    (node,) = release_as_faulty(cluster, "a", 1)
    cluster.scheduler.drain_nodes(NodeSelection(nodes=[node], reason="new disk"), cluster.now_s)
    cluster.advance_time(200)
    assert get_drain_reasons(cluster) == {node: "new disk"}


def test_report_for_an_earlier_epoch_has_no_effect():
    cluster = Cluster(4)
    cluster.start_pilot("a", 4)
    grant = cluster.allocations["a"].nodes[0]
    cluster.send_as_pilot("a", Release({grant.node: grant.epoch - 1}, "faulty", "3 tasks failed"))
    cluster.advance_time(1)
    assert len(cluster.list_nodes_of("pilot:a")) == 4
