"""The guaranteed part of the pool on a real Slurm. test_real_slurm.py runs this file."""

import json
import os
import shutil
import signal
import subprocess
import sys
import time

import pytest

from nodelease import RefusedError
from nodelease.verify.waiting import start_thread
from tests.slurm.private_slurm import run_slurm_command
from tests.slurm.slurm_site import CONFIG_LINES
from tests.slurm.support import (
    NODE_COUNT,
    TIMEOUT_S,
    check_gate,
    fill_pool,
    list_holders,
    list_pool_nodes,
    read_job,
    wait_for,
)

PARTITION_LINES = [line for line in CONFIG_LINES if line.startswith("PartitionName=")]
PREEMPTIBLE_LINES = [
    *PARTITION_LINES,
    "PartitionName=low Nodes=ALL PriorityTier=2 PreemptMode=CANCEL",
    "KillWait=5",
]
LIMITED_LINES = [
    f"{line} MaxTime=60" if "=urgent " not in line and "=pool " not in line else line
    for line in PARTITION_LINES
]
HOUR_S = 3600


def submit_jobs(count, *options, duration_s=900):
    """Submit jobs of one node each, and return their array's id."""
    options = (f"--array=1-{count}", "--exclusive", "--time=30", "--output=/dev/null", *options)
    return run_slurm_command("sbatch", "--parsable", *options, f"--wrap=sleep {duration_s}")


def list_job_nodes(partition, states="RUNNING"):
    options = ("--array", f"--partition={partition}", f"--states={states}", "--format=%N")
    return sorted(run_slurm_command("squeue", "--noheader", *options).split())


def wait_for_jobs(partition, count):
    wait_for(lambda: len(list_job_nodes(partition)) == count)
    return list_job_nodes(partition)


def reserve_nodes(site, node_count, start_after_s=0, duration_s=8 * HOUR_S, name="shift"):
    start_time = time.time() + start_after_s
    return site.client.create_reservation(
        name, user="root", nodes=node_count, start_time=start_time, duration_s=duration_s
    )


def request_command(site, node_count, deadline_s=120, command=("true",), walltime_s=60, **options):
    return site.client.request_urgent(
        command, nodes=node_count, deadline_s=deadline_s, walltime_s=walltime_s, **options
    )


def create_maintenance(start_after_s):
    fields = (f"StartTime=now+{start_after_s}seconds", "Duration=480", "Users=root", "Nodes=ALL")
    run_slurm_command("scontrol", "create", "reservation=maintenance", *fields, "Flags=MAINT,IGNORE_JOBS")


def list_shortage_events(site):
    return [
        event.detail for event in site.client.list_events(limit=1000) if event.kind == "reservation_short"
    ]


def test_batch_jobs_take_no_reserved_node_and_preempt_no_urgent_command(start_site, tmp_path):
    """The reservation and the command both outlast `holder_time_limit_s`."""
    site = start_site()
    fill_pool(site)
    with site.workload.record_interruption(site.slurm.node_names):
        reserve_nodes(site, 3)
        guaranteed_nodes = list_job_nodes("urgent")
        command = ["sh", "-c", f"until test -e {tmp_path}/end; do sleep 0.1; done"]
        first = request_command(site, 1, command=command, walltime_s=6 * HOUR_S, grace_s=0)
        run_slurm_command("sbatch", "--nodes=5", "--exclusive", "--output=/dev/null", "--wrap=sleep 900")
        submit_jobs(NODE_COUNT)
        wait_for(lambda: list_job_nodes("batch") and list_pool_nodes(site) == guaranteed_nodes)
    site.workload.wait_until_busy(TIMEOUT_S, 2)
    second = request_command(site, 2, grace_s=0)
    assert (first.status, second.status) == ("granted", "granted")
    assert sorted(first.nodes + second.nodes) == guaranteed_nodes
    (tmp_path / "end").touch()
    assert site.client.wait_for_urgent(first.id, timeout_s=TIMEOUT_S).state == "succeeded"
    with pytest.raises(RefusedError, match="Slurm is certain of 1 further nodes only in"):
        reserve_nodes(site, 1, name="second")
    assert not list_shortage_events(site)


