"""Waiting, supervision, true answers and deletions, on one real cluster."""

import contextlib
import fcntl
import os
import signal
import subprocess
import sys
import threading
from pathlib import Path

import pytest

from nodelease import Client, ConflictError, InvalidInputError, NotFoundError
from nodelease.cli.main import run_command
from nodelease.config import load_site_config
from nodelease.local.cluster import LocalCluster
from nodelease.verify.waiting import wait_until
from tests.cluster.support import inject_fault
from tests.program_check import extend_program_check
from tests.slow_file_system import IS_AVAILABLE, SKIP_REASON, mount_slow_file_system

REQUEST = ("urgent", "request", "--deadline=2m", "--grace=0", "--walltime=10m")
OPTIONS = {"deadline_s": 120, "walltime_s": 600, "grace_s": 0}
TIMEOUT_S = 120
NODE_COUNT = 4


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("runs") / "cluster"
    timeouts = {"node_timeout_s": 60}  # A stopped agent is not quarantined.
    with extend_program_check(directory.parent):
        cluster = LocalCluster.create(directory, NODE_COUNT, 1, 1, timeouts, {"urgent_headroom_nodes": 0})
    with cluster:
        yield cluster


@pytest.fixture
def client(cluster, monkeypatch, tmp_path):
    monkeypatch.setenv("NODELEASE_CONFIG", str(cluster.client_config_path))
    monkeypatch.chdir(tmp_path)
    with Client() as client:
        wait_until(lambda: {node.state for node in client.list_nodes()} == {"free"}, TIMEOUT_S, "free nodes")
        yield client
        for request in client.list_urgent():
            client.release_urgent(request.id)


def start_cli(*arguments):
    argv = [sys.executable, "-m", "nodelease", *arguments]
    return subprocess.Popen(argv, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)


@pytest.mark.parametrize(
    ("submission", "remedy"),
    [(REQUEST, "urgent release"), (("job", "submit", "--walltime=10m"), "job cancel")],
    ids=["urgent", "job"],
)
def test_wait_streams_the_output_and_ctrl_c_says_what_is_held(client, run_json, submission, remedy):
    script = 'echo "hello from $NODELEASE_RANK"; exec sleep 600'
    with start_cli(*submission, "--nodes=2", "--id=held", "--wait", "--", "sh", "-c", script) as process:
        assert sorted(process.stdout.readline() for _ in range(2)) == [
            "0: hello from 0\n",
            "1: hello from 1\n",
        ]
        process.send_signal(signal.SIGINT)
        message = process.communicate(timeout=TIMEOUT_S)[1]
    assert process.returncode == 130
    assert "held still holds 2 nodes" in message and f"`nodelease {remedy} held` ends it" in message
    assert [rank["state"] for rank in run_json(*remedy.split(), "held")["ranks"]] == ["killed"] * 2


def test_wait_shows_the_start_of_an_advance_notice(client):
    with start_cli(
        *REQUEST, "--nodes=1", "--id=later", "--start-after=100s", "--wait", "--", "true"
    ) as process:
        assert process.stderr.readline().startswith("later: starts at ")
        client.release_urgent("later")
        process.communicate(timeout=TIMEOUT_S)
    assert process.returncode == 3


def test_wait_prints_large_output_completely(client, run_text):
    lines = run_text(*REQUEST, "--nodes=2", "--wait", "--", "seq", "200000").splitlines()
    for rank in (0, 1):
        assert [line[3:] for line in lines if line.startswith(f"{rank}: ")] == list(
            map(str, range(1, 200_001))
        )


def test_finished_node_goes_back_while_another_rank_runs(client):
    script = '[ "$NODELEASE_RANK" = 0 ] && exit 3; until [ -e finish ]; do sleep 0.05; done'
    request = client.request_urgent(["sh", "-c", script], nodes=NODE_COUNT, **OPTIONS)
    wait_until(lambda: client.list_nodes()[0].state == "free", TIMEOUT_S, "the node of rank 0")
    assert client.request_urgent(["touch", "finish"], nodes=1, **OPTIONS).nodes == request.nodes[:1]
    ended = client.wait_for_urgent(request.id, timeout_s=TIMEOUT_S)
    assert [rank.exit_code for rank in ended.ranks] == [3, 0, 0, 0]


def test_kill_on_failure_names_the_first_cause_first(client, run_json):
    script = '[ "$NODELEASE_RANK" = 2 ] && exit 7; exec sleep 600'
    options = ("--nodes=3", "--walltime=10m", "--kill-on-failure", "--wait")
    job = run_json("job", "submit", *options, "--", "sh", "-c", script, exit_code=1)
    assert job["reason"].startswith(f"rank 2 on {job['nodes'][2]}: exit code 7")
    assert [rank["state"] for rank in job["ranks"]] == ["killed", "killed", "exited"]


