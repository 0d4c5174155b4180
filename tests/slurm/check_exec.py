"""`nodelease slurm exec` on a real Slurm. test_real_slurm.py runs this file."""

import json
import os
import re
import shlex
import subprocess
import sys
import time
from pathlib import Path

import pytest

from nodelease.integrations.slurm.lease import LEASE_S
from nodelease.verify.waiting import wait_until
from tests.slurm.private_slurm import start_private_slurm

TASK_COUNT = 8
START_PILOT = 'nodelease pilot start work --nodes "$SLURM_JOB_NUM_NODES" --wait\n'
# Tasks 1 and 2 end at once. The others block until the file `proceed` exists.
SUBMIT_TASKS = f"""nodelease task submit --pilot work --key tasks --array 1-{TASK_COUNT} -- sh -c '
    touch started-$NODELEASE_ARRAY_INDEX
    [ $NODELEASE_ARRAY_INDEX -le 2 ] || [ -e proceed ] || sleep 600
    echo $NODELEASE_ARRAY_INDEX $(hostname) >> completed'
"""
WAIT_FOR_TASKS = "nodelease task wait --pilot work\n"

WAIT_TIMEOUT_S = 120


def run_command(*argv, **options):
    return subprocess.run(argv, check=True, capture_output=True, text=True, **options).stdout.strip()


def submit_job(directory, nodes, script, time_limit="10", margin="20s", options=()):
    argv = [
        "nodelease",
        "slurm",
        "exec",
        "--state-dir=state",
        f"--margin={margin}",
        "--",
        "sh",
        "-ec",
        script,
    ]
    return run_command(
        *("sbatch", "--parsable", "--exclusive", f"--nodelist={nodes}", f"--time={time_limit}"),
        *options,
        input=f"#!/bin/sh\nexec {shlex.join(argv)}\n",
        cwd=directory,
        env={
            **os.environ,
            "PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}",
            "TMPDIR": str(directory),
        },
    )


def wait_for_job(directory, job_id):
    """Return the job's state, its exit code and its output."""
    wait_until(
        lambda: job_id not in run_command("squeue", "--noheader", "--format=%A").split(),
        WAIT_TIMEOUT_S,
        "the end of the job",
    )
    words = run_command("scontrol", "show", "job", job_id).split()
    fields = dict(word.split("=", 1) for word in words if "=" in word)
    output = (directory / f"slurm-{job_id}.out").read_text()
    print(output)
    return fields["JobState"], int(fields["ExitCode"].partition(":")[0]), output


def list_processes(directory):
    pids = []
    for path in Path("/proc").glob("[0-9]*/cwd"):
        if os.path.realpath(path).startswith(str(directory)):
            pids.append(path.parent.name)
    return pids


@pytest.fixture(autouse=True, scope="module")
def slurm(base_port):
    lines = [
        *("SlurmdDebug=verbose", "GresTypes=gpu"),
        f"NodeName=n[1-5] Port=[{base_port + 1}-{base_port + 5}] CPUs=2",
        f"NodeName=n6 Port={base_port + 6} CPUs=2 Gres=gpu:1",
        f"NodeName=n[7-8] Port=[{base_port + 7}-{base_port + 8}] CPUs=2 Gres=gpu:2",
    ]
    with start_private_slurm(8, config_lines=lines, base_port=base_port) as slurm:
        yield slurm


@pytest.fixture(autouse=True)
def cancel_remaining_jobs(tmp_path):
    yield
    for line in run_command("squeue", "--noheader", "--format=%A %Z").splitlines():
        job_id, working_directory = line.split()
        if working_directory == str(tmp_path):
            run_command("scancel", job_id)