def test_request_takes_idle_nodes_then_holders_then_preemptible_jobs(start_site):
    site = start_site(*PREEMPTIBLE_LINES)
    submit_jobs(2)
    submit_jobs(3, "--partition=low")
    batch_nodes, low_nodes = wait_for_jobs("batch", 2), wait_for_jobs("low", 3)
    fill_pool(site, 2)
    holders = list_holders("RUNNING")
    refused = request_command(site, 7)
    assert refused.status == "refused" and "Slurm is certain of 7 further nodes only in" in refused.reason
    assert (list_holders("RUNNING"), list_job_nodes("low")) == (holders, low_nodes)
    assert not list_job_nodes("urgent", "all")
    idle_nodes = set(site.slurm.node_names) - {*batch_nodes, *low_nodes, *holders.values()}
    first = request_command(site, 2, command=["sleep", "900"], walltime_s=900)
    assert first.status == "granted" and idle_nodes < set(first.nodes) < {*idle_nodes, *holders.values()}
    assert list_job_nodes("low") == low_nodes
    second = request_command(site, 3)
    assert second.status == "granted" and len(set(second.nodes) & set(low_nodes)) == 2
    assert (list_job_nodes("batch"), len(list_job_nodes("low"))) == (batch_nodes, 1)


def test_no_job_is_preempted_if_its_grace_would_miss_the_deadline(start_site):
    site = start_site(
        *PARTITION_LINES, "PartitionName=low Nodes=ALL PriorityTier=2 PreemptMode=CANCEL GraceTime=120"
    )
    job_id = submit_jobs(NODE_COUNT, "--partition=low")
    wait_for_jobs("low", NODE_COUNT)
    refused = request_command(site, 2)
    assert refused.status == "refused" and "only in 183 s" in refused.reason
    assert "PreemptTime=None" in run_slurm_command("scontrol", "show", "job", job_id)
    assert not list_job_nodes("urgent", "all")


def test_request_shortens_the_grace_of_the_holders_that_it_replaces(start_site):
    site = start_site(reclaim_grace_s=45)
    fill_pool(site)
    with site.workload.record_interruption(site.slurm.node_names):
        assert request_command(site, 3, deadline_s=35, grace_s=2).status == "granted"
    assert check_gate(site).requeued_task_count == 3 * 2


def test_guaranteed_holders_use_only_the_nodes_of_the_pool(start_site):
    site = start_site(*(line.replace("=pool Nodes=ALL", "=pool Nodes=n[7-8]") for line in PARTITION_LINES))
    assert request_command(site, 3).status == "refused"
    assert request_command(site, 2).nodes == ["n7", "n8"]


def test_doctor_prints_the_line_that_the_guarantee_lacks(start_site):
    site = start_site(*LIMITED_LINES, starts_bridge=False, holder_time_limit_s=HOUR_S)
    argv = [
        sys.executable,
        "-m",
        "nodelease",
        "--json",
        "doctor",
        f"--config={site.cluster.site_config_path}",
    ]

    def list_findings():
        findings = json.loads(subprocess.run(argv, capture_output=True).stdout)
        return [(f["status"], f["detail"].rpartition(": ")[2]) for f in findings if f["check"] == "slurm"]

    assert [status for status, _ in list_findings()] == ["ok"]
    run_slurm_command("scontrol", "update", "PartitionName=urgent", "ReqResv=YES")
    assert list_findings() == [("error", "Access/permission denied")]
    run_slurm_command("scontrol", "update", "PartitionName=batch", "PriorityTier=20")
    assert list_findings() == [("error", "PartitionName=urgent PriorityTier=21")]


