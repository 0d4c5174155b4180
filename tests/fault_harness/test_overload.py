"""Floods, a full store quota and full disks. Latencies are printed; the deadline is what is asserted."""

import os
import shutil
import signal
import time

import pytest

from nodelease import TaskSpec
from nodelease.protocol.errors import RefusedError
from nodelease.verify.metrics import compute_percentile
from tests.cluster.support import assert_gate_passes, assert_granted, inject_fault, wait_for_ranks
from tests.cluster.test_faults import wait_for_progress, wait_for_store_members
from tests.fault_harness.faults import fill_disk
from tests.fault_harness.floods import FLOOD_KINDS, run_floods

NODE_COUNT = 48
FLOODING_NODE_COUNT = 8
REQUEST_COUNT = 20
DEADLINE_S = 5.0


def run_requests(workload, node_count, request_count):
    """Return the answer latencies of sequential requests, each of which must be granted."""
    latencies_s = []
    for _ in range(request_count):
        call = workload.request_urgent(node_count, deadline_s=DEADLINE_S, duration_s=0.1)
        assert_granted(call)
        wait_for_ranks(workload, call)
        latencies_s.append(call.answered_at_s - call.sent_at_s)
        time.sleep(0.4)
    return latencies_s


@pytest.mark.cores(8)
def test_floods_do_not_stop_urgent_requests(start_cluster, start_workload):
    cluster = start_cluster(NODE_COUNT, 2)
    workload = start_workload(cluster, task_duration_s=10.0)
    workload.fill_cluster(4)
    nodes = sorted(workload.evidence.executions_by_node)[:FLOODING_NODE_COUNT]
    for kinds in [[], *([kind] for kind in FLOOD_KINDS), FLOOD_KINDS]:
        with workload.record_interruption(nodes), run_floods(cluster, kinds, nodes):
            latencies_s = run_requests(workload, NODE_COUNT // 4, REQUEST_COUNT)
        print(f"{kinds}: median {compute_percentile(latencies_s, 0.5):.3f} s, max {max(latencies_s):.3f} s")
    assert_gate_passes(workload)


@pytest.mark.parametrize("filler", ["tasks", "jobs"])
@pytest.mark.cores(8)
def test_full_store_quota_refuses_submissions_only(start_cluster, start_workload, filler):
    cluster = start_cluster(4, 2)
    cluster.stop()
    text = cluster.site_config_path.read_text().replace("archive_directory", "# archive_directory")
    cluster.site_config_path.write_text(f"store_quota_mb = 16\n{text}")
    cluster.create(cluster.state_directory)
    workload = start_workload(cluster, task_duration_s=100_000.0)
    workload.start_pilot("busy", 3)
    workload.wait_until_busy(node_count=3)
    workload.stop_submitting()
    client = workload.client
    client.start_pilot("filler", 1)

    def submit(index):
        environment = {f"DATA{part}": os.urandom(50_000).hex() for part in range(5)}
        if filler == "tasks":
            client.submit_tasks("filler", [TaskSpec(command=("true",), environment=environment)])
        else:
            client.submit_job(["true"], id=f"job{index}", nodes=4, walltime_s=60, environment=environment)

    with pytest.raises(RefusedError, match="store_quota_mb"):
        for accepted_count in range(1000):
            submit(accepted_count)
    run_requests(workload, 2, 3)

    pilots = [process for process in cluster.list_processes() if process.role == "pilot"]
    leaders = [p for p in cluster.list_processes() if p.role == "scheduler" and p.is_leader]
    with inject_fault(cluster, pilots + leaders, signal.SIGKILL):
        if filler == "tasks":
            assert client.wait_for_tasks("filler", timeout_s=90).counts["succeeded"] == accepted_count
        else:
            assert len(client.list_jobs()) == accepted_count
    assert_gate_passes(workload)


@pytest.mark.parametrize(
    "directory_name", ["data/node0001", "data/service1", "data/store1", "output", "logs"]
)
@pytest.mark.cores(8)
def test_full_disk_loses_nothing_and_stops_no_handoff(
    mount_tmpfs, start_cluster, start_workload, directory_name
):
    cluster = start_cluster(4, 2)
    cluster.stop()
    directory = cluster.state_directory / directory_name
    saved_directory = directory.rename(f"{directory}.saved")
    directory.mkdir()
    mount_tmpfs(directory, 256 if "store" in directory_name else 4)
    shutil.copytree(saved_directory, directory, dirs_exist_ok=True)
    cluster.create(cluster.state_directory)
    workload = start_workload(cluster, task_duration_s=1.0)
    workload.fill_cluster(2)
    with fill_disk(directory):
        for _ in range(2):
            call = workload.request_urgent(4)
            assert_granted(call)
            assert workload.client.wait_for_urgent(call.id, timeout_s=60).state == "succeeded"
            wait_for_progress(workload)
            pilots = [process for process in cluster.list_processes() if process.role == "pilot"]
            with inject_fault(cluster, pilots, signal.SIGKILL):
                wait_for_progress(workload)
        exited_names = [p.name for p in cluster.list_processes(include_exited=True) if p.pid is None]
        assert exited_names in ([], ["store1"])  # etcd stops when it cannot write; the others are a quorum.
    cluster.start_processes(exited_names)
    wait_for_store_members(cluster)
    assert_gate_passes(workload)
