"""A request that gives back some of its nodes."""

import pytest

from nodelease.protocol.errors import ConflictError, InvalidInputError
from tests.scheduler.harness import Cluster


@pytest.fixture
def cluster():
    cluster = Cluster(4)
    cluster.start_pilot("donor", 4)
    return cluster


def release_nodes(cluster, request_id, names):
    cluster.scheduler.release_nodes(cluster.scheduler.get_run("urgent", request_id), names, cluster.now_s)
    cluster.advance_time(0.5)


def list_rank_states(cluster, request_id):
    return [rank.state for rank in cluster.get_run(request_id).ranks]


def finish_ranks(cluster, request_id):
    for name in cluster.list_nodes_of(f"urgent:{request_id}"):
        cluster.agents[name].exit_code = 0
        cluster.send_report(name)
    cluster.advance_time(0.5)


@pytest.mark.parametrize("fields", [{}, {"is_once": True}, {"kill_on_failure": True}], ids=str)
def test_other_ranks_go_on_and_decide_the_result(cluster, fields):
    request_id = cluster.request_urgent(4, **fields)
    for _ in range(2):
        release_nodes(cluster, request_id, ["n01", "n03"])
    assert list_rank_states(cluster, request_id) == ["running", "killed", "running", "killed"]
    assert cluster.list_nodes_of("pilot:donor") == ["n01", "n03"]
    finish_ranks(cluster, request_id)
    request = cluster.get_run(request_id)
    assert (request.status, request.state) == ("granted", "succeeded")
    assert request.reason == "it was released early on 2 nodes"


def test_rank_is_killed_only_once_that_is_proven_also_across_failover(cluster):
    request_id = cluster.request_urgent(4, kill_on_failure=True)
    cluster.agents["n02"].has_unkillable_process = True
    release_nodes(cluster, request_id, ["n02"])
    cluster.elect_leader()
    assert list_rank_states(cluster, request_id) == ["running"] * 4
    cluster.scheduler.extend_run(cluster.scheduler.get_run("urgent", request_id), 200, cluster.now_s)
    cluster.agents["n02"].has_unkillable_process = False
    cluster.send_report("n02")
    cluster.advance_time(0.5)
    assert list_rank_states(cluster, request_id) == ["running", "running", "killed", "running"]


def restart_agent(cluster, name):
    agent = cluster.agents[name]
    agent.boot_id, agent.epoch, agent.grant, agent.has_unkillable_process = "boot2", 0, None, False
    cluster.connect_agent(name)
    cluster.send_report(name)
    cluster.advance_time(2)


def test_loss_of_released_node_is_no_failure_and_restart_omits_it(cluster):
    request_id = cluster.request_urgent(4, restarts=1)
    cluster.agents["n02"].has_unkillable_process = True
    release_nodes(cluster, request_id, ["n02"])
    restart_agent(cluster, "n02")
    assert list_rank_states(cluster, request_id) == ["running", "running", "lost", "running"]
    restart_agent(cluster, "n00")
    assert list_rank_states(cluster, request_id) == ["running"] * 3


@pytest.mark.parametrize(("exit_code", "expected_state"), [(0, "succeeded"), (7, "failed")])
def test_ended_ranks_decide_the_result_after_release_of_the_last_open_one(cluster, exit_code, expected_state):
    request_id = cluster.request_urgent(2)
    first_name, last_name = cluster.get_run(request_id).nodes
    cluster.agents[first_name].exit_code = exit_code
    cluster.send_report(first_name)
    release_nodes(cluster, request_id, [last_name])
    assert cluster.get_run(request_id).state == expected_state


def test_release_of_every_rank_cancels_the_request(cluster):
    request_id = cluster.request_urgent(2)
    release_nodes(cluster, request_id, cluster.get_run(request_id).nodes)
    assert cluster.get_run(request_id).state == "cancelled"


def test_release_that_would_end_the_other_ranks_is_rejected(cluster):
    once_id, world_id = cluster.request_urgent(2, is_once=True), cluster.request_urgent(2)
    cluster.scheduler.get_run("urgent", world_id).record.is_world = True
    with pytest.raises(ConflictError, match="runs the command"):
        release_nodes(cluster, once_id, cluster.get_run(once_id).nodes[:1])
    with pytest.raises(ConflictError, match="MPI world"):
        release_nodes(cluster, world_id, cluster.get_run(world_id).nodes[1:])
    with pytest.raises(ConflictError, match="waiting for its nodes"):
        release_nodes(cluster, cluster.request_urgent(2), ["n00"])


def test_malformed_node_name_is_invalid_input(cluster):
    request_id = cluster.request_urgent(4)
    with pytest.raises(InvalidInputError, match="not a valid name"):
        release_nodes(cluster, request_id, ["n01", "["])
    assert list_rank_states(cluster, request_id) == ["running"] * 4
