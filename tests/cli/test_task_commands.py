"""Commands on tasks, from the command line to the nodes. Each test has its own pilot on one cluster."""

import itertools
import json
import os
import signal
from pathlib import Path

import pytest

from nodelease import Client, ConflictError, TaskSpec
from nodelease.cli.main import run_command
from nodelease.verify.waiting import wait_until
from tests.cluster.support import inject_fault

TIMEOUT_S = 60
PILOT_NUMBERS = itertools.count(1)


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(2, 1, replicas=1, policy={"urgent_headroom_nodes": 0})


@pytest.fixture
def client(cluster, monkeypatch, tmp_path):
    monkeypatch.setenv("NODELEASE_CONFIG", str(cluster.client_config_path))
    monkeypatch.chdir(tmp_path)
    with Client(timeout_s=TIMEOUT_S) as client:
        yield client


@pytest.fixture
def pilot(client):
    name = f"p{next(PILOT_NUMBERS)}"
    client.start_pilot(name, 1, signal_number=int(signal.SIGUSR1), notice_s=600)
    yield name
    client.cancel_tasks(name, None)
    stop_pilot(client, name)


def stop_pilot(client, name):
    client.stop_pilot(name)
    client.wait_for_pilot_end(name, timeout_s=TIMEOUT_S)


def run_tasks(client, pilot, *tasks):
    client.submit_tasks(pilot, tasks)
    client.wait_for_tasks(pilot, timeout_s=TIMEOUT_S)


def test_receipt_counts_the_tasks_that_were_already_accepted(pilot, run_text):
    for keys in ("a", "ab"):
        Path("tasks").write_text("\n".join(json.dumps({"command": ["true"], "key": key}) for key in keys))
        receipt = run_text("task", "submit", "--pilot", pilot, "--file", "tasks")
    assert receipt == "accepted 2 tasks: 1-2; 1 of them had already been accepted\n"


def test_repeated_resubmission_has_the_result_of_the_unfinished_copy(client, pilot, run_json, monkeypatch):
    def release_copy_and_wait(*arguments, **options):
        Path("released").touch()
        return wait_for_tasks(*arguments, **options)

    script = "test -e input && until test -e released; do sleep 0.05; done; false"
    run_tasks(client, pilot, ["sh", "-c", script])
    Path("input").touch()
    run_json("task", "resubmit", "--pilot", pilot, 1)
    wait_for_tasks = Client.wait_for_tasks
    monkeypatch.setattr(Client, "wait_for_tasks", release_copy_and_wait)
    assert run_json("task", "resubmit", "--pilot", pilot, 1, "--wait", exit_code=1)["counts"]["failed"] == 1
    assert len(client.list_tasks(pilot)) == 2


def test_resubmission_without_a_copy_fails_and_names_a_skipped_dependent(client, pilot, run_json, capfd):
    command = ("test", "-e", "input")
    run_tasks(client, pilot, command, command)
    run_tasks(client, pilot, TaskSpec(command=("true",), after=(1, 2)))
    client.purge_tasks(pilot, [1])
    Path("input").touch()
    arguments = ["task", "resubmit", "--pilot", pilot, "--wait"]
    run_json(*arguments)
    assert run_command([*arguments, "--dependents"]) == 1
    assert "a dependency was purged: 3" in capfd.readouterr().err


def test_second_task_file_is_refused_and_adds_no_task(client, pilot, run_json):
    for name in "ab":
        Path(name).write_text(json.dumps({"command": ["true"]}))
    run_json("task", "submit", "--pilot", pilot, "--file", "a", "--file", "b", exit_code=2)
    assert client.list_tasks(pilot) == []


@pytest.mark.parametrize("is_failover", [False, True])
def test_deletion_without_force_keeps_tasks_that_were_just_accepted(cluster, client, pilot, is_failover):
    stop_pilot(client, pilot)
    client.submit_tasks(pilot, [["true"]] * 100)
    if is_failover:
        processes = [each for each in cluster.list_processes() if each.name in (pilot, "scheduler1")]
        with inject_fault(cluster, processes, signal.SIGKILL):
            pass
    with pytest.raises(ConflictError, match="100 unfinished tasks"):
        client.delete_pilot(pilot)
    assert client.get_task_summary(pilot).counts["queued"] == 100


def test_cancellation_kills_a_task_in_its_notice_period(client, pilot):
    script = "trap 'touch signalled' USR1; touch started; while :; do sleep 0.1 & wait; done"
    client.submit_tasks(pilot, [["sh", "-c", script]])
    wait_until(Path("started").exists, TIMEOUT_S, "the start")
    client.stop_pilot(pilot)
    wait_until(Path("signalled").exists, TIMEOUT_S, "the signal")
    client.cancel_tasks(pilot, [1])
    wait_until(lambda: client.get_task(pilot, 1).state == "cancelled", TIMEOUT_S, "the cancellation")


def test_task_with_a_result_directory_gets_shell_functions_and_any_variable(
    client, pilot, run_json, monkeypatch
):
    monkeypatch.setenv("BASH_FUNC_module%%", "() { echo loaded; }")
    options = ("--env", "fit.energy=12.4", "--env", "beam-line=7", "--result-directory", "results", "--wait")
    script = "printenv fit.energy beam-line; module load tomopy; true"
    run_json("task", "submit", "--pilot", pilot, *options, "--", "bash", "-c", script)
    assert client.read_task_logs(pilot, 1) == b"12.4\n7\nloaded\n"


def test_commands_get_pwd_and_variables_with_the_prefix_of_a_batch_system(
    client, pilot, run_text, monkeypatch
):
    variables = {"PWD": os.getcwd(), "FLUX_SCALE": "2.5", "PBS_CONCENTRATION": "0.1"}
    for name, value in variables.items():
        monkeypatch.setenv(name, value)
    run_tasks(client, pilot, ["env"])
    options = ("--nodes", 1, "--walltime", TIMEOUT_S, "--wait", "--", "env")
    for output in (
        client.read_task_logs(pilot, 1).decode(),
        run_text("job", "submit", *options),
        run_text("urgent", "request", "--deadline", TIMEOUT_S, *options),
    ):
        assert {f"{name}={value}" for name, value in variables.items()} - set(output.splitlines()) == set()


def test_interrupted_waits_print_a_json_value(pilot, capfd, monkeypatch):
    def interrupt_wait(*_, **__):
        raise KeyboardInterrupt

    with monkeypatch.context() as patch:
        for method_name in ("wait_for_tasks", "wait_for_pilot"):
            patch.setattr(Client, method_name, interrupt_wait)
        for command in (
            f"task submit --pilot {pilot} --wait -- true",
            f"task wait --pilot {pilot}",
            f"pilot start {pilot} --nodes 1 --signal USR1 --notice 600 --wait",
        ):
            assert run_command(["--json", *command.split()]) == 130
            assert json.loads(capfd.readouterr().out or "{}").get("error") == "interrupted"
