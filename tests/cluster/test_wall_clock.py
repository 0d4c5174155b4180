"""The scheduler's machine reboots with a wrong wall clock, while the nodes run on."""

import signal

import pytest

from nodelease import Client
from nodelease.verify.waiting import start_thread, wait_until
from tests.cluster.support import inject_fault

REQUEST = {"nodes": 1, "deadline_s": 600, "walltime_s": 60, "grace_s": 0}


@pytest.mark.parametrize("error_s", [7200, -7200])
def test_wrong_wall_clock_ends_no_pilot_and_starts_no_late_command(error_s, start_cluster, patch_daemons):
    cluster = start_cluster(2, 1, replicas=1)
    with Client(cluster.client_config_path) as client:
        client.start_pilot("tomo", nodes=1, walltime_s=3600)
        client.submit_tasks("tomo", [["sleep", "600"]])
        wait_until(lambda: client.list_tasks("tomo")[0].state == "running", 60, "the task's start")
        open_call = start_thread(lambda: client.request_urgent(["true"], start_after_s=300, **REQUEST))
        wait_until(client.list_urgent, 60, "the stored request")
        schedulers = [process for process in cluster.list_processes() if process.role == "scheduler"]
        patch_daemons(f"reboot_schedulers_with_wall_clock_error({error_s})")
        with inject_fault(cluster, schedulers, signal.SIGKILL):
            pass

        answer = open_call.result(90)
        assert (answer.status, "no two clocks agree" in answer.reason) == ("refused", True)
        assert client.request_urgent(["true"], **REQUEST).status == "granted"
        assert client.get_pilot("tomo").state == "running"
        assert [(task.state, task.attempt_count) for task in client.list_tasks("tomo")] == [("running", 1)]
