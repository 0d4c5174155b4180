"""A node that fails between its last answer and its rank's start."""

import pytest

from tests.scheduler.test_supervision import SupervisedCluster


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the nodes of a committed grant are final")
def test_idle_node_replaces_one_whose_agent_stops_before_the_start():
    request, _ = request_beside_a_stopping_agent()
    assert (request.status, [rank.state for rank in request.ranks]) == ("granted", ["running", "running"])
