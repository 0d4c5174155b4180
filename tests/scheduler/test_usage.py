import asyncio
import contextlib

import pytest

from nodelease.protocol.allocation import Renew
from nodelease.scheduler.events import log as event_log
from nodelease.scheduler.owners.pilots import stop_pilot
from nodelease.scheduler.records import decode_records
from tests.scheduler.test_event_log import LoggedCluster


def run_event_log(monkeypatch, cluster, duration_s):
    end_time_s = cluster.now_s + duration_s

    async def advance_time(delay_s):
        if cluster.now_s >= end_time_s:
            raise asyncio.CancelledError
        cluster.advance_time(delay_s)
        cluster.send_as_pilot("tomo", Renew(0.0, 1, task_counts={"queued": 1}, completed_slot_s=40))

    with monkeypatch.context() as patch, contextlib.suppress(asyncio.CancelledError):
        patch.setattr(asyncio, "sleep", advance_time)
        asyncio.run(cluster.log.run(decode_records))


def test_new_term_does_not_postpone_the_record_of_work(monkeypatch):
    cluster = LoggedCluster(monkeypatch, None)
    cluster.start_pilot("tomo", 1)
    until = cluster.now_s + event_log.WORK_INTERVAL_S
    run_event_log(monkeypatch, cluster, 200)
    cluster.start_term()
    run_event_log(monkeypatch, cluster, 130)
    report = asyncio.run(cluster.log.get_usage(None, until, None))
    assert [usage.completed_slot_s for usage in report.users] == [40]


def test_clock_jitter_gives_an_ended_run_no_usage(monkeypatch):
    cluster = LoggedCluster(monkeypatch, None)
    run_id = cluster.request_urgent(3)
    cluster.advance_time(1.0004)
    cluster.finish_run(run_id)
    cluster.advance_time(100)
    jitter_s = 0.0

    def read_time_s():
        nonlocal jitter_s
        jitter_s += 0.0003
        return cluster.now_s + jitter_s

    monkeypatch.setattr(cluster.log, "_read_time_s", read_time_s)
    for _ in range(10):
        assert asyncio.run(cluster.log.get_usage(cluster.now_s - 20, cluster.now_s - 10, None)).users == []


def test_short_notice_ends_in_the_commit_of_the_grant(monkeypatch):
    cluster = LoggedCluster(monkeypatch, None)
    cluster.start_pilot("tomo", 6, notice_s=5)
    for agent in cluster.agents.values():
        agent.has_unkillable_process = True
    request_id, fence_time_s = cluster.request_urgent(6, grace_s=5), cluster.now_s
    for name, agent in cluster.agents.items():
        cluster.advance_time(0.1)
        assert "emptied" not in [event.kind for event in cluster.scheduler.ledger.events]
        agent.has_unkillable_process = False
        cluster.send_report(name)
    cluster.advance_time(0)
    assert cluster.get_run(request_id).status == "granted"
    cluster.start_term()
    cluster.advance_time(10)
    histories = [asyncio.run(cluster.log.get_node_history(name, None)) for name in cluster.agents]
    durations_s = [history.ownerships[0].end_time - fence_time_s for history in histories]
    assert durations_s == pytest.approx([0.1, 0.2, 0.3, 0.4, 0.5, 0.6], abs=0.002)
    assert [event.kind for event in cluster.scheduler.ledger.events].count("emptied") == 1


def test_notice_without_a_proof_ends_at_its_kill_time(monkeypatch):
    cluster = LoggedCluster(monkeypatch, None)
    pilot = cluster.start_pilot("tomo", 1, notice_s=20)
    [name], stop_time_s = pilot.nodes, cluster.scheduler.ledger.now_s
    cluster.agents[name].has_unkillable_process = True
    stop_pilot(cluster.scheduler.ledger, pilot, "test")
    cluster.advance_time(5000)
    [usage] = asyncio.run(cluster.log.get_usage(stop_time_s + 5, None, None)).users
    assert usage.node_s == pytest.approx(15, abs=0.01)


@pytest.mark.parametrize("has_failover", [False, True])
@pytest.mark.parametrize(
    ("proof_s", "query_s", "expected_s"),
    [(None, 12, 12), (12, 12.5, 12), (12, 14, 12), (None, 20.5, 20), (None, 22, 20)],
    ids=["running", "after_proof", "recorded_proof", "after_kill_time", "recorded_kill_time"],
)
def test_notice_counts_before_and_after_its_end_is_recorded(
    monkeypatch, has_failover, proof_s, query_s, expected_s
):
    cluster = LoggedCluster(monkeypatch, None)
    cluster.advance_time(1)
    pilot = cluster.start_pilot("tomo", 1, notice_s=20)
    [name], stop_time_s = pilot.nodes, cluster.scheduler.ledger.now_s
    cluster.agents[name].has_unkillable_process = True
    stop_pilot(cluster.scheduler.ledger, pilot, "test")
    cluster.advance_time(1)
    if has_failover:
        cluster.start_term()
    if proof_s is not None:
        cluster.advance_time(stop_time_s + proof_s - cluster.now_s)
        cluster.agents[name].has_unkillable_process = False
        cluster.send_report(name)
    cluster.advance_time(stop_time_s + query_s - cluster.now_s)
    is_running = query_s == expected_s
    for since_s, until_s in ((0, None), (5, None), (5, 10)):
        until = until_s and stop_time_s + until_s
        users = asyncio.run(cluster.log.get_usage(stop_time_s + since_s, until, None)).users
        assert [u.node_s for u in users] == [pytest.approx((until_s or expected_s) - since_s, abs=0.01)]
    owner = "pilot:tomo" if is_running else None
    end_time = None if is_running else pytest.approx(stop_time_s + expected_s, abs=0.01)
    for at, expected_owner in ((None, owner), (stop_time_s + 10, "pilot:tomo"), (stop_time_s - 0.5, None)):
        history = asyncio.run(cluster.log.get_node_history(name, at))
        assert (history.owner, [o.end_time for o in history.ownerships]) == (expected_owner, [end_time])
    events = asyncio.run(cluster.log.list_events(0, 1000, None))
    assert len(events) == len(cluster.scheduler.ledger.events)


def test_loss_is_unknown_only_in_an_interval_with_a_killed_worker(monkeypatch):
    cluster = LoggedCluster(monkeypatch, None)
    cluster.start_pilot("tomo", 1)
    for killed_slot_s in (10, 30):
        since = cluster.now_s
        cluster.advance_time(10)
        fields = {"killed_slot_s": killed_slot_s, "worker_slot_s": 7, "killed_worker_count": 2}
        cluster.send_as_pilot("tomo", Renew(0.0, 1, task_counts={"queued": 1}, **fields))
        asyncio.run(cluster.log.record_work())
        cluster.advance_time(10)
    cluster.start_term()
    [total] = asyncio.run(cluster.log.get_usage(None, None, None)).users
    assert (total.killed_slot_s, total.measured_killed_slot_s, total.killed_worker_count) == (None, 30, 2)
    [later] = asyncio.run(cluster.log.get_usage(since, None, None)).users
    assert (later.killed_slot_s, later.worker_slot_s) == (20, 0)