@pytest.mark.parametrize(
    ("ending", "first_nodes", "second_nodes"),
    [
        ("time_limit", "n1,n2", "n3,n4,n5"),
        ("sigterm", "n6,n7,n8", "n1"),
        ("scancel", "n3,n4", "n7,n8"),
        ("sigkill", "n5,n2", "n6"),
    ],
)
def test_later_job_resumes_queue_on_other_nodes(tmp_path, ending, first_nodes, second_nodes):
    limits = {"time_limit": "1", "margin": "25s"} if ending == "time_limit" else {}
    job_id = submit_job(tmp_path, first_nodes, START_PILOT + SUBMIT_TASKS + WAIT_FOR_TASKS, **limits)
    started_count = 2 + 2 * len(first_nodes.split(","))
    wait_until(
        lambda: len(list(tmp_path.glob("started-*"))) == started_count, WAIT_TIMEOUT_S, "the tasks' starts"
    )
    client_config = f"--config={tmp_path}/state/client.toml"
    list_command = (
        sys.executable,
        "-m",
        "nodelease",
        "task",
        "list",
        "--pilot=work",
        "--json",
        client_config,
    )
    wait_until(lambda: run_command(*list_command).count('"succeeded"') == 2, WAIT_TIMEOUT_S, "two successes")
    if ending != "time_limit":
        options = {"sigterm": ["--batch", "--signal=TERM"], "sigkill": ["--batch", "--signal=KILL"]}
        run_command("scancel", *options.get(ending, []), job_id)
    state, exit_code, output = wait_for_job(tmp_path, job_id)
    if ending in ("time_limit", "sigterm"):
        assert (state, exit_code) == ("FAILED", 124 if ending == "time_limit" else 143)
        assert "have not ended" not in output
        assert list_processes(tmp_path) == []
    wait_until(lambda: not list_processes(tmp_path), WAIT_TIMEOUT_S, "the exit of all processes")

    (tmp_path / "proceed").touch()
    job_id = submit_job(
        tmp_path, second_nodes, START_PILOT + WAIT_FOR_TASKS + "nodelease node list --json > nodes"
    )
    assert wait_for_job(tmp_path, job_id)[:2] == ("COMPLETED", 0)
    assert len(json.loads((tmp_path / "nodes").read_text())) == len(second_nodes.split(","))
    rows = sorted(line.split() for line in (tmp_path / "completed").read_text().splitlines())
    assert [int(index) for index, _ in rows] == list(range(1, TASK_COUNT + 1))
    assert {host for _, host in rows[:2]} <= set(first_nodes.split(","))
    assert {host for _, host in rows[2:]} <= set(second_nodes.split(","))
    assert list_processes(tmp_path) == []


def test_concurrent_job_is_refused_and_exit_code_is_returned(tmp_path):
    script = (
        "nodelease node list --json > nodes; touch ready; until [ -e proceed ]; do sleep 0.2; done; exit 7"
    )
    job_id = submit_job(tmp_path, "n1,n2", script)
    wait_until((tmp_path / "ready").exists, WAIT_TIMEOUT_S, "the ready file")
    nodes = json.loads((tmp_path / "nodes").read_text())
    assert [(node["labels"]["host"], node["slots"]) for node in nodes] == [("n1", 2), ("n2", 2)]

    _, exit_code, output = wait_for_job(tmp_path, submit_job(tmp_path, "n8", "true"))
    assert exit_code == 2
    assert f"in use by job {job_id}" in output
    (tmp_path / "proceed").touch()
    assert wait_for_job(tmp_path, job_id)[:2] == ("FAILED", 7)


@pytest.mark.parametrize("trap", ["", "trap 'exit 0' TERM;"], ids=["default_action", "exit_code_0"])
def test_scancel_gives_running_tasks_no_result(slurm, tmp_path, trap):
    task = f"[ ! -e proceed ] || exec touch completed-$NODELEASE_ARRAY_INDEX; {trap} "
    task += "touch started-$NODELEASE_ARRAY_INDEX; sleep 600 & wait"
    submit_tasks = f"nodelease task submit --pilot work --array 1-16 -- sh -c {shlex.quote(task)}\n"
    job_id = submit_job(tmp_path, "n[1-8]", START_PILOT + submit_tasks + WAIT_FOR_TASKS)
    wait_until(lambda: len(list(tmp_path.glob("started-*"))) == 16, WAIT_TIMEOUT_S, "the tasks' starts")
    run_command("scancel", job_id)
    wait_for_job(tmp_path, job_id)
    for name in slurm.node_names:  # The proof rests on this order, which Slurm does not document.
        log_text = (slurm.directory / f"{name}.log").read_text()
        programs = re.findall(rf"\[{job_id}\.0\] .* Sending signal 15 to pid \d+ \(?([\w-]+)", log_text)
        assert programs[0] == "nodelease-wit" and "sh" in programs

    (tmp_path / "proceed").touch()
    job_id = submit_job(tmp_path, "n[1-8]", START_PILOT + WAIT_FOR_TASKS)
    assert wait_for_job(tmp_path, job_id)[:2] == ("COMPLETED", 0)
    assert len(list(tmp_path.glob("completed-*"))) == 16


