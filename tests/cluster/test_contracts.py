"""The rules for notices, leftover processes and temporary files, through public interfaces only.

No daemon is patched, so these tests hold for any design of the agent. The cases of a test run concurrently.
"""

import gzip
import shlex
import signal
import tempfile
from pathlib import Path

import pytest

from nodelease import Client
from nodelease.verify.waiting import wait_until
from tests.launch.support import NODELEASE

pytestmark = pytest.mark.slow

TIMEOUT_S = 120
NODE_COUNT = 3
PRIVATE_DIRECTORIES = ["/tmp", "/var/tmp", "/dev/shm"]
ROWS = "".join(f"{index}\n" for index in range(1, 100_001))
# `$0` is the case's directory.
PREAMBLE = """
mkdir $0 && cd $0 || exit 99
await_file() { until [ -e $1 ]; do sleep 0.05; done; }
await_sleep() { until grep -q '(sleep) S' /proc/$!/stat; do sleep 0.05; done; }
"""
LATE_FILTER = "sh -c ': >reading; sort -n >part; sleep 0.5; mv part out'"
ENDLESS_FILTER = "sh -c ': >reading; cat >/dev/null; exec sleep 600'"
WRITE_ROWS = "await_file reading; seq 100000"
LEFTOVER_CASES = {  # Name: (script, exit code, whether `out` is complete, whether `sleep` is named)
    "reader": (f"exec > >({LATE_FILTER}); {WRITE_ROWS}", 0, True, False),
    "reader_in_a_session": (f"exec > >(exec setsid {LATE_FILTER}); {WRITE_ROWS}", 0, True, False),
    "reader_of_a_named_pipe": (f"mkfifo p; {LATE_FILTER} <p & exec >p; {WRITE_ROWS}", 0, True, False),
    "monitor": ("sleep 600 & await_sleep; seq 100000 >out", 0, True, True),
    "endless_reader": (f"exec > >({ENDLESS_FILTER}); {WRITE_ROWS}", 74, False, True),
    "endless_reader_in_a_session": (f"exec > >(exec setsid {ENDLESS_FILTER}); {WRITE_ROWS}", 74, False, True),
}
SAVE = """sh -c 'trap "sleep 0.5; echo state; exit" USR1; : >ready; while :; do sleep 0.05; done'"""
# It has no handler. If it gets no signal, it counts its input after the death of the writer.
COUNT = "perl -e '<>; open F, q(>ready); sleep 1 until -e q(../stopped); exec q(wc -l >out)'"
NOTICE_CASES = {  # Name: (script, the expected text of `out`). Each exits with 0 after the signal.
    "wrapper": (f"trap : USR1; {SAVE} >out; true", "state\n"),
    "pipe_to_tee": (f"trap : USR1; (await_file out; exec {SAVE}) | tee out; true", "state\n"),
    "exec_tee": (f"trap : USR1; exec > >(exec tee out); await_file out; {SAVE}; true", "state\n"),
    "truncated_pipeline": (f"trap : USR1; gzip -dc ../rows.gz | {COUNT}; true", None),
    "truncated_named_pipe": (
        f"trap : USR1; mkfifo p; {COUNT} <p & exec 3>p; gzip -dc ../rows.gz >&3; exec 3>&-; wait; true",
        None,
    ),
}


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    settings = {"policy": {"urgent_headroom_nodes": 0}, "node": {"private_directories": PRIVATE_DIRECTORIES}}
    return start_module_cluster(NODE_COUNT, 8, replicas=1, **settings)


@pytest.fixture
def client(cluster, monkeypatch, tmp_path):
    monkeypatch.setenv("NODELEASE_CONFIG", str(cluster.client_config_path))
    monkeypatch.chdir(tmp_path)
    with Client() as client:
        yield client


def create_commands(cases):
    return [["bash", "-c", PREAMBLE + script, name] for name, (script, *_) in cases.items()]


def read_output(name):
    return path.read_text() if (path := Path(name, "out")).exists() else None


def stop_pilot(client, name):
    client.stop_pilot(name)
    client.wait_for_pilot_end(name, timeout_s=TIMEOUT_S)


