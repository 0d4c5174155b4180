"""A walltime's warning, a worker's notice and leftover processes, from the clients to ranks and steps."""

import json
import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from nodelease import Client
from nodelease.verify.waiting import wait_until
from tests.launch.support import ENVIRONMENT, NODELEASE, OPEN_MPI

TIMEOUT_S = 60
# The file `warn` in a run's working directory starts its warning. The step server has no site module.
AGENT_PATCH = """
import math, os
from nodelease.agent.ownership import Ownership
from nodelease.launch import leftovers
get_signal_time = Ownership.signal_at_s.fget
def get_patched_time(self):
    rank = self.grant.rank_command
    is_due = rank and not self.is_revoked and os.path.exists(rank.command.working_directory + "/warn")
    return -math.inf if is_due else get_signal_time(self)
Ownership.signal_at_s = property(get_patched_time)
leftovers.GROUP_TIMEOUT_S = 600
"""
SAVING_PROGRAM = """
import os, pathlib, signal, time
signals, name = [], os.urandom(8).hex()
signal.signal(signal.SIGUSR1, lambda *_: signals.append(1))
pathlib.Path(f"{name}.ready").touch()
while not signals:
    time.sleep(0.02)
time.sleep(0.3)
pathlib.Path(f"{name}.saved").write_text(str(len(signals)))
"""
SAVE = (sys.executable, "-c", SAVING_PROGRAM)
WRAPPER = ("bash", "-c", 'trap : USR1; "$@"; true', "-")


@pytest.fixture(scope="module")
def cluster(start_module_cluster, tmp_path_factory):
    (directory := tmp_path_factory.mktemp("patch")).joinpath("sitecustomize.py").write_text(AGENT_PATCH)
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PYTHONPATH", str(directory), prepend=os.pathsep)
        return start_module_cluster(2, 2, replicas=1, policy={"urgent_headroom_nodes": 0})


@pytest.fixture
def client(cluster, monkeypatch, tmp_path):
    monkeypatch.setenv("NODELEASE_CONFIG", str(cluster.client_config_path))
    monkeypatch.chdir(tmp_path)
    with Client() as client:
        yield client


def run_cli(*arguments):
    return subprocess.run([NODELEASE, *map(str, arguments)], capture_output=True, text=True, timeout=120)


def count_files(pattern):
    return len(list(Path().glob(pattern)))


def send_warning(process_count):
    wait_until(lambda: count_files("*.ready") == process_count, TIMEOUT_S, "the handlers were installed")
    Path("warn").touch()


@pytest.mark.parametrize(
    ("argv", "options", "process_count", "expected_state"),
    [
        (SAVE, {"ranks_per_node": 2}, 4, "succeeded"),
        ((*WRAPPER, *SAVE), {}, 2, "interrupted"),
        ((NODELEASE, "exec", "--", *SAVE), {"is_once": True}, 2, "interrupted"),
        ((NODELEASE, "exec", "--", *SAVE), {"is_once": True, "signal_target": "main"}, 2, "succeeded"),
        (
            ("sh", "-c", 'exec "$0" exec --node $(tail -1 $NODELEASE_HOSTFILE) -- "$@"', NODELEASE, *SAVE),
            {"is_once": True},
            1,
            "interrupted",
        ),
        ((OPEN_MPI.launcher, *SAVE), {"is_once": True, "ranks_per_node": 2}, 4, "interrupted"),
    ],
    ids=["ranks", "wrapper", "steps", "steps_of_main", "step_on_the_other_node", "mpirun"],
)
def test_warned_run_succeeds_only_if_its_main_processes_were_the_recipients(
    client, argv, options, process_count, expected_state
):
    terms = {"walltime_s": 600, "signal_number": signal.SIGUSR1, "notice_s": 1, "environment": ENVIRONMENT}
    job = client.submit_job(argv, nodes=2, **terms, **options)
    send_warning(process_count)
    job = client.wait_for_job(job.id, timeout_s=TIMEOUT_S)
    assert (job.state, job.ranks[0].exit_code) == (expected_state, 0), client.read_job_logs(job.id)
    assert count_files("*.saved") == process_count
    if argv[0] != OPEN_MPI.launcher:  # It forwards the signal too.
        assert {path.read_text() for path in Path().glob("*.saved")} == {"1"}


