"""The bridge's pool and loans on a real Slurm. test_real_slurm.py runs this file."""

import os
import re
import signal
import subprocess
import time
from pathlib import Path

import pytest

from nodelease import InvalidInputError, TaskSpec
from nodelease.config import load_site_config
from nodelease.integrations.slurm.commands import SlurmSystem
from nodelease.protocol.clock import read_clock_s
from nodelease.verify.waiting import start_thread
from tests.slurm.private_slurm import run_slurm_command
from tests.slurm.support import (
    NODE_COUNT,
    TIMEOUT_S,
    check_gate,
    fill_pool,
    freeze_holder,
    list_holders,
    list_pool_nodes,
    list_unequal_node_lines,
    read_job,
    wait_for,
    wait_for_probes,
)


def test_pool_grows_with_the_backlog_and_shrinks_when_idle(start_site):
    site = start_site(max_nodes=6, min_nodes=1)
    wait_for(lambda: len(list_pool_nodes(site)) == 1)
    site.workload.start_pilot("work", 1, max_nodes=NODE_COUNT)
    site.workload.wait_until_busy(TIMEOUT_S, 6)
    time.sleep(4)
    assert sorted(list_holders("all").values()) == list_pool_nodes(site)
    assert len(list_pool_nodes(site)) == 6
    assert len({job_id.partition("_")[0] for job_id in list_holders()}) <= 3
    assert check_gate(site).requeued_task_count == 0
    wait_for(lambda: len(list_holders()) == len(list_pool_nodes(site)) == 1)
    assert len(list_holders("COMPLETED")) == 5


def test_features_gpus_and_memory_of_slurm_can_be_requested(start_site, base_port):
    site = start_site(*list_unequal_node_lines(base_port))
    client, command = site.client, ["sh", "-c", 'echo "$NODELEASE_NODE:$CUDA_VISIBLE_DEVICES"']
    for options, expected_nodes in (
        ({"gpus": 2}, ["n8"]),
        ({"memory_mb": 1000}, ["n7"]),
        ({"labels": {"rack": "r2"}}, ["n7"]),
        ({"labels": {"ib": "yes"}}, ["n7", "n8"]),
    ):
        job = client.submit_job(command, nodes=len(expected_nodes), walltime_s=60, **options)
        job = client.wait_for_job(job.id, timeout_s=TIMEOUT_S)
        assert (job.state, job.nodes) == ("succeeded", expected_nodes)
    assert set(list_holders("all").values()) - {""} == {"n7", "n8"}
    for options in ({"nodes": 2, "gpus": 1}, {"nodes": 1, "labels": {"rack": "r3"}}):
        with pytest.raises(InvalidInputError, match="exceeds"):
            client.submit_job(command, walltime_s=60, **options)
    wait_for(lambda: not list_pool_nodes(site))
    client.start_pilot("work", 1)  # It starts on a node without GPUs, and exchanges it for its task.
    client.wait_for_pilot("work", node_count=1, timeout_s=TIMEOUT_S)
    client.submit_tasks("work", [TaskSpec(command=command, gpus=2)])
    client.wait_for_tasks("work", timeout_s=TIMEOUT_S)
    [task] = client.list_tasks("work")
    assert client.read_task_logs("work", task.id) == b"n8:0,1\n"


@pytest.mark.parametrize("proctrack", ["linuxproc", "pgid"])
def test_preemption_becomes_a_reclaim(start_site, proctrack):
    site = start_site(f"ProctrackType=proctrack/{proctrack}")
    fill_pool(site)
    submitted_at_s = read_clock_s()
    site.workload.submit_slurm_job("slurm:big", 1, "--nodes=3")
    probes = wait_for_probes(site, "slurm:big", 3)
    assert max(probe.started_at_s for probe in probes) < submitted_at_s + 40  # GraceTime is 60 s.
    reclaims = [event for event in site.client.list_events(limit=1000) if event.kind == "reclaimed"]
    assert {node for event in reclaims for node in event.nodes} == {probe.node for probe in probes}
    wait_for(lambda: site.client.get_pilot("work").node_count == NODE_COUNT)
    assert check_gate(site).requeued_task_count == 3 * 2


@pytest.mark.parametrize("ending", ["scancel", "sigkill", "no_grace"])
def test_holder_that_ends_without_notice_loses_no_task(start_site, ending):
    site = start_site()
    fill_pool(site)
    time.sleep(3)  # The bridge avoids a node whose holder fails before it has seen that node in service.
    holders = dict(list(list_holders().items())[:4])
    with site.workload.record_interruption(list(holders.values())):
        if ending == "no_grace":
            run_slurm_command("scontrol", "update", "PartitionName=pool", "GraceTime=0")
            site.workload.submit_slurm_job("slurm:big", 1, f"--nodelist={','.join(holders.values())}")
        else:
            run_slurm_command("scancel", *(["--batch", "--signal=KILL"] * (ending == "sigkill")), *holders)
        wait_for(lambda: not holders.keys() & list_holders().keys())
    wait_for(lambda: len(list_holders("RUNNING")) == site.client.get_pilot("work").node_count == NODE_COUNT)
    assert check_gate(site).requeued_task_count == 4 * 2


