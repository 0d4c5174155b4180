import asyncio
import contextlib

from nodelease.protocol.allocation import Renew
from nodelease.scheduler.events import log as event_log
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
