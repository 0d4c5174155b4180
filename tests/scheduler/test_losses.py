"""The attribution of the work that pilots lose to the urgent requests that caused it."""

import pytest

from nodelease.protocol.allocation import NodeLoss, Renew
from tests.scheduler.harness import Cluster


@pytest.fixture
def cluster():
    cluster = Cluster(3)
    cluster.start_pilot("tomo", 3)
    cluster.epochs = {name: agent.epoch for name, agent in cluster.agents.items()}
    return cluster


def report_loss(cluster, node, slot_s, epoch=None):
    cluster.send_as_pilot(
        "tomo", Renew(0.0, 3, losses=[NodeLoss(node, epoch or cluster.epochs[node], slot_s)])
    )
    cluster.advance_time(0)


def get_loss(cluster, request_id):
    request = cluster.get_run(request_id)
    return request.lost_slot_s, request.is_loss_complete


def test_each_request_gets_the_loss_of_its_own_nodes_once(cluster):
    first, second = cluster.request_urgent(2), cluster.request_urgent(1)
    (node_a, node_b), [node_c] = cluster.get_run(first).nodes, cluster.get_run(second).nodes
    report_loss(cluster, node_b, 1000.0, epoch=cluster.epochs[node_b] + 100)
    for node, slot_s in ((node_a, 5.0), (node_a, 5.0), (node_c, 70.0)):
        report_loss(cluster, node, slot_s)
    assert get_loss(cluster, first) == ({"tomo": 5.0}, False)
    report_loss(cluster, node_b, 2.0)
    cluster.elect_leader()
    assert get_loss(cluster, first) == ({"tomo": 7.0}, True)
    assert get_loss(cluster, second) == ({"tomo": 70.0}, True)


def test_loss_stays_incomplete_after_a_failover_before_the_report(cluster):
    request_id = cluster.request_urgent(2)
    node_a, node_b = cluster.get_run(request_id).nodes
    report_loss(cluster, node_a, 5.0)
    cluster.elect_leader()
    report_loss(cluster, node_b, 2.0)
    assert get_loss(cluster, request_id) == ({"tomo": 5.0}, False)
