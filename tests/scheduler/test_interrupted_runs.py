"""The result of a run whose walltime's warning has reached other processes than its main ones."""

import asyncio
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest

from nodelease.protocol.resources import Job, Principal
from nodelease.scheduler.api import routes
from nodelease.scheduler.api.overview_routes import OverviewRoutes
from tests.scheduler import test_supervision
from tests.scheduler.test_status_statements import create_call

cluster = test_supervision.cluster


def send_report(cluster, name, **fields):
    report = msgspec.structs.replace(cluster.agents[name].build_report(cluster.now_s), **fields)
    cluster.scheduler.handle_agent_message(name, report, cluster.now_s)
    cluster.advance_time(0)


@pytest.mark.parametrize(("exit_code", "expected_state"), [(0, "interrupted"), (3, "failed")])
def test_one_interrupted_rank_decides_the_state_also_after_an_election(cluster, exit_code, expected_state):
    run_id, nodes = cluster.start_run("job", 2)
    send_report(cluster, nodes[0], exit_code=0, is_interrupted=True, kill_reason="killed")
    cluster.run_for(1)
    cluster.elect_leader()
    cluster.report_fields(nodes[1], exit_code=exit_code)
    body = msgspec.json.encode(cluster.get_run(run_id))
    assert msgspec.json.decode(body)["state"] == "failed"  # A client of 0.5.0 knows no other state for it.
    job = msgspec.json.decode(body, type=Job)
    assert job.state == expected_state
    assert [(rank.exit_code, rank.reason) for rank in job.ranks] == [(0, "killed"), (exit_code, None)]
    assert expected_state in [event.kind for event in cluster.scheduler.ledger.events]


@pytest.mark.parametrize("kind", ["job", "urgent"])
def test_overview_and_replay_have_a_state_that_release_0_5_0_decodes(cluster, kind, monkeypatch):
    run_id, [name] = cluster.start_run(kind, 1)
    send_report(cluster, name, exit_code=0, is_interrupted=True)
    cluster.run_for(1)
    [run] = cluster.scheduler.ledger.runs.values()
    call = create_call(cluster, Principal(run.record.user, "admin"), target=Mock(call_id="retry"))
    call.leader.wait_until = AsyncMock()
    monkeypatch.setattr(routes, "wait_for_entry", AsyncMock(return_value=None))
    monkeypatch.setattr(routes, "_admit_run", Mock())
    call.scheduler = Mock(wraps=cluster.scheduler, ledger=cluster.scheduler.ledger)
    call.scheduler.submit_job.return_value = call.scheduler.request_urgent.return_value = run

    overview = asyncio.run(OverviewRoutes().get_overview(call))
    submit_run = routes._submit_job if kind == "job" else routes._request_urgent
    answer = asyncio.run(submit_run(call, Mock(id=run_id)))
    bodies = msgspec.to_builtins([*overview.jobs, *overview.requests, answer])
    assert [(body["state"], body["is_interrupted"]) for body in bodies] == [("failed", True)] * 2


def test_node_that_has_run_only_steps_reports_the_interruption_with_its_proof(cluster):
    run_id, nodes = cluster.start_run("job", 2, is_once=True)
    cluster.agents[nodes[1]].is_muted = True
    cluster.report_fields(nodes[0], exit_code=0)
    epoch = cluster.scheduler.ledger.nodes[nodes[1]].state.epoch
    send_report(cluster, nodes[1], epoch=epoch, state="clean", is_interrupted=True)
    cluster.run_for(1)
    assert cluster.get_run(run_id).is_interrupted


def test_restart_forgets_the_interruption(cluster):
    run_id, [name] = cluster.start_run("job", 1, restarts=1)
    send_report(cluster, name, is_interrupted=True)
    cluster.agents[name].is_muted = True
    cluster.run_for(test_supervision.TIMEOUTS.node_timeout_s + 3)
    assert cluster.get_run(run_id).restart_count == 1
    cluster.report_fields(cluster.get_run(run_id).nodes[0], exit_code=0)
    assert cluster.get_run(run_id).state == "succeeded"


@pytest.mark.parametrize(
    ("notice_s", "signal_target", "expected_state"),
    [(3599.5, "auto", "interrupted"), (3599.5, "main", "succeeded"), (60, "auto", "succeeded")],
)
def test_node_that_is_lost_after_the_warning_may_have_signalled_a_step(
    cluster, notice_s, signal_target, expected_state
):
    run_id, nodes = cluster.start_run("job", 2, is_once=True, notice_s=notice_s, signal_target=signal_target)
    cluster.agents[nodes[1]].is_muted = True
    cluster.report_fields(nodes[0], exit_code=0)
    cluster.run_for(test_supervision.TIMEOUTS.node_timeout_s + 3)
    job = msgspec.json.decode(msgspec.json.encode(cluster.get_run(run_id)), type=Job)
    assert (job.state, job.ranks[1].state) == (expected_state, "lost")


@pytest.mark.parametrize(("is_once", "exit_count"), [(True, 1), (False, 2)])
def test_warning_is_cancelled_once_every_main_process_has_exited(cluster, is_once, exit_count):
    _, nodes = cluster.start_run("job", 2, is_once=is_once, notice_s=60)
    for name in nodes[:exit_count]:
        assert [cluster.agents[each].grant.notice_s for each in nodes] == [60, 60]
        send_report(cluster, name, has_only_leftovers=True)
        cluster.run_for(0.1)
    assert [cluster.agents[each].grant.notice_s for each in nodes] == [0, 0]


@pytest.mark.parametrize("indices", [(0, 1), (1, 0)])
def test_other_nodes_of_a_script_that_has_exited_with_0_have_not_timed_out(cluster, indices):
    run_id, nodes = cluster.start_run("job", 2, is_once=True)
    cluster.run_for(cluster.get_run(run_id).walltime_s - 3)
    for name in nodes:
        cluster.agents[name].is_muted = True
    cluster.run_for(2.5)
    cluster.agents[nodes[1]].is_muted = False  # If the first node reports first, it must get its Revoke.
    fields = [{"exit_code": 0, "is_interrupted": True}, {}]
    for index in indices:
        send_report(cluster, nodes[index], state="ended", end_reason="end_time", **fields[index])
    cluster.run_for(1)
    job = msgspec.json.decode(msgspec.json.encode(cluster.get_run(run_id)), type=Job)
    assert (job.state, [rank.state for rank in job.ranks]) == ("interrupted", ["exited", "killed"])