def test_spare_nodes_return_to_slurm_when_a_job_waits(start_site):
    site = start_site()
    assert request_command(site, NODE_COUNT).status == "granted"
    fill_pool(site)
    time.sleep(8)
    assert len(list_job_nodes("urgent")) == NODE_COUNT
    assert {read_job(id)["TimeLimit"] for id in list_holders()} == {"365-00:00:00"}
    submit_jobs(NODE_COUNT)
    wait_for_jobs("batch", NODE_COUNT)


def test_later_reservation_takes_no_node_before_the_longest_job_could_overlap_it(start_site):
    site = start_site(*LIMITED_LINES)
    submit_jobs(NODE_COUNT)
    nodes = wait_for_jobs("batch", NODE_COUNT)
    with pytest.raises(RefusedError, match="Slurm is certain"):
        reserve_nodes(site, 2, start_after_s=600)
    reserve_nodes(site, 5, start_after_s=48 * HOUR_S)
    with pytest.raises(RefusedError, match="9 further nodes exceed"):
        reserve_nodes(site, 4, start_after_s=50 * HOUR_S, name="overlapping")
    time.sleep(3)
    assert not list_holders()
    reserve_nodes(site, 2, start_after_s=2400, name="soon")
    wait_for(lambda: len(list_holders("PENDING")) == 2)
    submit_jobs(NODE_COUNT)
    run_slurm_command("scancel", "--partition=batch", f"--nodelist={','.join(nodes[:3])}")
    wait_for(lambda: len(list_pool_nodes(site)) == 2)
    assert not list_shortage_events(site)
    create_maintenance(47 * HOUR_S)
    assert "reservation:shift" in wait_for(lambda: list_shortage_events(site))[0]


def test_reservation_says_at_once_that_it_falls_short_and_gets_the_next_free_node(start_site):
    site = start_site()
    reserve_nodes(site, 2)
    submit_jobs(2 * NODE_COUNT)
    batch_nodes = wait_for_jobs("batch", NODE_COUNT - 2)
    run_slurm_command(
        "scontrol", "update", f"NodeName={list_job_nodes('urgent')[0]}", "State=DOWN", "Reason=test"
    )
    assert "lacks 1 of its 2 nodes" in wait_for(lambda: list_shortage_events(site))[0]
    assert site.client.list_reservations()[0].missing_node_count == 1
    wait_for(lambda: any("Slurm is certain" in warning for warning in site.client.get_status().warnings))
    run_slurm_command("scancel", "--partition=batch", f"--nodelist={batch_nodes[0]}")
    wait_for(lambda: not site.client.get_status().warnings)
    assert request_command(site, 2).status == "granted"


def test_reserved_nodes_return_to_the_pool_after_an_urgent_script(start_site):
    site = start_site()
    reserve_nodes(site, 2)
    nodes = list_job_nodes("urgent")
    submit_jobs(2 * NODE_COUNT)
    wait_for_jobs("batch", NODE_COUNT - 2)
    for _ in range(3):
        call = site.workload.request_urgent(2, deadline_s=90)
        assert (call.status, call.nodes) == ("granted", nodes), call.reason
        assert site.client.wait_for_urgent(call.id, timeout_s=TIMEOUT_S).state == "succeeded"


def test_holders_end_before_a_maintenance_and_no_reservation_overlaps_it(start_site):
    site = start_site(min_nodes=2, task_duration_s=600)
    wait_for(lambda: len(list_pool_nodes(site)) == 2)
    create_maintenance(3 * HOUR_S)
    latest_end_time = time.time() + 3 * HOUR_S
    older_id, cancelled_id = list_holders()
    run_slurm_command("scancel", cancelled_id)
    wait_for(lambda: len(list_holders("RUNNING").keys() - {cancelled_id}) == 2)
    fill_pool(site, 5)
    assert request_command(site, 4).status == "granted"
    assert all(
        int(read_job(id)["EndTime"]) < latest_end_time for id in list_holders("RUNNING").keys() - {older_id}
    )
    with pytest.raises(RefusedError, match="Slurm is certain"):
        reserve_nodes(site, 1)
    run_slurm_command("scontrol", "delete", "reservation=maintenance")
    reserve_nodes(site, 1)