def test_command_that_exits_at_the_signal_before_its_walltime_has_its_own_result(client, run_json):
    script = "trap 'echo saved; exit 0' USR1; while :; do sleep 0.1; done"
    options = ("--nodes=2", "--signal=USR1", "--notice=597s", "--signal-target=main", "--wait")
    request = run_json(*REQUEST, *options, "--", "sh", "-c", script)
    assert b"saved" in client.read_urgent_logs(request["id"], rank=1)


@pytest.mark.parametrize(
    "walltime_s", [pytest.param(15, marks=pytest.mark.slow), pytest.param(4, marks=pytest.mark.release)]
)
def test_extension_names_the_node_that_it_did_not_reach_in_time(cluster, client, walltime_s):
    request = client.request_urgent(["sleep", "600"], nodes=2, **OPTIONS | {"walltime_s": walltime_s})
    wait_until(lambda: client.get_urgent(request.id).ranks[1].state != "starting", TIMEOUT_S, "rank 1")
    [agent] = [process for process in cluster.list_processes() if process.name == request.nodes[1]]
    os.kill(agent.pid, signal.SIGSTOP)
    threading.Timer(walltime_s + 1, os.kill, (agent.pid, signal.SIGCONT)).start()
    with pytest.raises(ConflictError, match=rf"too late for .*{request.nodes[1]}"):
        client.extend_urgent(request.id, "1h")
    assert [rank.state for rank in client.release_urgent(request.id).ranks] == ["killed", "timed_out"]


def test_replayed_refusal_says_so(client, run_json, run_text):
    request = (*REQUEST, f"--nodes={NODE_COUNT}", "--label=rack=none", "--id=again", "--", "true")
    assert not run_json(*request, exit_code=3)["is_replay"]
    assert run_json(*request, exit_code=3)["is_replay"]
    assert "use a new --id" in run_text(*request, exit_code=3)


def test_replayed_job_says_so(client, run_json):
    submission = ("job", "submit", "--nodes=1", "--walltime=1m", "--id=again", "--wait", "--", "true")
    assert [run_json(*submission)["is_replay"] for _ in range(2)] == [False, True]


@pytest.mark.skipif(not IS_AVAILABLE, reason=SKIP_REASON)
def test_wait_reports_the_result_despite_a_hung_output_directory(start_default_cluster, tmp_path, capfd):
    with mount_slow_file_system(tmp_path / "shared") as file_system:
        cluster = start_default_cluster(1, 1)
        file_system.replace_directory(cluster.client_config_path.with_name("output"))
        file_system.pause_server()
        try:
            assert run_command([*REQUEST, "--nodes=1", "--wait", "--", "echo", "hello"]) == 0
        finally:
            file_system.resume_server()
    assert "cannot show the output: output_directory=" in capfd.readouterr().err


@pytest.mark.parametrize("dry_run", [(), ("--dry-run",)], ids=["request", "dry_run"])
@pytest.mark.parametrize(
    ("arguments", "cause"),
    [
        (("--", "./reconstrcut.sh"), "does not exist"),
        (("--", "reconstrcut"), "is not in PATH"),
        (("--", "./not_executable.sh"), "is not an executable file"),
        (("--working-directory=missing", "--", "true"), "is not a directory"),
    ],
)
def test_command_that_cannot_start_is_rejected(client, run_json, arguments, cause, dry_run):
    Path("not_executable.sh").write_text("#!/bin/sh\n")
    error = run_json(*REQUEST, "--nodes=1", "--id=typo", *dry_run, *arguments, exit_code=2)
    assert cause in error["message"]
    with pytest.raises(NotFoundError):
        client.get_urgent("typo")


def test_program_that_only_the_client_can_find_is_rejected(client):
    with Path("program").open("w") as file:
        os.fchmod(file.fileno(), 0o755)
        descriptor = fcntl.fcntl(file, fcntl.F_DUPFD_CLOEXEC, 900)
    try:
        with pytest.raises(InvalidInputError, match="does not exist"):
            client.request_urgent([f"/proc/self/fd/{descriptor}"], nodes=1, **OPTIONS)
    finally:
        os.close(descriptor)


@pytest.mark.parametrize(
    "first_line",
    [
        "#!/bin/sh",
        "#! /bin/sh -e ",
        "#!/usr/bin/env sh",
        "#!/usr/bin/env -S sh -e",
        "#!/usr/bin/env -S A=1 sh",
    ],
)
def test_script_with_an_interpreter_is_granted(client, first_line):
    Path("script").write_text(f"{first_line}\ntrue\n")
    Path("script").chmod(0o755)
    request = client.request_urgent(["./script"], nodes=1, **OPTIONS)
    assert client.wait_for_urgent(request.id, timeout_s=TIMEOUT_S).state == "succeeded"


@pytest.mark.parametrize(
    "first_line",
    ["#!/no/python", "#!/usr/bin/env no-python", "#!/usr/bin/env -S no-python -u", "#!/bin/sh\r"],
)
def test_script_without_its_interpreter_is_rejected(client, first_line):
    Path("script").write_text(f"{first_line}\ntrue\n")
    Path("script").chmod(0o755)
    with pytest.raises(InvalidInputError, match="lacks the interpreter"):
        client.request_urgent(["./script"], nodes=1, **OPTIONS)


