"""What a lookup says about a run whose nodes have stalled or were lost."""

import pytest
from msgspec.structs import replace

from tests.scheduler import test_supervision
from tests.scheduler.harness import Cluster
from tests.scheduler.test_supervision import TIMEOUTS, RankAgent

cluster = test_supervision.cluster


@pytest.mark.parametrize("has_agent_restart", [False, True])
@pytest.mark.parametrize(("answer_delay_s", "expected_restart_count"), [(0, 0), (1, 0), (None, 1)])
def test_new_leader_knows_whether_a_lost_node_has_outlived_the_first_failure(
    cluster, has_agent_restart, answer_delay_s, expected_restart_count
):
    run_id, nodes = cluster.start_run("job", 2, restarts=1)
    cluster.agents[nodes[1]].is_muted = answer_delay_s != 0
    cluster.advance_time(0.1)
    cluster.report_fields(nodes[0], exit_code=3)
    if answer_delay_s:
        cluster.run_for(answer_delay_s)
        cluster.report_fields(nodes[1])
    cluster.agents[nodes[1]].is_muted = True
    cluster.run_for(2)
    if has_agent_restart:
        cluster.agents[nodes[1]] = RankAgent("boot2")
    cluster.elect_leader()
    cluster.run_for(TIMEOUTS.node_timeout_s + 2)
    run = cluster.get_run(run_id)
    assert run.restart_count == expected_restart_count
    if not expected_restart_count:
        assert run.state == "failed" and run.reason.startswith(f"rank 0 on {nodes[0]}: exit code 3")


@pytest.mark.parametrize(("is_started", "expected_status"), [(True, "granted"), (False, "unavailable")])
def test_lookup_says_granted_only_after_a_start(cluster, is_started, expected_status):
    for agent in cluster.agents.values():
        agent.is_muted_from_grant = True
    run_id, [name] = cluster.start_run("urgent", 1, deadline_s=3)
    assert cluster.get_run(run_id).status == "pending"
    cluster.run_for(3)
    assert cluster.get_run(run_id).status == "unavailable"
    report = cluster.agents[name].build_report(cluster.now_s)
    report.epoch, report.is_started = cluster.scheduler.ledger.nodes[name].state.epoch, is_started
    report.state, report.end_reason = ("owned", None) if is_started else ("ended", "start_missed")
    cluster.scheduler.handle_agent_message(name, report, cluster.now_s)
    cluster.advance_time(0)
    cluster.elect_leader()
    assert cluster.get_run(run_id).status == expected_status


@pytest.mark.parametrize(
    ("is_started", "is_own_command", "expected_status"),
    [(True, True, "granted"), (False, True, "unavailable"), (True, False, "unavailable")],
)
def test_released_request_is_granted_only_after_a_start(cluster, is_started, is_own_command, expected_status):
    for agent in cluster.agents.values():
        agent.is_muted_from_grant = True
    run_id, [name] = cluster.start_run("urgent", 1, deadline_s=3)
    cluster.run_for(3)
    cluster.scheduler.cancel_run(run := cluster.scheduler.get_run("urgent", run_id), cluster.now_s)
    cluster.advance_time(0)
    report = cluster.agents[name].build_report(cluster.now_s)
    report.epoch, report.state = cluster.scheduler.ledger.nodes[name].state.epoch, "clean"
    report.is_started = is_started
    report.command_epoch = run.record.epoch if is_own_command else run.record.epoch - 1
    cluster.scheduler.handle_agent_message(name, report, cluster.now_s)
    cluster.advance_time(0)
    cluster.elect_leader()
    shown = cluster.get_run(run_id)
    assert (shown.status, shown.ranks[0].state) == (expected_status, "killed")


@pytest.mark.parametrize("is_lost", [False, True])
def test_request_is_granted_once_each_rank_has_started_or_lost_its_node(cluster, is_lost):
    cluster.agents["n01"].is_muted_from_grant = True
    run_id, _ = cluster.start_run("urgent", 5)
    cluster.advance_time(3)
    assert cluster.get_run(run_id).status == "pending"
    if is_lost:
        cluster.agents["n01"].is_unreachable = True
    else:
        cluster.agents["n01"].is_muted = cluster.agents["n01"].is_muted_from_grant = False
        cluster.connect_agent("n01")
    cluster.advance_time(3)
    assert cluster.get_run(run_id).status == "granted"
    cluster.agents["n00"].is_muted = True
    cluster.elect_leader()
    assert cluster.get_run(run_id).status == "granted"


def test_new_leader_awaits_the_node_of_a_starting_rank_until_its_timeout(cluster):
    cluster.agents["n01"].is_muted_from_grant = True
    run_id, _ = cluster.start_run("urgent", 5)
    cluster.agents["n01"].is_unreachable = True
    cluster.elect_leader()
    cluster.advance_time(TIMEOUTS.node_timeout_s - 0.5)
    assert cluster.get_run(run_id).status == "pending"
    cluster.advance_time(2)
    assert cluster.get_run(run_id).status == "granted"


def test_each_node_of_a_set_gets_its_own_variant_of_the_report():
    cluster = Cluster(3)
    job_id = cluster.submit_job(3, 100)
    report = cluster.agents["n00"].build_report(cluster.now_s)
    report.exit_code = 0
    variants = {"n01": replace(report, exit_code=7)}
    cluster.scheduler.handle_agent_messages(list(cluster.agents), report, cluster.now_s, variants=variants)
    assert cluster.scheduler.get_run("job", job_id).record.exit_codes == [0, 7, 0]