@pytest.mark.parametrize("notice_s", [None, 5])
def test_holders_are_replaced_before_their_time_limit(start_site, notice_s):
    site = start_site(holder_time_limit_s=60, max_nodes=2, task_duration_s=3)
    site.workload.start_pilot("work", 1, max_nodes=2, notice_s=notice_s)
    site.workload.wait_until_busy(TIMEOUT_S, 2)
    first_ids = set(list_holders())
    wait_for(lambda: first_ids <= list_holders("COMPLETED").keys())
    wait_for(lambda: len(list_holders("RUNNING")) == site.client.get_pilot("work").node_count == 2)
    assert check_gate(site).requeued_task_count == 0


@pytest.mark.parametrize("loan_partition", ["loan", "pool"])
def test_planned_nodes_are_returned_before_the_planned_start(start_site, loan_partition):
    """The bridge and the scheduler are down, and the agents are stopped, when the nodes are due."""
    site = start_site(loan_partition=loan_partition, min_loan_s=60, loan_slack_s=5, task_duration_s=5)
    blocker_id = site.workload.submit_slurm_job("slurm:blocker", 600, "--nodes=5", "--time=2")
    blocked_nodes = {probe.node for probe in wait_for_probes(site, "slurm:blocker", 5)}
    big_id = site.workload.submit_slurm_job("slurm:big", 1, f"--nodes={NODE_COUNT}", "--time=10")
    planned_time = int(wait_for(lambda: re.fullmatch(r"\d+", read_job(big_id)["StartTime"]))[0])
    site.workload.start_loan_observer()
    site.workload.start_pilot("work", 1, max_nodes=NODE_COUNT)
    site.workload.wait_until_busy(TIMEOUT_S, 3, slot_fraction=0.8)
    holders = list_holders("RUNNING")
    assert set(holders.values()) == set(site.slurm.node_names) - blocked_nodes
    end_times = {job_id: int(read_job(job_id)["EndTime"]) for job_id in holders}
    assert max(end_times.values()) <= planned_time
    loans = site.client.list_loans()
    # The pilot's first node is its own, and so it is no loan.
    assert sum(len(loan.nodes) for loan in loans) == (2 if loan_partition == "loan" else 0)
    assert all(loan.return_time < planned_time for loan in loans)

    with site.workload.record_interruption(list(holders.values())):
        site.kill_bridge()
        [scheduler] = [process for process in site.cluster.list_processes() if process.role == "scheduler"]
        time.sleep(max(0, min(end_times.values()) - 20 - time.time()))
        os.kill(scheduler.pid, signal.SIGSTOP)
        for node in holders.values():
            freeze_holder(node)
        wait_for(lambda: not list_holders("RUNNING"))
        assert all(int(read_job(job_id)["EndTime"]) <= end_time for job_id, end_time in end_times.items())
        assert not list_holders("TIMEOUT")
        os.kill(scheduler.pid, signal.SIGCONT)
    time.sleep(max(0, planned_time - 5 - time.time()))
    run_slurm_command("scancel", blocker_id)
    wait_for_probes(site, "slurm:big", NODE_COUNT)
    assert int(read_job(big_id)["StartTime"]) <= planned_time
    site.start_bridge()
    assert check_gate(site).returned_node_count == sum(len(loan.nodes) for loan in loans)


def test_loan_ends_early_only_on_a_preemptible_holder(start_site):
    site = start_site(loan_partition="pool", min_loan_s=60, loan_slack_s=5, task_duration_s=5)
    blocker_id = site.workload.submit_slurm_job("slurm:blocker", 600, "--nodes=5", "--time=30")
    wait_for_probes(site, "slurm:blocker", 5)
    site.workload.submit_slurm_job("slurm:big", 1, f"--nodes={NODE_COUNT}", "--time=10")
    wait_for(lambda: "planned" in run_slurm_command("sinfo", "--format=%T"))
    site.workload.start_pilot("work", 1, max_nodes=NODE_COUNT)
    site.workload.wait_until_busy(TIMEOUT_S, 3, slot_fraction=0.8)
    with site.workload.record_interruption(site.slurm.node_names):
        run_slurm_command("scancel", blocker_id)
        wait_for_probes(site, "slurm:big", NODE_COUNT)
    check_gate(site)


def test_waiting_holders_are_cancelled_when_the_demand_goes(start_site):
    site = start_site()
    site.workload.submit_slurm_job("slurm:blocker", 600, f"--nodes={NODE_COUNT}")
    wait_for_probes(site, "slurm:blocker", NODE_COUNT)
    site.client.start_pilot("large", 5)
    wait_for(lambda: len(list_holders("PENDING")) == 5)
    site.client.start_pilot("small", 2)
    site.client.stop_pilot("large")
    wait_for(lambda: len(list_holders("PENDING")) == 2)
    site.client.stop_pilot("small")
    wait_for(lambda: not list_holders())


