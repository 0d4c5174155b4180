"""The bridge on a Slurm with cgroup v2 and memory limits. Only test_real_slurm.py may run it, in a guest."""

import os

import pytest

from nodelease.verify.waiting import wait_until
from tests.slurm.private_slurm import BASE_PORT, run_slurm_command
from tests.slurm.slurm_site import start_slurm_site
from tests.slurm.support import list_holders

assert os.environ["IS_GUEST"]

TIMEOUT_S = 400  # The guest is emulated.
MAX_MEMORY_MB = 600
CONFIG_LINES = (
    "ProctrackType=proctrack/cgroup",
    "TaskPlugin=task/cgroup",
    "TaskPluginParam=OOMKillStep",
    "SelectTypeParameters=CR_CPU_Memory",
    f"MaxMemPerNode={MAX_MEMORY_MB}",
    "DefMemPerNode=300",
    "MessageTimeout=60",
    f"NodeName=n[1-2] Port=[{BASE_PORT + 1}-{BASE_PORT + 2}] CPUs=2 RealMemory=1000",
)
CGROUP_CONFIG = "CgroupPlugin=cgroup/v2\nIgnoreSystemd=yes\nEnableControllers=yes\nConstrainRAMSpace=yes\n"


def wait_for(condition):
    return wait_until(condition, TIMEOUT_S, "the condition")


@pytest.fixture(scope="module")
def site():
    pool = {"poll_interval_s": 5, "transfer_margin_s": 100}
    options = {"replicas": 1, "policy": {"reclaim_grace_s": 5, "urgent_headroom_nodes": 0}}
    files = {"cgroup.conf": CGROUP_CONFIG}
    with start_slurm_site(
        2, 2, pool, CONFIG_LINES, cluster_options=options, files=files, task_duration_s=10_000
    ) as site:
        site.start_bridge()
        site.workload.start_pilot("work", 1, max_nodes=1)
        site.client.start_pilot("memory", 1, max_nodes=1)
        try:
            site.workload.wait_until_busy(TIMEOUT_S, 1)
            yield site
        finally:
            for path in (site.bridge_log_path, *site.slurm.directory.glob("*.log")):
                print(f"--- {path.name}", *path.read_text().splitlines()[-15:], sep="\n")


def run_task(site, script):
    [(task_id, _)] = site.client.submit_tasks("memory", [["sh", "-c", script]]).id_ranges
    wait_for(lambda: site.client.get_task("memory", task_id).state in ("succeeded", "failed"))
    return site.client.get_task("memory", task_id)


def test_holder_has_the_memory_that_slurm_permits(site):
    task = run_task(site, "cat /proc/self/cgroup")
    assert b"/step_batch/" in site.client.read_task_logs("memory", task.id)
    assert {node.memory_mb for node in site.client.list_nodes() if node.name != "node0001"} == {MAX_MEMORY_MB}


def test_task_that_exhausts_the_memory_fails_and_its_holder_lives(site):
    holders = list_holders("RUNNING")
    task = run_task(site, f"perl -e '$x = \"x\"; $x x= shift() << 20' {2 * MAX_MEMORY_MB} | cat")
    assert (task.state, [attempt.outcome for attempt in task.attempts]) == ("failed", ["exited"])
    assert b"lack of memory" in site.client.read_task_logs("memory", task.id, stream="stderr")
    assert run_task(site, "true").state == "succeeded"
    assert list_holders("RUNNING") == holders
    site.client.stop_pilot("memory")


def test_gate_holds_when_holders_are_cancelled_preempted_and_transferred(site):
    """cgroup v2 lists processes in no stated order, so a task can get Slurm's signal before the sentinel."""
    workload = site.workload

    def wait_for_task_starts(expected_count):
        def count_starts():
            workload.evidence.read_new_records()
            return sum(not e.ended_at_s for e in workload.evidence.executions_by_owner["pilot:work"])

        wait_for(lambda: count_starts() >= expected_count)

    with workload.record_interruption(site.slurm.node_names):
        run_slurm_command("scancel", *list_holders("RUNNING"))
        wait_for_task_starts(4)
        workload.submit_slurm_job("slurm:big", 1, "--nodes=2")
        wait_for_task_starts(6)
    call = workload.request_urgent(2, deadline_s=TIMEOUT_S)
    assert call.status == "granted", call.reason
    assert site.client.wait_for_urgent(call.id, timeout_s=TIMEOUT_S).state == "succeeded"
    verdict = workload.finish(TIMEOUT_S)
    assert verdict.is_passed, verdict.format_summary()
