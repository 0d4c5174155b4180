"""A new leader does not wait again for a node that has long been silent."""

import pytest

from nodelease.config import Timeouts
from nodelease.scheduler.ledger import REJOIN_WAIT_S
from tests.scheduler.harness import Cluster
from tests.scheduler.test_supervision import TIMEOUTS, SupervisedCluster


def disconnect_agent(cluster, name):
    cluster.scheduler.handle_agent_disconnect(name, cluster.now_s)
    return cluster.agents.pop(name)


@pytest.mark.parametrize("has_returned", [False, True])
def test_queue_waits_after_a_failover_only_for_a_node_that_was_lost_recently(has_returned):
    cluster = Cluster(3)
    agent = disconnect_agent(cluster, "n02")
    cluster.advance_time(REJOIN_WAIT_S + 5)
    if has_returned:
        cluster.agents["n02"] = agent
        cluster.connect_agent("n02")
        cluster.advance_time(0.1)
        disconnect_agent(cluster, "n02")
    cluster.submit_job(3, 600)
    cluster.advance_time(0.1)
    cluster.elect_leader()
    assert cluster.scheduler.ledger.nodes["n02"].may_rejoin == has_returned
    if not has_returned:
        job_id = cluster.submit_job(1, 600)
        cluster.advance_time(5)
        assert cluster.get_run(job_id).state == "running"


def test_nodes_that_are_switched_off_hide_no_dead_rank_after_a_failover(monkeypatch):
    monkeypatch.setattr("tests.scheduler.harness.TIMEOUTS", Timeouts(pilot_lease_s=TIMEOUTS.outage_limit_s))
    cluster = SupervisedCluster(8)
    for name in list(cluster.agents)[3:]:
        disconnect_agent(cluster, name)
    cluster.run_for(TIMEOUTS.outage_limit_s + 5)
    run_id, nodes = cluster.start_run("job", 2, kill_on_failure=True)
    cluster.elect_leader()
    disconnect_agent(cluster, nodes[1])
    cluster.run_for(2 * TIMEOUTS.node_timeout_s)
    assert cluster.get_run(run_id).state == "failed"
