"""A loan is extended only while its node may stay with the borrower."""

from nodelease.protocol.resources import NodeSelection, PilotResize
from tests.scheduler.harness import Cluster

MAX_LOAN_S = 90


def create_cluster_with_loans():
    """The pilot `a` has 1 node and 4 on loan, while a job waits 3,000 s for those."""
    cluster = Cluster(8, max_loan_s=MAX_LOAN_S)
    cluster.start_pilot("a", 1, demand=1, max_nodes=8)
    cluster.submit_job(3, 3000)
    cluster.submit_job(7, 60)
    cluster.demands["a"] = 8
    cluster.publish_costs("a", {})
    cluster.advance_time(1)
    assert len(cluster.get_loans()) == 4
    return cluster


def test_loan_of_a_drained_node_ends_at_its_return_time():
    cluster = create_cluster_with_loans()
    (name, return_time_s), *other_loans = cluster.get_loans().items()
    cluster.scheduler.drain_nodes(NodeSelection(nodes=[name], grace_s=1), cluster.now_s)
    cluster.advance_time(return_time_s + 1 - cluster.now_s)
    assert cluster.get_loans().keys() == dict(other_loans).keys()


def test_loans_above_a_lowered_maximum_end_at_their_return_time():
    cluster = create_cluster_with_loans()
    cluster.scheduler.resize_pilot(cluster.scheduler.get_pilot("a"), PilotResize(max_nodes=2), cluster.now_s)
    cluster.advance_time(MAX_LOAN_S + 1)
    assert len(cluster.list_nodes_of("pilot:a")) == 2
