"""Preemption on real processes: the notice, the victims' results, warm workers and a pilot's failover."""

import json
import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from nodelease import Client, Executor, TaskSpec
from nodelease.client.config import CONFIG_VARIABLE
from nodelease.verify.waiting import wait_until

TIMEOUT_S = 120
PILOT = "scans"
# It records each signal, and then exits with 0 once the file `exit` exists. `finish` ends it as a success.
BACKGROUND_SCRIPT = """
trap 'echo $NODELEASE_TASK_ID >> signals; until [ -e exit ]; do sleep 0.02; done; exit 0' USR1
echo $NODELEASE_TASK_ID >> starts
until [ -e finish ]; do sleep 0.02; done
"""


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(1, 2, replicas=1)


@pytest.fixture
def client(cluster, tmp_path, monkeypatch):
    monkeypatch.setenv(CONFIG_VARIABLE, str(cluster.client_config_path))
    monkeypatch.chdir(tmp_path)
    with Client() as client:
        yield client
        Path("exit").touch()
        client.stop_pilot(PILOT)
        wait_until(lambda: client.get_pilot(PILOT).state == "ended", TIMEOUT_S, "the pilot's end")
        client.delete_pilot(PILOT, force=True)


def read_ids(name):
    return list(map(int, Path(name).read_text().split())) if Path(name).exists() else []


def wait_for_ids(name, count):
    wait_until(lambda: len(read_ids(name)) >= count, TIMEOUT_S, f"{count} lines in {name}")


def start_background(client, notice_s):
    """Fill both slots. Task 2 is the younger."""
    client.start_pilot(PILOT, 1, signal_number=signal.SIGUSR1, notice_s=notice_s)
    for count in (1, 2):
        client.submit_tasks(PILOT, [TaskSpec(command=("sh", "-c", BACKGROUND_SCRIPT))])
        wait_for_ids("starts", count)


def list_outcomes(client, task_id):
    return [(each.outcome, each.exit_code) for each in client.get_task(PILOT, task_id).attempts]


def test_victim_saves_across_a_failover_and_its_exit_is_no_result(cluster, client):
    start_background(client, notice_s=600)
    arguments = f"--json task submit --pilot {PILOT} --priority 5 --preempt -- touch scanned".split()
    receipt = json.loads(subprocess.check_output([sys.executable, "-m", "nodelease", *arguments]))
    wait_for_ids("signals", 1)
    [process] = [each for each in cluster.list_processes() if each.role == "pilot"]
    os.kill(process.pid, signal.SIGKILL)
    wait_until(lambda: "it preempts" in client.get_task(PILOT, 3).explanation, TIMEOUT_S, "the adoption")
    assert receipt["id_ranges"] == [[3, 3]] and not Path("scanned").exists()
    Path("exit").touch()
    wait_for_ids("starts", 3)
    Path("finish").touch()
    assert client.wait_for_tasks(PILOT, timeout_s=TIMEOUT_S).counts["succeeded"] == 3
    assert read_ids("signals") == [2] and list_outcomes(client, 1) == [("exited", 0)]
    assert list_outcomes(client, 2) == [("preempted", 0), ("exited", 0)]


def test_worker_stays_warm_while_its_victims_run_again(client):
    start_background(client, notice_s=0.2)

    def record_load():
        with open("loads", "a") as file:
            print(os.getpid(), file=file)

    with Executor(PILOT, priority=5, preempt=True, initializer=record_load) as executor:
        for count in (3, 4, 5):
            assert [executor.submit(os.getpid).result(TIMEOUT_S)] == read_ids("loads")
            wait_for_ids("starts", count)
    outcomes = list_outcomes(client, 1) + list_outcomes(client, 2)
    assert sorted(outcomes, key=str) == [("preempted", -signal.SIGKILL)] * 3 + [("running", None)] * 2


def test_preempted_call_runs_again(client):
    client.start_pilot(PILOT, 1)

    def wait_for_scan():
        Path("started").touch()
        wait_until(Path("scanned").exists, TIMEOUT_S, "the scan")
        return os.environ["NODELEASE_ATTEMPT"]

    with Executor(PILOT, slots=2) as executor:
        future = executor.submit(wait_for_scan)
        wait_until(Path("started").exists, TIMEOUT_S, "the call's start")
        executor.submit_with_options({"priority": 1, "preempt": True}, Path("scanned").touch)
        assert future.result(TIMEOUT_S) == "2"
