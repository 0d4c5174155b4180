"""The time that a request leaves for its refusal to reach the client, and for its command to load."""

import pytest

from nodelease.protocol.clock import PeerClock
from tests.scheduler.harness import Cluster
from tests.scheduler.test_supervision import TIMEOUTS, SupervisedCluster


def assert_refusal_after(cluster, deadline_s, expected_wait_s):
    run_id = cluster.request_urgent(4, deadline_s=deadline_s)
    cluster.run_for(deadline_s)
    run = cluster.get_run(run_id)
    assert (run.status, run.secured_node_count) == ("refused", 3)
    assert run.end_time - run.submit_time == pytest.approx(expected_wait_s, abs=0.01)


@pytest.mark.parametrize(("deadline_s", "expected_wait_s"), [(5, 3.5), (10, 7), (120, 117)])
def test_request_that_waits_for_a_job_leaves_time_for_its_refusal(deadline_s, expected_wait_s):
    cluster = SupervisedCluster(4)
    cluster.start_run("job", 1)
    assert_refusal_after(cluster, deadline_s, expected_wait_s)


@pytest.mark.parametrize(("deadline_s", "expected_wait_s"), [(5, 4.25), (6, 5), (10, 7)])
def test_request_that_waits_for_a_lost_node_leaves_time_for_its_refusal(deadline_s, expected_wait_s):
    cluster = SupervisedCluster(4)
    cluster.agents["n00"].is_muted = True
    cluster.run_for(TIMEOUTS.node_timeout_s + 2)
    assert_refusal_after(cluster, deadline_s, expected_wait_s)


def test_nodes_stop_starting_the_command_before_the_deadline():
    cluster = Cluster(1)
    deadline_time_s = cluster.now_s + 30
    [name] = cluster.get_run(cluster.request_urgent(1, deadline_s=30)).nodes
    agent_clock = PeerClock()
    agent_clock.record_reading(cluster.now_s, cluster.now_s)
    deadline_at_s = agent_clock.convert_time(deadline_time_s)
    assert deadline_at_s - cluster.agents[name].grant.rank_command.start_by_s == pytest.approx(0.5, abs=0.01)


def test_request_waits_for_a_walltime_that_ends_shortly_before_its_cutoff():
    cluster = Cluster(2)
    cluster.request_urgent(2, walltime_s=8)
    run_id = cluster.request_urgent(2, deadline_s=10)
    cluster.advance_time(9)
    assert cluster.get_run(run_id).status == "granted"


@pytest.mark.parametrize(("end_s", "expected_answer"), [(116, ("granted", 2)), (118, ("refused", 0))])
def test_request_gets_nodes_whose_work_ends_3_s_before_its_deadline(end_s, expected_answer):
    cluster = Cluster(2)
    holder_id = cluster.request_urgent(2, walltime_s=600)
    run_id = cluster.request_urgent(2, deadline_s=120)
    cluster.advance_time(end_s)
    cluster.finish_run(holder_id)
    cluster.advance_time(120 - end_s)
    run = cluster.get_run(run_id)
    assert (run.status, run.secured_node_count) == expected_answer
    assert len(cluster.list_nodes_of(f"urgent:{run_id}")) == run.secured_node_count
