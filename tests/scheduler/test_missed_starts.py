"""A node that fails between its last answer and its rank's start."""

import pytest

from tests.scheduler.test_supervision import RankAgent, SupervisedCluster


def request_beside_a_stopping_agent():
    """The agent of n00 stops when its Grant arrives. Three idle nodes and 30 s remain."""
    cluster = SupervisedCluster(5)
    cluster.agents["n00"].is_muted_from_grant = True
    run_id, nodes = cluster.start_run("urgent", 2, deadline_s=30)
    cluster.run_for(31)
    return cluster.get_run(run_id), nodes


def test_request_without_the_start_of_one_rank_is_not_granted_on_that_node():
    request, first_nodes = request_beside_a_stopping_agent()
    assert "n00" in first_nodes
    assert request.status == "unavailable" or "n00" not in request.nodes


@pytest.mark.parametrize("fields", [{}, {"is_once": True}, {"restarts": 1}])
@pytest.mark.parametrize("node_count", [1, 2])
def test_request_whose_ranks_are_all_lost_before_their_start_is_not_granted(node_count, fields):
    cluster = SupervisedCluster(node_count)
    for agent in cluster.agents.values():
        agent.is_muted_from_grant = True
    run_id, nodes = cluster.start_run("urgent", node_count, deadline_s=30, **fields)
    for name in nodes:
        cluster.agents[name] = RankAgent("boot2")
        cluster.agents[name].is_muted_from_grant = True
        cluster.connect_agent(name)
        cluster.send_report(name)
    cluster.run_for(1)
    assert cluster.get_run(run_id).status == ("pending" if "restarts" in fields else "unavailable")
    cluster.elect_leader()
    assert cluster.get_run(run_id).status != "granted"


def test_request_is_granted_once_its_restart_runs():
    cluster = SupervisedCluster(1)
    cluster.agents["n00"].is_muted_from_grant = True
    run_id, _ = cluster.start_run("urgent", 1, deadline_s=30, restarts=1)
    cluster.agents["n00"] = RankAgent("boot2")
    cluster.connect_agent("n00")
    cluster.run_for(1)
    assert (cluster.get_run(run_id).status, cluster.get_run(run_id).restart_count) == ("granted", 1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the nodes of a committed grant are final")
def test_idle_node_replaces_one_whose_agent_stops_before_the_start():
    request, _ = request_beside_a_stopping_agent()
    assert (request.status, [rank.state for rank in request.ranks]) == ("granted", ["running", "running"])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a node's report confirms its start")
def test_request_whose_ranks_all_run_is_granted_by_its_deadline():
    cluster = SupervisedCluster(2)
    agent, send_report = cluster.agents["n00"], cluster.send_report
    cluster.send_report = lambda name: None if name == "n00" and agent.grant else send_report(name)
    run_id, nodes = cluster.start_run("urgent", 2, deadline_s=5)
    cluster.run_for(5)
    if not all(cluster.agents[name].grant for name in nodes):
        pytest.fail("a rank has not started")
    assert cluster.get_run(run_id).status == "granted"
