"""The scheduler's machine reboots with a wrong wall clock, while the nodes run on."""

import asyncio
import signal
import time
from types import SimpleNamespace

import pytest

from nodelease import Client
from nodelease.config import load_site_config
from nodelease.deployment import doctor
from nodelease.scheduler.service.cluster_time import MAX_LAG_AFTER_TWO_CHANGES_S
from nodelease.verify.waiting import start_thread, wait_until
from tests.cluster.support import inject_fault

REQUEST = {"nodes": 1, "deadline_s": 600, "walltime_s": 60, "grace_s": 0}


@pytest.mark.parametrize("error_s", [7200, -7200])
def test_wrong_wall_clock_changes_no_duration(error_s, start_cluster, patch_daemons):
    cluster = start_cluster(2, 1, replicas=1)
    with Client(cluster.client_config_path) as client:
        client.start_pilot("tomo", nodes=1, walltime_s=3600)
        client.submit_tasks("tomo", [["sleep", "600"]])
        wait_until(lambda: client.list_tasks("tomo")[0].state == "running", 60, "the task's start")
        sent_at_s = time.monotonic()
        open_call = start_thread(lambda: client.request_urgent(["true"], start_after_s=15, **REQUEST))
        wait_until(client.list_urgent, 60, "the stored request")
        schedulers = [process for process in cluster.list_processes() if process.role == "scheduler"]
        patch_daemons(f"reboot_schedulers_with_wall_clock_error({error_s})")
        with inject_fault(cluster, schedulers, signal.SIGKILL):
            pass

        answer = open_call.result(90)
        assert answer.status == "granted"
        assert time.monotonic() > sent_at_s + 15 - MAX_LAG_AFTER_TWO_CHANGES_S
        # While the first request holds its node, the second one rightly takes the pilot's.
        wait_until(lambda: client.get_status().node_counts.get("free") == 1, 60, "the first request's end")
        assert client.request_urgent(["true"], **REQUEST).status == "granted"
        assert client.get_pilot("tomo").state == "running"
        assert [(task.state, task.attempt_count) for task in client.list_tasks("tomo")] == [("running", 1)]


def test_open_request_is_refused_if_no_daemon_knows_the_downtime(start_cluster, patch_daemons):
    cluster = start_cluster(1, 1, replicas=1)
    with Client(cluster.client_config_path) as client:
        open_call = start_thread(lambda: client.request_urgent(["true"], start_after_s=15, **REQUEST))
        wait_until(client.list_urgent, 60, "the stored request")
        daemons = [process for process in cluster.list_processes() if process.role != "store"]
        patch_daemons("reboot_schedulers_with_wall_clock_error(-7200)")
        with inject_fault(cluster, daemons, signal.SIGKILL):
            pass
        answer = open_call.result(90)
    assert (answer.status, answer.nodes) == ("refused", []) and "no two clocks agree" in answer.reason


def test_failover_that_advances_cluster_time_moves_no_event(start_cluster, patch_daemons):
    cluster = start_cluster(1, 1, replicas=1)
    with Client(cluster.client_config_path) as client:
        assert client.request_urgent(["true"], **REQUEST).status == "granted"
        expected_times = [event.time for event in client.list_events(after=0)]
        schedulers = [process for process in cluster.list_processes() if process.role == "scheduler"]
        patch_daemons(
            "import sys",
            "if any(argument.startswith('scheduler') for argument in sys.orig_argv):",
            "    advance_cluster_time_in_elections(0.6)",
        )
        with inject_fault(cluster, schedulers, signal.SIGKILL):
            pass
        assert client.request_urgent(["true"], **REQUEST).status == "granted"
        times = [event.time for event in client.list_events(after=0)]
    assert times[: len(expected_times)] == pytest.approx(expected_times, abs=0.2, rel=0)


def test_doctor_warns_of_an_offset_above_half_a_second(start_cluster, monkeypatch):
    config = load_site_config(start_cluster(1, 1, replicas=1).site_config_path)
    for offset_s, expected_status in ((0.0, "ok"), (0.4, "ok"), (1.6, "warning"), (-1.6, "warning")):
        monkeypatch.setattr(doctor, "time", SimpleNamespace(time=lambda s=offset_s: time.time() + s))
        finding = asyncio.run(doctor._check_scheduler(config, config.scheduler[0]))
        assert finding.status == expected_status, finding
