"""A loan is extended only while its node may stay with the borrower."""

from collections import Counter

import pytest

from nodelease.protocol.resources import NodeSelection, PilotResize
from nodelease.scheduler.planning import loans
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


def test_one_plan_extends_a_limited_number_of_loans_and_later_plans_the_others(monkeypatch):
    cluster = Cluster(16, max_loan_s=MAX_LOAN_S)
    for name in "abcd":
        cluster.start_pilot(name, 1, demand=1, max_nodes=3)
    cluster.submit_job(4, 3000)
    cluster.submit_job(12, 60)
    for name in "abcd":
        cluster.demands[name] = 3
        cluster.publish_costs(name, {})
    cluster.advance_time(1)
    monkeypatch.setattr(loans, "MAX_EXTENDED_NODE_COUNT", 2)
    cluster.advance_time(2 * MAX_LOAN_S)
    events, extended_counts = cluster.scheduler.ledger.events, Counter()
    for event in events:
        extended_counts[event.time_s] += len(event.nodes) * (event.kind == "extension_confirmed")
    assert max(extended_counts.values()) == 2
    assert sum(len(event.nodes) for event in events if event.kind == "loan_confirmed") == 8
    assert len(cluster.get_loans()) == 8


def test_loans_above_a_lowered_maximum_end_at_their_return_time():
    cluster = create_cluster_with_loans()
    cluster.scheduler.resize_pilot(cluster.scheduler.get_pilot("a"), PilotResize(max_nodes=2), cluster.now_s)
    cluster.advance_time(MAX_LOAN_S + 1)
    assert len(cluster.list_nodes_of("pilot:a")) == 2


@pytest.mark.parametrize(("remaining_s", "is_extension_expected"), [(12, True), (10, False)])
def test_extension_precedes_the_notice_by_the_longest_step(monkeypatch, remaining_s, is_extension_expected):
    """The notice begins 4 s before the return time, and a step at 100,000 nodes may take 5 s more."""
    monkeypatch.setattr("nodelease.config.Timeouts.compute_step_allowance_s", lambda *_: 5.0)
    cluster = Cluster(4)
    cluster.start_pilot("a", 1, demand=1, max_nodes=3, notice_s=2)
    job_id = cluster.submit_job(1, 60)
    cluster.submit_job(3, 60)
    cluster.demands["a"] = 3
    cluster.publish_costs("a", {})
    cluster.advance_time(1)
    former_loans = cluster.get_loans()
    assert len(former_loans) == 2
    cluster.advance_time(cluster.view.list_loans()[0].return_time - remaining_s - cluster.now_s)
    cluster.scheduler.extend_run(cluster.scheduler.get_run("job", job_id), 120, cluster.now_s)
    cluster.advance_time(0.5)
    assert cluster.get_loans().keys() == former_loans.keys()
    assert (cluster.get_loans() != former_loans) == is_extension_expected
