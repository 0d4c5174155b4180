"""A replica that has rebooted with a wrong wall clock reaches the store before those that know the time."""

import signal
import time

import pytest

from nodelease import Client
from nodelease.verify.waiting import start_thread, wait_until
from tests.cluster.support import inject_fault
from tests.fault_harness.test_promises import REBOOT_PATCH

STORE_OUTAGE_S = 5.0  # The leader loses its term, and the agents connect to the rebooted replica.
HEAD_START_S = 2.5  # Of the rebooted replica. It is below a store call's timeout.


@pytest.mark.cores(4)
def test_open_request_is_granted(start_cluster, patch_daemons, tmp_path):
    (error_path := tmp_path / "wall_clock_error_s").write_text("0")
    patch_daemons(REBOOT_PATCH.format(path=str(error_path)))
    cluster = start_cluster(1, 1, replicas=3)
    with Client(cluster.client_config_path) as client:
        options = {"nodes": 1, "start_after_s": 20, "deadline_s": 60, "walltime_s": 5}
        request = start_thread(lambda: client.request_urgent(["true"], **options))
        wait_until(client.list_urgent, 30, "the request")
        processes = cluster.list_processes()
        stores = [process for process in processes if process.role == "store"]
        rebooted, *others = sorted((p for p in processes if p.role == "scheduler"), key=lambda p: p.is_leader)
        time.sleep(2)  # The followers track the leader's time.
        with inject_fault(cluster, others, signal.SIGSTOP):
            with inject_fault(cluster, stores, signal.SIGSTOP):
                with inject_fault(cluster, [rebooted], signal.SIGKILL):
                    error_path.write_text("-50000")
                time.sleep(STORE_OUTAGE_S)
            time.sleep(HEAD_START_S)
        assert (answer := request.result()).status == "granted", answer.reason