def test_restarts_of_the_bridge_duplicate_nothing(start_site):
    site = start_site(max_nodes=6)

    def restart_bridge_until(condition):
        for delay_s in (0.3 + 0.23 * (index % 10) for index in range(100)):
            time.sleep(delay_s)
            site.kill_bridge()
            site.start_bridge()
            if condition():
                return
        pytest.fail("the bridge made no progress")

    site.workload.start_pilot("work", 1, max_nodes=NODE_COUNT)
    restart_bridge_until(lambda: site.client.get_pilot("work").node_count == 6)
    assert len(list_holders("all")) == 6
    future = start_thread(lambda: site.workload.request_urgent(3, deadline_s=100))
    restart_bridge_until(future.done)
    assert future.result().status == "granted"
    wait_for(lambda: site.client.get_pilot("work").node_count == 6)
    replaced_bridge = site.bridge
    site.start_bridge()
    assert replaced_bridge.wait(TIMEOUT_S) == 2
    assert len(list_holders("all")) == 6 + 3
    check_gate(site)
    wait_for(lambda: not run_slurm_command("squeue", "--noheader") and not list_pool_nodes(site))


@pytest.mark.parametrize("fault", ["restart", "crash", "pause"])
def test_outage_of_slurmctld_duplicates_and_leaks_no_holder(start_site, fault):
    site = start_site("MessageTimeout=2", max_nodes=6)
    site.workload.start_pilot("work", 3)
    site.workload.wait_until_busy(TIMEOUT_S, 3)
    holders = list_holders()
    controller_pid = int((site.slurm.directory / "slurmctld.pid").read_text())
    if fault == "pause":
        os.kill(controller_pid, signal.SIGSTOP)
    else:
        site.slurm.stop_controller(is_crash=fault == "crash")
    site.workload.start_pilot("second", 3)
    wait_for(lambda: "failed" in site.bridge_log_path.read_text())
    if fault == "pause":
        os.kill(controller_pid, signal.SIGCONT)
    else:
        site.slurm.start_controller()
    if fault == "crash":  # slurmctld forgets the latest starts, kills those jobs, and starts them again.
        with site.workload.record_interruption(list(holders.values())):
            time.sleep(15)
    site.workload.wait_until_busy(TIMEOUT_S, 6)
    time.sleep(4)
    assert fault == "crash" or holders.items() <= list_holders().items()
    assert sorted(list_holders().values()) == list_pool_nodes(site)
    assert len(list_pool_nodes(site)) == 6
    assert check_gate(site).requeued_task_count <= (3 * 2 if fault == "crash" else 0)
    wait_for(lambda: not list_holders() and not list_pool_nodes(site))


def test_node_whose_agent_cannot_start_is_avoided(start_site):
    site = start_site(max_nodes=2)
    (site.cluster.state_directory / "tls" / "agent" / "n1.pem").unlink()
    fill_pool(site, 2)
    assert list(list_holders("FAILED").values()) == ["n1"]
    assert "n1.pem" in (site.cluster.state_directory / "output" / "holders" / "n1.log").read_text()


def test_comment_of_another_job_stays_text(start_site):
    site = start_site()
    options = ["--job-name=nodelease-holder", "--comment=a|b\n7|nodelease-transfer|root|PENDING|0|||x"]
    job_id = run_slurm_command("sbatch", "--parsable", "--hold", *options, script="#!/bin/sh")
    site.kill_bridge()
    system = SlurmSystem(load_site_config(site.cluster.site_config_path).pool, Path(), Path())
    assert [job.id for job in system.list_jobs({})[0]] == [job_id]


def test_probe_in_a_slurm_job_detects_an_overlap(start_site):
    """The script runs as a step of a holder, so it shares the node with a pilot's tasks."""
    site = start_site(max_nodes=1)
    fill_pool(site, 1)
    job_id = run_slurm_command("squeue", "--noheader", "--states=RUNNING", "--format=%A")
    command = site.workload.create_script_command("slurm:planted", 0.1)
    subprocess.run(["sh", *command], env=os.environ | {"SLURM_JOB_ID": job_id}, check=True)
    assert "overlap" in {violation.kind for violation in site.workload.finish().violations}


def test_calls_are_rate_limited(start_site):
    site = start_site(poll_interval_s=5)
    fill_pool(site)
    run_slurm_command("sdiag", "--reset")
    time.sleep(20)
    counts = re.findall(r"REQUEST_JOB_(?:USER_)?INFO\w* .* count:(\d+)", run_slurm_command("sdiag"))
    assert 1 <= sum(map(int, counts)) <= 5


@pytest.mark.parametrize(
    ("pool", "cause"),
    [({"partition": "absent"}, "'absent'"), ({"urgent_partition": "loan"}, "PriorityTier=1")],
)
def test_unsuitable_partition_is_an_error(start_site, pool, cause):
    site = start_site(**pool)
    assert site.bridge.wait(TIMEOUT_S) == 2
    assert cause in site.bridge_log_path.read_text()