def run_tasks(client, commands):
    """Return the exit code and the reason of each command, as do the next two functions."""
    client.start_pilot("leftovers", 1)
    client.submit_tasks("leftovers", commands)
    client.wait_for_tasks("leftovers", timeout_s=TIMEOUT_S)
    tasks = [client.get_task("leftovers", index + 1) for index in range(len(commands))]
    stop_pilot(client, "leftovers")
    return [(task.exit_code, task.reason) for task in tasks]


def run_ranks(client, commands):
    jobs = [client.submit_job(command, nodes=1, walltime_s=600) for command in commands]
    ranks = [client.wait_for_job(job.id, timeout_s=TIMEOUT_S).ranks[0] for job in jobs]
    return [(rank.exit_code, rank.reason) for rank in ranks]


def run_steps(client, commands):
    script = "".join(
        f"({shlex.join([NODELEASE, 'exec', '--', *command])} 2>{index}.log; echo $? >{index}.code) & "
        for index, command in enumerate(commands)
    )
    job = client.submit_job(["sh", "-c", f"{script}wait"], nodes=1, walltime_s=600, is_once=True)
    assert client.wait_for_job(job.id, timeout_s=TIMEOUT_S).state == "succeeded"
    return [
        (int(Path(f"{index}.code").read_text()), Path(f"{index}.log").read_text())
        for index in range(len(commands))
    ]


@pytest.mark.parametrize("run_commands", [run_tasks, run_ranks, run_steps], ids=["task", "rank", "step"])
def test_leftover_process_finishes_or_is_named(client, run_commands):
    results = run_commands(client, create_commands(LEFTOVER_CASES))
    assert {
        name: (exit_code, read_output(name) == ROWS, "'sleep'" in (reason or ""))
        for name, (exit_code, reason) in zip(LEFTOVER_CASES, results, strict=True)
    } == {name: case[1:] for name, case in LEFTOVER_CASES.items()}


def test_signalled_task_saves_its_checkpoint_and_has_no_result(client):
    Path("rows.gz").write_bytes(gzip.compress(ROWS.encode()))
    client.start_pilot("notice", 1, signal_number=signal.SIGUSR1, notice_s=TIMEOUT_S / 2)
    client.submit_tasks("notice", create_commands(NOTICE_CASES), result_directory="results")
    wait_until(lambda: all(Path(name, "ready").exists() for name in NOTICE_CASES), TIMEOUT_S, "all are ready")
    client.stop_pilot("notice")
    wait_until(lambda: read_output("wrapper"), TIMEOUT_S, "the signal was sent")
    Path("stopped").touch()
    client.wait_for_pilot_end("notice", timeout_s=TIMEOUT_S)
    assert {name: read_output(name) for name in NOTICE_CASES} == {
        name: expected_text for name, (_, expected_text) in NOTICE_CASES.items()
    }
    tasks = [client.get_task("notice", index + 1) for index in range(len(NOTICE_CASES))]
    assert {(task.state, task.attempts[-1].outcome) for task in tasks} == {("queued", "reclaimed")}
    assert not list(Path("results").glob("[0-9]*"))


def test_no_owner_finds_the_temporary_files_or_the_daemon_of_another(client):
    """Each command first requires empty directories and a free lock, and then leaves files and a daemon."""
    script = """
        for directory in "$@" $TMPDIR; do test ! -e $directory/$0 && touch $directory/$0 || exit 1; done
        ipcs -q | grep -q ^0x && exit 2
        ipcmk -Q
        exec 3>$NODELEASE_NODE.lock && flock --nonblock 3 || exit 3
        setsid sleep 600 &
    """
    with tempfile.NamedTemporaryFile(dir="/tmp") as machine_file:
        command = ["sh", "-c", script, Path(machine_file.name).name, *PRIVATE_DIRECTORIES]
        for name in ("first", "second"):
            for _ in range(2):
                job = client.submit_job(command, nodes=NODE_COUNT, walltime_s=600)
                job = client.wait_for_job(job.id, timeout_s=TIMEOUT_S)
                assert [rank.exit_code for rank in job.ranks] == [0] * NODE_COUNT
            client.start_pilot(name, 1)
            client.submit_tasks(name, [command])
            assert client.wait_for_tasks(name, timeout_s=TIMEOUT_S).counts["succeeded"] == 1
            stop_pilot(client, name)
        existing_paths = [path for path in PRIVATE_DIRECTORIES if Path(path, command[3]).exists()]
    assert existing_paths == ["/tmp"]
