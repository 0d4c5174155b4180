"""The main job while `output_directory` hangs and one node cannot start commands."""

import subprocess

import pytest

from nodelease import TaskSpec
from nodelease.verify.waiting import wait_until
from tests.cluster.support import REPLICA_COUNT, assert_gate_passes, assert_granted
from tests.slow_file_system import IS_AVAILABLE, SKIP_REASON, mount_slow_file_system

NODE_COUNT, SLOTS = 6, 3
BROKEN_NODE = "node0003"


@pytest.fixture
def output_file_system(tmp_path):
    with mount_slow_file_system(tmp_path / "shared") as file_system:
        yield file_system


@pytest.mark.skipif(not IS_AVAILABLE, reason=SKIP_REASON)
def test_gate_passes_with_a_hung_output_directory_and_a_broken_node(
    output_file_system, start_cluster, start_workload, patch_daemons, tmp_path
):
    patch_daemons(f"fail_starts({BROKEN_NODE!r})")
    cluster = start_cluster(NODE_COUNT, SLOTS, replicas=REPLICA_COUNT)
    output_file_system.replace_directory(cluster.client_config_path.with_name("output"))
    workload = start_workload(cluster, task_duration_s=1.0)
    client = workload.client
    output_file_system.pause_server()
    try:
        workload.start_pilot("a", NODE_COUNT)
        wait_until(
            lambda: any((node.name, node.state) == (BROKEN_NODE, "drained") for node in client.list_nodes()),
            60,
            "the exclusion of the broken node",
        )
        # This task finishes, but its output stays on a node that each of the requests takes.
        client.resize_pilot("a", nodes=NODE_COUNT - 2)
        client.start_pilot("b", 1)
        script = "seq 10000; echo >> runs"
        client.submit_tasks("b", [TaskSpec(command=("sh", "-c", script), working_directory=str(tmp_path))])
        wait_until((tmp_path / "runs").exists, 60, "the task with a large output")

        for grace_s in (0.0, 2.0, 0.0):
            workload.wait_until_busy(node_count=NODE_COUNT - 2, slot_fraction=0.7)
            call = workload.request_urgent(NODE_COUNT - 1, grace_s=grace_s)
            assert_granted(call)
            assert client.wait_for_urgent(call.id, timeout_s=60).state == "succeeded"
        assert assert_gate_passes(workload).requeued_task_count > 0
        assert client.get_task("b", 1).state == "running"
    finally:
        output_file_system.resume_server()

    client.wait_for_tasks("b", timeout_s=60)
    assert (client.get_task("b", 1).state, (tmp_path / "runs").read_text()) == ("succeeded", "\n")
    assert client.read_task_logs("b", 1) == subprocess.check_output(["seq", "10000"])
    wait_until(lambda: client.read_urgent_logs(call.id).startswith(b"result urgent:"), 60, "a rank's log")