@pytest.mark.parametrize(("target", "expected_exit_code"), [("auto", 128 + signal.SIGUSR1), ("main", 0)])
def test_warning_fails_a_waiting_step_only_if_it_reaches_its_leftovers(client, target, expected_exit_code):
    Path("rank").write_text(
        "(while kill -0 $$ 2>&-; do sleep 0.02; done; sleep 0.3; : >rank.ready\n"
        "until [ -e signalled ]; do sleep 0.02; done; sleep 0.3) &"
    )
    script = "trap ': >signalled' USR1; : >script.ready; until [ -e finish ]; do sleep 0.02; done"
    terms = {"walltime_s": 600, "signal_number": signal.SIGUSR1, "notice_s": 1, "signal_target": target}
    job = client.submit_job(["sh", "-c", script], nodes=1, **terms)
    wait_until(Path("script.ready").exists, TIMEOUT_S, "the job started")
    with subprocess.Popen([NODELEASE, "job", "exec", job.id, "--", "sh", "rank"]) as step:
        send_warning(2)
    Path("finish").touch()
    client.wait_for_job(job.id, timeout_s=TIMEOUT_S)
    assert step.returncode == expected_exit_code


def test_every_interface_shows_an_interrupted_run(client):
    options = ("--nodes", 1, "--deadline", "1m", "--walltime", "10m", "--signal", "USR1", "--notice", "1s")
    run_cli(
        "urgent", "request", "--id", "scan", *options, "--signal-target", "Handlers", "--", *WRAPPER, *SAVE
    )
    send_warning(1)
    process = run_cli("urgent", "wait", "scan")
    assert process.returncode == 1
    assert "scan: interrupted (" in process.stdout and "exit code 0" in process.stdout
    assert json.loads(run_cli("--json", "urgent", "show", "scan").stdout)["state"] == "interrupted"
    assert client.get_status().urgent_counts["interrupted"] == 1
    assert "interrupted" in run_cli("events").stdout


def test_worker_finishes_its_child_at_a_notice(client):
    Path("worker").write_text(
        "trap 'sleep 1; : >finish' TERM; sh -c ': >started; until [ -e finish ]; do sleep 0.02; done' & "
        "wait $!; wait $!; echo $? >exit_code"
    )
    run_cli("pilot", "start", "foreign", "--nodes", 1, "--notice", "5m", "--worker-command", "bash worker")
    wait_until(Path("started").exists, TIMEOUT_S, "the worker started its child")
    client.stop_pilot("foreign")
    client.wait_for_pilot_end("foreign", timeout_s=TIMEOUT_S)
    assert Path("exit_code").read_text() == "0\n"


def test_result_has_the_files_of_leftovers(client):
    script = "exec > >(sleep 0.2; cat >$NODELEASE_RESULT_DIRECTORY/out); echo result"
    client.start_pilot("tomo", 1)
    client.submit_tasks("tomo", [["bash", "-c", script]] * 5, result_directory="results")
    assert client.wait_for_tasks("tomo", timeout_s=TIMEOUT_S).counts["succeeded"] == 5
    assert [Path(f"results/{index}/out").read_text() for index in range(1, 6)] == ["result\n"] * 5
    client.stop_pilot("tomo")


def test_rank_names_the_processes_that_were_killed(client):
    script = "setsid sleep 600 & until grep -q '(sleep) S' /proc/$!/stat; do :; done"
    job = client.submit_job(["sh", "-c", script], nodes=2, walltime_s=600)
    job = client.wait_for_job(job.id, timeout_s=TIMEOUT_S)
    assert (job.state, {rank.reason[-7:] for rank in job.ranks}) == ("succeeded", {"'sleep'"})
    assert "'sleep'" in run_cli("job", "show", job.id).stdout
