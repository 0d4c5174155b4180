"""Only the first node of an `is_once` request starts a command."""

import pytest

from tests.scheduler import test_supervision

cluster = test_supervision.cluster


def start_request(cluster, muted_names):
    for name in muted_names:
        cluster.agents[name].is_muted_from_grant = True
    run_id, nodes = cluster.start_run("urgent", 5, is_once=True, deadline_s=3)
    assert nodes[0] == "n00"
    return run_id


@pytest.mark.parametrize(("is_started", "expected_status"), [(True, "granted"), (False, "unavailable")])
def test_only_the_first_rank_makes_the_request_granted(cluster, is_started, expected_status):
    run_id = start_request(cluster, ["n00", "n01"])
    assert cluster.get_run(run_id).status == "pending"
    cluster.run_for(3)
    assert cluster.get_run(run_id).status == "unavailable"
    report = cluster.agents["n00"].build_report(cluster.now_s)
    report.epoch, report.is_started = cluster.scheduler.ledger.nodes["n00"].state.epoch, is_started
    report.state, report.end_reason = ("owned", None) if is_started else ("ended", "start_missed")
    cluster.scheduler.handle_agent_message("n00", report, cluster.now_s)
    cluster.advance_time(0)
    cluster.elect_leader()
    assert cluster.get_run(run_id).status == expected_status


def test_request_stays_granted_if_another_node_is_stopped_before_its_grant(cluster):
    run_id = start_request(cluster, ["n01"])
    cluster.report_fields("n00", exit_code=0)
    vars(cluster.agents["n01"]).update(is_muted=False, is_muted_from_grant=False)
    cluster.connect_agent("n01")
    cluster.run_for(1)
    request = cluster.get_run(run_id)
    assert (request.status, request.state, request.ranks[1].state) == ("granted", "succeeded", "killed")