def test_command_gets_no_holder_that_ends_with_a_magnetic_reservation(start_site):
    site = start_site()
    fields = ("StartTime=now", "Duration=20", "Users=root", "Nodes=n1", "Flags=MAGNETIC")
    run_slurm_command("scontrol", "create", "reservation=magnetic", *fields)
    request = request_command(site, 2, walltime_s=HOUR_S)
    assert request.status == "granted" and "n1" not in request.nodes


def test_reservations_notice_the_nodes_that_slurm_drains(start_site):
    site = start_site(*LIMITED_LINES, holder_time_limit_s=HOUR_S)
    reserve_nodes(site, 1)
    reserve_nodes(site, NODE_COUNT - 1, start_after_s=48 * HOUR_S, name="later")
    [node] = list_job_nodes("urgent")
    run_slurm_command("scontrol", "update", f"NodeName={node}", "State=DRAIN", "Reason=test")
    wait_for(lambda: list_pool_nodes(site) and node not in list_pool_nodes(site))
    wait_for(lambda: not site.client.get_status().warnings)
    [other_node] = list_pool_nodes(site)
    idle_node = min(set(site.slurm.node_names) - {node, other_node})
    run_slurm_command("scontrol", "update", f"NodeName={idle_node}", "State=DRAIN", "Reason=test")
    wait_for(lambda: any("reservation:later" in detail for detail in list_shortage_events(site)))


def test_reserved_request_is_granted_after_slurmctld_has_lost_the_end_of_its_holders(start_site, tmp_path):
    site = start_site(poll_interval_s=10)
    reserve_nodes(site, 2)
    submit_jobs(NODE_COUNT - 2)
    wait_for_jobs("batch", NODE_COUNT - 2)
    site.slurm.stop_controller()
    shutil.copytree(site.slurm.directory / "state", tmp_path / "state")
    site.slurm.start_controller()
    wait_for(lambda: set(run_slurm_command("sinfo", "--noheader", "--format=%T").split()) == {"allocated"})
    call = site.workload.request_urgent(2, deadline_s=90, duration_s=0.1)
    assert call.status == "granted", call.reason
    site.slurm.stop_controller(is_crash=True)
    shutil.rmtree(site.slurm.directory / "state")
    shutil.copytree(tmp_path / "state", site.slurm.directory / "state")
    site.slurm.start_controller()
    site.client.wait_for_urgent(call.id, timeout_s=TIMEOUT_S)
    request = request_command(site, 2)
    assert request.status == "granted", request.reason


@pytest.mark.parametrize("part", ["bridge", "slurmctld", "leader"])
@pytest.mark.parametrize("call", ["request", "reservation"])
def test_acquisition_survives_a_restart_in_its_middle(start_site, part, call):
    site = start_site(replicas=3 if part == "leader" else 1)
    fill_pool(site)
    with site.workload.record_interruption(site.slurm.node_names):
        future = start_thread(
            lambda: request_command(site, 3) if call == "request" else reserve_nodes(site, 3)
        )
        wait_for(
            lambda: run_slurm_command("squeue", "--noheader", "--states=all", "--name=nodelease-preemptor")
        )
        if part == "bridge":
            site.kill_bridge()
            site.start_bridge()
        elif part == "slurmctld":
            site.slurm.stop_controller()
            site.slurm.start_controller()
        else:
            leader = site.client.get_status().leader
            os.kill(next(p.pid for p in site.cluster.list_processes() if p.name == leader), signal.SIGKILL)
        result = future.result()
    assert call == "reservation" or result.status == "granted", result.reason
    assert len(list_job_nodes("urgent", "all")) == 3 + 1  # And the preemptor.
    assert check_gate(site).requeued_task_count == 3 * 2
