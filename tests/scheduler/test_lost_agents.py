"""Runs and dry runs whose agents stop, fall silent or report to a new leader."""

import pytest
from msgspec.structs import replace

from nodelease.protocol.resources import UrgentSpec
from tests.scheduler import test_supervision
from tests.scheduler.harness import COMMAND
from tests.scheduler.test_supervision import TIMEOUTS, RankAgent

cluster = test_supervision.cluster


def report_shutdown(cluster, name):
    """Send the last report of an agent that has killed its processes, and that ignores later messages."""
    agent = cluster.agents[name]
    agent.has_unkillable_process, agent.is_muted = False, True
    report = replace(agent.build_report(cluster.now_s), is_stopping=True)
    cluster.scheduler.handle_agent_message(name, report, cluster.now_s)
    cluster.advance_time(0)


@pytest.mark.parametrize("node_count", [1, 2])
def test_run_whose_nodes_are_all_silent_fails_after_the_node_lease(cluster, node_count):
    run_id, nodes = cluster.start_run("job", node_count)
    for name in nodes:
        cluster.agents[name].is_muted = True
    cluster.run_for(TIMEOUTS.node_lease_s + 1)
    assert cluster.get_states(run_id) == ("failed", ["lost"] * node_count)


def test_node_loss_after_a_failure_causes_no_restart(cluster):
    run_id, nodes = cluster.start_run("job", 2, restarts=1)
    cluster.report_fields(nodes[0], exit_code=3)
    cluster.run_for(5)
    cluster.agents[nodes[1]] = RankAgent("boot2")
    cluster.connect_agent(nodes[1])
    cluster.run_for(5)
    run = cluster.get_run(run_id)
    assert (run.state, run.restart_count) == ("failed", 0)
    assert run.reason.startswith(f"rank 0 on {nodes[0]}: exit code 3")


@pytest.mark.parametrize("is_first_node_first", [True, False])
def test_once_run_succeeds_after_an_outage_across_its_walltime(cluster, is_first_node_first):
    run_id, nodes = cluster.start_run("job", 4, is_once=True)
    cluster.agents[nodes[0]].exit_code = 0
    cluster.now_s = cluster.get_run(run_id).end_time + 1
    cluster.agents = dict(sorted(cluster.agents.items(), reverse=not is_first_node_first))
    cluster.elect_leader()
    cluster.run_for(2)
    assert cluster.get_run(run_id).state == "succeeded"


def test_stopping_agent_proves_the_end_of_a_cancelled_rank(cluster):
    run_id, [name] = cluster.start_run("job", 1)
    cluster.agents[name].has_unkillable_process = True
    cluster.scheduler.cancel_run(cluster.scheduler.get_run("job", run_id), cluster.now_s)
    cluster.advance_time(0)
    report_shutdown(cluster, name)
    assert cluster.get_states(run_id) == ("cancelled", ["killed"])


def test_request_is_not_committed_to_a_stopping_agent(cluster):
    cluster.start_pilot("a", 5)
    cluster.agents["n00"].has_unkillable_process = True
    run_id = cluster.request_urgent(1, deadline_s=4)
    assert cluster.agents["n00"].grant is None
    report_shutdown(cluster, "n00")
    cluster.run_for(4)
    assert cluster.get_states(run_id) == ("running", ["running"])


def test_dry_run_before_all_nodes_have_reported_is_not_feasible_without_nodes(cluster):
    _, nodes = cluster.start_run("job", 3)
    cluster.agents[max(cluster.agents.keys() - nodes)].is_muted = True
    cluster.elect_leader()
    spec = UrgentSpec(id="u", nodes=3, command=COMMAND, deadline_s=120, walltime_s=60)
    estimate = cluster.scheduler.estimate_urgent(spec, "user", cluster.now_s)
    assert not estimate.is_feasible and estimate.reason
