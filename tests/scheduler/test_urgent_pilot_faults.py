"""Urgent pilots whose nodes or leader fail, on virtual time."""

import pytest

from tests.scheduler.test_accounts import list_charges
from tests.scheduler.test_urgent_pilots import PilotCluster


def start_pending_resize():
    """Return the cluster, the id of a resize from 2 firm nodes to 3, and the name of a firm node."""
    cluster = PilotCluster(4)
    cluster.submit_job(2, 20)
    name = cluster.get_run(cluster.start_urgent("scan", 2)).nodes[0]
    request_id = cluster.resize_urgent("scan", 3)
    assert cluster.get_run(request_id).status == "pending"
    return cluster, request_id, name


@pytest.mark.parametrize("has_failover", [False, True])
def test_resize_replaces_a_firm_node_that_is_lost_while_it_is_pending(has_failover):
    cluster, request_id, lost_name = start_pending_resize()
    if has_failover:
        del cluster.agents[lost_name]
        cluster.elect_leader()
    else:
        cluster.agents[lost_name].is_muted = True
        cluster.scheduler.handle_agent_disconnect(lost_name, cluster.now_s)
    cluster.advance_time(25)
    answer = cluster.get_run(request_id)
    assert (answer.status, len(answer.nodes), lost_name in answer.nodes) == ("granted", 3, False)


def test_resize_is_granted_when_the_node_that_it_would_replace_rejoins():
    cluster = PilotCluster(3)
    cluster.submit_job(1, 1000)
    names = cluster.get_run(cluster.start_urgent("scan", 2)).nodes
    cluster.scheduler.handle_agent_disconnect(names[0], cluster.now_s)
    request_id = cluster.resize_urgent("scan", 2, max_nodes=3)
    assert cluster.get_run(request_id).status == "pending"
    cluster.connect_agent(names[0])
    cluster.advance_time(0.1)
    answer = cluster.get_run(request_id)
    assert (answer.status, answer.nodes) == ("granted", names)


def test_offered_nodes_of_an_urgent_pilot_are_charged_across_a_failover():
    cluster = PilotCluster(3)
    cluster.demands["scan"] = 3
    cluster.submit_job(1, 10)
    cluster.start_urgent("scan", 2, max_nodes=3, walltime_s=100)
    cluster.advance_time(15)
    cluster.elect_leader()
    cluster.advance_time(100)
    assert list_charges(cluster)["pilot:scan"].node_s == pytest.approx(90, abs=1)
