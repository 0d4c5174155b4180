"""Urgent batch scripts on a real Slurm. test_real_slurm.py runs this file."""

import json
import os
import re
import shutil
import signal
import subprocess
import sys
from unittest import mock

import pytest

from nodelease import Client
from nodelease.protocol.host_lists import expand_host_list
from nodelease.verify.waiting import start_thread
from tests.slurm.private_slurm import run_slurm_command
from tests.slurm.support import (
    NODE_COUNT,
    TIMEOUT_S,
    check_gate,
    fill_pool,
    find_agent_pids,
    list_holders,
    list_pool_nodes,
    list_unequal_node_lines,
    read_job,
    read_parent_pid,
    wait_for,
)


@pytest.mark.parametrize("partition", ["pool", "loan"], ids=["preemptible", "firm"])
def test_urgent_script_gets_exactly_the_chosen_nodes(start_site, partition):
    site = start_site(partition=partition)
    site.workload.start_pilot("protected", 5, min_nodes=5)
    site.workload.wait_until_busy(TIMEOUT_S, 5)
    site.workload.start_pilot("work", 3)
    site.workload.wait_until_busy(TIMEOUT_S)
    holders, expected_nodes = list_holders(), site.client.get_pilot("work").nodes
    refused = site.workload.request_urgent(4, deadline_s=60)
    assert (refused.status, refused.secured_node_count) == ("refused", 3)
    assert list_holders() == holders

    call = site.workload.request_urgent(3, deadline_s=60)
    assert (call.status, call.nodes) == ("granted", expected_nodes)
    request = site.client.wait_for_urgent(call.id, timeout_s=TIMEOUT_S)
    assert (request.state, read_job(request.batch_job_id)["JobState"]) == ("succeeded", "COMPLETED")
    excluded_nodes = expand_host_list("ExcNodeList", read_job(request.batch_job_id)["ExcNodeList"])
    assert sorted(excluded_nodes) == site.client.get_pilot("protected").nodes
    remaining_holders = list_holders("RUNNING")
    assert sorted(node for id, node in holders.items() if id not in remaining_holders) == expected_nodes
    wait_for(lambda: site.client.get_pilot("work").node_count == 3)
    assert not run_slurm_command("squeue", "--noheader", "--name=nodelease-transfer")
    assert check_gate(site).requeued_task_count == 3 * 2


def test_urgent_script_is_granted_under_defer(start_site):
    """With `defer`, Slurm starts the script only in its next periodic pass."""
    site = start_site(pass_spacing="defer")
    site.workload.start_pilot("work", 8)
    site.workload.wait_until_busy(TIMEOUT_S)
    call = site.workload.request_urgent(3, deadline_s=60)
    assert call.status == "granted"
    assert site.client.wait_for_urgent(call.id, timeout_s=TIMEOUT_S).state == "succeeded"
    assert check_gate(site).requeued_task_count == 3 * 2


@pytest.mark.parametrize("is_batch_script", [False, True])
def test_result_whose_sync_outlasts_a_deadline_is_complete(
    start_site, patch_daemons, tmp_path, is_batch_script
):
    """Slurm kills the process that syncs before it starts a script, so only then does the task run again."""
    site = start_site(starts_bridge=False, max_nodes=1, min_nodes=1)
    (marker_path := tmp_path / "hung").touch()
    patch_daemons(f"block_syncs({str(marker_path)!r})")
    site.start_bridge()  # Its holders inherit the patch.
    client, runs_path = site.client, tmp_path / "runs"
    client.start_pilot("work", 1)
    client.submit_tasks("work", [["sh", "-c", f"seq 20000; echo run >> {runs_path}"]])
    wait_for(runs_path.exists)
    (script_path := tmp_path / "scan.sh").write_text("#!/bin/sh\n#SBATCH --output=/dev/null\n")
    script_path.chmod(0o755)
    terms = {"nodes": 1, "deadline_s": 60, "walltime_s": 60, "is_batch_script": is_batch_script}
    assert client.request_urgent([str(script_path)], start_after_s=2, **terms).status == "granted"
    marker_path.unlink()
    wait_for(lambda: client.get_task("work", 1).state == "succeeded")
    outcomes = [attempt.outcome for attempt in client.get_task("work", 1).attempts]
    assert outcomes == (["lost", "exited"] if is_batch_script else ["exited"])
    assert runs_path.read_text() == "run\n" * len(outcomes)
    assert client.read_task_logs("work", 1) == subprocess.check_output(["seq", "20000"])


def request_script(site, directory, *arguments, options=("--nodes=2",)):
    command = [sys.executable, "-m", "nodelease", "urgent", "request", "--json", "--batch-script", *options]
    command += [f"--config={site.cluster.client_config_path}", "--deadline=60s", "--walltime=5m", "--grace=0"]
    context = {"cwd": directory, "umask": 0o027, "env": os.environ | {"INHERITED": "yes"}}
    process = subprocess.run([*command, "--", *arguments], capture_output=True, text=True, **context)
    return process.returncode, json.loads(process.stdout)


