"""Nodes return to their pilot while the logs of a finished run wait for `output_directory`."""

import pytest

from nodelease import Client
from nodelease.verify.waiting import wait_until
from tests.slow_file_system import IS_AVAILABLE, SKIP_REASON, mount_slow_file_system

TIMEOUT_S = 60


@pytest.mark.skipif(not IS_AVAILABLE, reason=SKIP_REASON)
def test_task_starts_before_the_log_of_the_former_owner_is_saved(start_cluster, tmp_path):
    with mount_slow_file_system(tmp_path / "shared") as file_system:
        cluster = start_cluster(1, 1, replicas=1, policy={"urgent_headroom_nodes": 0})
        file_system.replace_directory(cluster.client_config_path.with_name("output"))
        with Client(cluster.client_config_path, timeout_s=TIMEOUT_S) as client:
            client.start_pilot("p", 1)
            client.submit_tasks("p", [["true"]])
            client.wait_for_tasks("p", timeout_s=TIMEOUT_S)
            file_system.pause_server()
            try:
                request = client.request_urgent(["echo", "result"], nodes=1, deadline_s=30, walltime_s=600)
                assert request.status == "granted"
                client.submit_tasks("p", [["true"]])
                wait_until(lambda: client.get_task("p", 2).state == "succeeded", TIMEOUT_S, "the next task")
            finally:
                file_system.resume_server()
            run = client.wait_for_urgent(request.id, timeout_s=TIMEOUT_S)
            assert (run.state, run.ranks[0].output_error) == ("succeeded", None)
            assert client.read_urgent_logs(request.id) == b"result\n"