@pytest.mark.parametrize(
    "options",
    [
        "--gpus=4",
        "--gpus=3",
        "--gpus=4 --ntasks-per-gpu=1",
        "--gpus-per-node=2",
        "--gres=gpu:2",
        "--ntasks=4 --gpus-per-task=1",
    ],
)
def test_agents_have_every_gpu_of_the_job(tmp_path, options):
    job_id = submit_job(tmp_path, "n7,n8", "nodelease node list --json > nodes", options=options.split())
    assert wait_for_job(tmp_path, job_id)[:2] == ("COMPLETED", 0)
    assert [node["gpus"] for node in json.loads((tmp_path / "nodes").read_text())] == [2, 2]


def test_nodes_with_unequal_gpu_counts_have_all_of_them(tmp_path):
    options = ["--nodes=3", "--gpus=5"]
    job_id = submit_job(tmp_path, "n[6-8]", "nodelease node list --json > nodes", options=options)
    assert wait_for_job(tmp_path, job_id)[:2] == ("COMPLETED", 0)
    nodes = json.loads((tmp_path / "nodes").read_text())
    assert {node["labels"]["host"]: node["gpus"] for node in nodes} == {"n6": 1, "n7": 2, "n8": 2}


@pytest.mark.parametrize(
    "submission",
    ["task submit --pilot work --time-limit 10s", "job submit --nodes 1 --walltime 10s"],
    ids=["task", "job"],
)
def test_suspension_counts_against_no_time_limit(tmp_path, submission):
    task = "touch started; for step in 1 2 3 4 5; do sleep 1; done"
    script = f"nodelease {submission} --wait -- sh -c '{task}'\n"
    job_id = submit_job(tmp_path, "n4", START_PILOT + script if "--pilot" in submission else script)
    wait_until((tmp_path / "started").exists, WAIT_TIMEOUT_S, "the task's start")
    run_command("scontrol", "suspend", job_id)
    time.sleep(13)
    run_command("scontrol", "resume", job_id)
    assert wait_for_job(tmp_path, job_id)[:2] == ("COMPLETED", 0)


def test_cluster_works_after_a_suspension_longer_than_its_lease(tmp_path):
    script = (
        "touch ready; until [ -e proceed ]; do sleep 0.2; done\n"
        + START_PILOT
        + SUBMIT_TASKS
        + WAIT_FOR_TASKS
    )
    job_id = submit_job(tmp_path, "n3", script)
    wait_until((tmp_path / "ready").exists, WAIT_TIMEOUT_S, "the ready file")
    run_command("scontrol", "suspend", job_id)
    time.sleep(LEASE_S + 5)
    (tmp_path / "proceed").touch()
    run_command("scontrol", "resume", job_id)
    assert wait_for_job(tmp_path, job_id)[:2] == ("COMPLETED", 0)


def test_sigkill_in_a_running_job_is_the_result_of_its_task(tmp_path):
    script = START_PILOT + "nodelease task submit --pilot work --wait -- sh -c 'kill -KILL $$' || true\n"
    job_id = submit_job(tmp_path, "n5", script + "nodelease --json task show --pilot work 1 > task")
    assert wait_for_job(tmp_path, job_id)[:2] == ("COMPLETED", 0)
    assert [attempt["outcome"] for attempt in json.loads((tmp_path / "task").read_text())["attempts"]] == [
        "exited"
    ]


def test_task_reads_what_the_batch_script_has_staged(tmp_path):
    script = 'staged=$(mktemp -p /dev/shm); trap "rm $staged" EXIT; echo frames > $staged\n'
    script += 'echo "cat $staged > result" > task.sh\n'
    script += START_PILOT + "nodelease task submit --pilot work --wait -- sh task.sh"
    assert wait_for_job(tmp_path, submit_job(tmp_path, "n1", script))[:2] == ("COMPLETED", 0)
    assert (tmp_path / "result").read_text() == "frames\n"