def test_urgent_script_from_the_command_line(start_site, tmp_path):
    site = start_site()
    fill_pool(site)
    (tmp_path / "bad.sh").write_text("#!/bin/sh\n#SBATCH --constraint=missing\n")
    for script, cause in (("bad.sh", "Invalid feature"), ("absent.sh", "Unable to open")):
        exit_code, answer = request_script(site, tmp_path, script)
        assert (exit_code, answer["reclaimed_node_counts"]) == (3, {})
        assert cause in answer["reason"]

    (tmp_path / "scan.sh").write_text(
        "#!/bin/sh\n#SBATCH --output=scan.out --nodes=1\n"
        "echo $INHERITED $(umask) > inherited\n"
        'echo "$1" "$SAMPLE" $SLURM_JOB_NUM_NODES\nexec sleep $2'
    )
    options = ("--nodes=9", "--min-nodes=2", "--env=SAMPLE=a,b c")
    with site.workload.record_interruption(site.slurm.node_names):
        exit_code, answer = request_script(site, tmp_path, "scan.sh", "--first word", "600", options=options)
    assert (exit_code, len(answer["nodes"])) == (0, NODE_COUNT), answer["reason"]
    output_path = tmp_path / "scan.out"
    assert wait_for(lambda: output_path.exists() and output_path.read_text()) == "--first word a,b c 8\n"
    assert (tmp_path / "inherited").read_text() == "yes 0027\n"
    site.client.release_urgent(answer["id"])
    assert site.client.wait_for_urgent(answer["id"], timeout_s=TIMEOUT_S).state == "cancelled"
    assert read_job(answer["batch_job_id"])["JobState"] == "CANCELLED"

    wait_for(lambda: site.client.get_pilot("work").node_count == NODE_COUNT)
    with site.workload.record_interruption(site.slurm.node_names):
        _, answer = request_script(site, tmp_path, "scan.sh", "x", "invalid")
    request = site.client.wait_for_urgent(answer["id"], timeout_s=TIMEOUT_S)
    assert (request.status, request.state) == ("granted", "failed")
    check_gate(site)


def test_export_line_of_a_script_applies(start_site, tmp_path):
    site = start_site(min_nodes=1)
    wait_for(lambda: list_pool_nodes(site))
    (tmp_path / "scan.sh").write_text(
        "#!/bin/sh\n\n#SBATCH --export=ALL,MODE=fast\necho $MODE $SAMPLE > out\n"
    )
    _, answer = request_script(site, tmp_path, "scan.sh", options=("--nodes=1", "--env=SAMPLE=7"))
    assert site.client.wait_for_urgent(answer["id"], timeout_s=TIMEOUT_S).state == "succeeded"
    assert (tmp_path / "out").read_text() == "fast 7\n"


def test_script_never_runs_on_a_node_that_it_excludes(start_site, tmp_path):
    site = start_site(min_nodes=2)
    wait_for(lambda: len(list_pool_nodes(site)) == 2)
    script_path = tmp_path / "scan.sh"
    script_path.write_text(f"#!/bin/sh\n#SBATCH --exclude={','.join(list_pool_nodes(site))}\ntouch started\n")
    options = {"nodes": 1, "deadline_s": 12, "walltime_s": 60, "working_directory": tmp_path}
    assert site.client.request_urgent(["scan.sh"], is_batch_script=True, **options).status == "refused"
    assert not (tmp_path / "started").exists()


def test_urgent_requests_select_nodes_by_features_gpus_and_memory(start_site, base_port, tmp_path):
    site = start_site(*list_unequal_node_lines(base_port), min_nodes=NODE_COUNT)
    (tmp_path / "scan.sh").write_text('#!/bin/sh\necho "$(hostname):$CUDA_VISIBLE_DEVICES" > out\n')
    (tmp_path / "scan.sh").chmod(0o755)
    options = {"nodes": 1, "deadline_s": 60, "walltime_s": 60, "working_directory": tmp_path}
    for is_batch_script in (False, True):
        for constraint, expected_output in (
            ({"gpus": 2}, "n8:0,1\n"),
            ({"memory_mb": 1000}, "n7:\n"),
            ({"labels": {"rack": "r2"}}, "n7:\n"),
        ):
            wait_for(lambda: sum(node.state == "free" for node in site.client.list_nodes()) == NODE_COUNT)
            request = site.client.request_urgent(
                ["./scan.sh"], is_batch_script=is_batch_script, **options, **constraint
            )
            assert site.client.wait_for_urgent(request.id, timeout_s=TIMEOUT_S).state == "succeeded"
            assert (tmp_path / "out").read_text() == expected_output


