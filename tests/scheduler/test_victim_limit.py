"""A handoff whose victims are silent fences a bounded number of them, and still finds the live ones."""

import pytest

from tests.scheduler.harness import Cluster


def set_muted(cluster, names, *, is_muted):
    for name in names:
        cluster.agents[name].is_muted = is_muted
        if not is_muted:
            cluster.connect_agent(name)


def count_revoked_nodes(cluster, epochs):
    return sum(node.state.epoch != epochs[name] for name, node in cluster.scheduler.ledger.nodes.items())


def get_epochs(cluster):
    return {name: node.state.epoch for name, node in cluster.scheduler.ledger.nodes.items()}


@pytest.mark.parametrize("has_failover", [False, True])
def test_request_during_an_outage_empties_at_most_its_limit(has_failover):
    cluster = Cluster(40)
    cluster.start_pilot("a", 40)
    cluster.advance_time(2)
    epochs = get_epochs(cluster)
    set_muted(cluster, cluster.agents, is_muted=True)
    request_id = cluster.request_urgent(1, deadline_s=3000)
    cluster.advance_time(1000)
    if has_failover:
        cluster.elect_leader()
        for node in cluster.scheduler.ledger.nodes.values():  # As for agents that the standby had connected.
            cluster.scheduler.ledger.set_quarantine(node, None)
        cluster.advance_time(1000)
    set_muted(cluster, cluster.agents, is_muted=False)
    cluster.advance_time(1)
    assert cluster.get_run(request_id).status == "granted"
    assert count_revoked_nodes(cluster, epochs) <= 2 * 1 + 8


def test_request_is_granted_behind_more_silent_victims_than_its_limit():
    cluster = Cluster(40)
    cluster.start_pilot("a", 40)
    cluster.advance_time(2)
    epochs = get_epochs(cluster)
    for agent in list(cluster.agents.values())[:20]:
        agent.is_unreachable = True
    request_id = cluster.request_urgent(1)
    cluster.advance_time(30)
    assert cluster.get_run(request_id).status == "granted"
    assert count_revoked_nodes(cluster, epochs) <= 2 * 1 + 8


def test_job_during_an_outage_empties_at_most_its_limit():
    cluster = Cluster(30, reclaim_grace_s=0.001)
    cluster.start_pilot("a", 1, max_nodes=30)
    cluster.advance_time(2)
    epochs = get_epochs(cluster)
    set_muted(cluster, cluster.agents, is_muted=True)
    cluster.submit_job(1, 100)
    cluster.advance_time(20_000)
    assert 0 < count_revoked_nodes(cluster, epochs) <= 2 * 1 + 8


@pytest.mark.parametrize(("fault", "duration_s"), [("has_unkillable_process", 13), ("is_unreachable", 0.2)])
def test_victim_that_is_slow_but_in_time_gets_no_substitute(fault, duration_s):
    cluster = Cluster(8)
    cluster.start_pilot("a", 8)
    cluster.advance_time(2)
    epochs = get_epochs(cluster)
    setattr(cluster.agents["n00"], fault, True)
    cluster.request_urgent(1, deadline_s=20)
    cluster.advance_time(duration_s)
    assert count_revoked_nodes(cluster, epochs) == 1