def test_overlong_working_directory_is_rejected(client):
    with pytest.raises(InvalidInputError, match="5001 characters"):
        client.submit_job(["true"], nodes=1, walltime_s=10, working_directory="/" + "a" * 5000)


def test_deleted_pilot_leaves_no_results_or_output_and_frees_its_name(cluster, client, run_json):
    task_directory = Path(load_site_config(cluster.site_config_path).output_directory, "tasks")
    client.start_pilot("tomo", 1)
    client.submit_tasks("tomo", [["seq", "100000"]])
    client.wait_for_tasks("tomo", timeout_s=TIMEOUT_S)
    wait_until(lambda: list(task_directory.glob("tomo-*/*")), TIMEOUT_S, "the output file")
    with pytest.raises(InvalidInputError, match="stop it"):
        client.delete_pilot("tomo")
    run_json("pilot", "stop", "tomo", "--wait")
    run_json("pilot", "delete", "tomo")
    assert client.list_pilots() == []
    with pytest.raises(NotFoundError):
        client.list_tasks("tomo")

    client.start_pilot("tomo", 1)
    assert client.list_tasks("tomo") == []
    assert not list(task_directory.glob("tomo-*/*"))
    run_json("pilot", "stop", "tomo", "--wait")


def test_restart_follows_the_death_of_an_agent(cluster, client):
    script = 'echo "start $NODELEASE_RESTART_COUNT"; [ "$NODELEASE_RESTART_COUNT" = 1 ] || exec sleep 600'
    options = ("--nodes=2", "--id=restarted", "--restarts=1", "--wait")
    with start_cli(*REQUEST, *options, "--", "sh", "-c", script) as process:
        assert sorted(process.stdout.readline() for _ in range(2)) == ["0: start 0\n", "1: start 0\n"]
        name = client.get_urgent("restarted").nodes[1]
        [agent] = [candidate for candidate in cluster.list_processes() if candidate.name == name]
        with inject_fault(cluster, [agent], signal.SIGKILL):
            pass
        lines = process.communicate(timeout=TIMEOUT_S)[0].splitlines()
    assert (process.returncode, sorted(lines[:2])) == (0, ["0: start 1", "1: start 1"])
    assert client.read_urgent_logs("restarted", restart=0) == b"start 0\n"


def test_reservation_keeps_nodes_from_jobs_for_its_user(client, run_json, run_text):
    user = client.request_urgent(["true"], nodes=1, **OPTIONS).user
    creation = ("reservation", "create", f"--user={user}", "--start=now", "--duration=1h")
    assert run_json(*creation, "shift", "--nodes=3")["node_count"] == 3
    assert run_json(*creation, "second", "--nodes=2", exit_code=3)["error"] == "refused"
    job = client.submit_job(["true"], nodes=2, walltime_s=600)
    request = client.request_urgent(["sleep", "600"], nodes=3, is_immediate=True, **OPTIONS)
    assert (request.status, client.get_job(job.id).state) == ("granted", "queued")
    assert run_text("reservation", "list").splitlines()[1].split()[:5] == ["shift", user, "active", "3", "3"]
    client.release_urgent(request.id)
    run_json("reservation", "delete", "shift")
    assert client.wait_for_job(job.id, timeout_s=TIMEOUT_S).state == "succeeded"
    assert run_json("reservation", "delete", "shift", exit_code=2)["error"] == "not_found"


@pytest.mark.parametrize("constraint", ["--gpus=1", "--memory-mb=2000000000", "--same-label=rack"])
def test_constraint_that_no_node_meets_is_refused(client, run_json, constraint):
    assert run_json(*REQUEST, "--nodes=1", constraint, "--", "true", exit_code=3)["status"] == "refused"
    assert "message" in run_json(
        "job", "submit", "--nodes=1", "--walltime=1m", constraint, "--", "true", exit_code=2
    )


def test_higher_priority_gets_released_nodes_first_and_immediate_does_not_wait(client, run_json):
    holder = client.request_urgent(["sleep", "600"], nodes=NODE_COUNT, **OPTIONS)
    request = (*REQUEST, f"--nodes={NODE_COUNT}")
    assert "holds 4" in run_json(*request, "--immediate", "--", "true", exit_code=3)["reason"]
    with contextlib.ExitStack() as stack:
        for name, priority in (("low", 0), ("high", 5)):
            arguments = (
                f"--id={name}",
                f"--priority={priority}",
                "--wait",
                "--",
                "sh",
                "-c",
                f"echo {name} >> order",
            )
            assert "pending" in stack.enter_context(start_cli(*request, *arguments)).stderr.readline()
        client.release_urgent(holder.id)
        client.wait_for_urgent("low", timeout_s=TIMEOUT_S)
    assert Path("order").read_text().split() == ["high"] * NODE_COUNT + ["low"] * NODE_COUNT