def test_urgent_script_runs_as_the_requesting_user(start_site):
    site = start_site(min_nodes=1)
    wait_for(lambda: list_pool_nodes(site))
    directory = site.slurm.directory / "user"
    directory.mkdir()
    directory.chmod(0o777)
    state_directory = site.cluster.state_directory  # A site's `output_directory` has mode 0755.
    for path in (state_directory.parent, state_directory, state_directory / "output"):
        path.chmod(0o755)
    for name, mode in (("public.sh", 0o644), ("private.sh", 0o600)):
        (directory / name).write_text("#!/bin/sh\nid -un > user\n")
        (directory / name).chmod(mode)
    secret, _ = site.client.create_token("nobody", "urgent", urgent_node_quota=8)
    config_text = re.sub(r"token = .*", f'token = "{secret}"', site.cluster.client_config_path.read_text())
    (directory / "client.toml").write_text(config_text)
    options = {"nodes": 1, "deadline_s": 60, "walltime_s": 60, "working_directory": directory}
    with Client(directory / "client.toml") as client:
        assert (
            "Unable to open" in client.request_urgent(["private.sh"], is_batch_script=True, **options).reason
        )
        request = client.request_urgent(["public.sh"], is_batch_script=True, **options)
        assert client.wait_for_urgent(request.id, timeout_s=TIMEOUT_S).state == "succeeded"
    assert (directory / "user").read_text() == "nobody\n"


def test_holder_that_stops_after_the_commit_is_cancelled(start_site):
    site = start_site("KillWait=1", partition="loan", max_nodes=2)
    fill_pool(site, 2)
    for node in list_pool_nodes(site):  # The supervisor, whose exit would end the job.
        pids = find_agent_pids(node)
        os.kill(next(pid for pid in pids if read_parent_pid(pid) not in pids), signal.SIGSTOP)
    assert site.workload.request_urgent(2, deadline_s=60).status == "granted"
    assert len(list_holders("CANCELLED")) == 2
    check_gate(site)


def start_site_that_fails_after_a_handoff(start_site, directory):
    """The urgent partition goes down when the bridge names the nodes of a job, so no check foresees it."""
    (path := directory / "scontrol").write_text(
        f'#!/bin/sh\ncase "$*" in *ReqNodeList=*) {shutil.which("scontrol")} update PartitionName=urgent '
        f'State=DOWN;; esac\nexec {shutil.which("scontrol")} "$@"\n'
    )
    path.chmod(0o755)
    site = start_site(starts_bridge=False)
    with mock.patch.dict(os.environ, PATH=f"{directory}:{os.environ['PATH']}"):
        site.start_bridge()
    fill_pool(site)
    return site


def test_script_that_slurm_does_not_start_is_refused_by_the_deadline(start_site, tmp_path):
    site = start_site_that_fails_after_a_handoff(start_site, tmp_path)
    call = site.workload.request_urgent(3, deadline_s=20)
    assert call.status == "refused" and "PartitionDown" in call.reason
    run_slurm_command("scontrol", "update", "PartitionName=urgent", "State=UP")
    wait_for(lambda: site.client.get_pilot("work").node_count == NODE_COUNT)
    check_gate(site)


def test_script_never_starts_late_while_the_bridge_is_down(start_site, tmp_path):
    site = start_site_that_fails_after_a_handoff(start_site, tmp_path)
    future = start_thread(lambda: site.workload.request_urgent(3, deadline_s=20))
    wait_for(lambda: len(list_holders("RUNNING")) == NODE_COUNT - 3)
    site.kill_bridge()
    assert future.result().status == "unavailable"
    run_slurm_command("scontrol", "update", "PartitionName=urgent", "State=UP")
    job_id = site.client.get_urgent(future.result().id).batch_job_id
    wait_for(lambda: read_job(job_id)["JobState"] == "DEADLINE")
    site.start_bridge()
    assert site.client.wait_for_urgent(future.result().id, timeout_s=TIMEOUT_S).status == "refused"
    check_gate(site)


def test_script_on_fewer_nodes_has_its_tasks_and_its_signal(start_site, tmp_path):
    site = start_site(min_nodes=3, max_nodes=3)
    wait_for(lambda: sum(node.state == "free" for node in site.client.list_nodes()) == 3)
    (tmp_path / "logs").mkdir()
    (tmp_path / "scan.sh").write_text(
        "#!/bin/bash\n#SBATCH --ntasks-per-node=2 --chdir=logs\ntrap 'exit 0' USR1\n"
        "echo $SLURM_NTASKS $(srun hostname | wc -l) > out\nwhile sleep 0.1; do :; done\n"
    )
    _, answer = request_script(site, tmp_path, "scan.sh", options=("--nodes=4", "--min-nodes=2"))
    output_path = tmp_path / "logs" / "out"
    assert wait_for(lambda: output_path.exists() and output_path.read_text()) == "6 6\n"
    run_slurm_command("scancel", "--batch", "--signal=USR1", answer["batch_job_id"])
    assert site.client.wait_for_urgent(answer["id"], timeout_s=TIMEOUT_S).state == "succeeded"
    wait_for(lambda: not list((site.cluster.state_directory / "output" / "scripts").iterdir()))
