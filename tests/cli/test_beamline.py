"""The options and commands for a beamline, on one real cluster."""

import re
import subprocess
import sys

import pytest

from nodelease import Client
from nodelease.cli.main import run_command
from nodelease.local.cluster import LocalCluster
from nodelease.verify.waiting import start_thread, wait_until

REQUEST = ("urgent", "request", "--deadline=5m", "--grace=0")
TIMEOUT_S = 120


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """Pilot tomo has node0001, node0002 and gpu1, which alone has a label."""
    directory = tmp_path_factory.mktemp("beamline")
    with LocalCluster.create(directory / "cluster", 2, 1, 1, external_agent_names=["gpu1"]) as cluster:
        arguments = ["--config", cluster.site_config_path, "--run-directory", directory / "gpu1"]
        arguments += ["--name=gpu1", "--slots=1", "--address=127.0.0.1:0", "--label=gpu=a100"]
        with (
            subprocess.Popen([sys.executable, "-m", "nodelease", "agent", "run", *arguments]) as agent,
            Client(cluster.client_config_path) as client,
        ):
            try:
                wait_until(lambda: len(client.list_nodes()) == 3, TIMEOUT_S, "gpu1")
                client.start_pilot("tomo", 3, notice_s=0)
                yield cluster
            finally:
                agent.terminate()


@pytest.fixture
def client(cluster, monkeypatch):
    monkeypatch.setenv("NODELEASE_CONFIG", str(cluster.client_config_path))
    with Client() as client:
        client.wait_for_pilot("tomo", node_count=3, timeout_s=TIMEOUT_S)
        yield client
        client.cancel_tasks("tomo")
        client.wait_for_tasks("tomo", timeout_s=TIMEOUT_S)


def start_pending_request(client, request_id):
    def request_nodes():
        with Client() as other_client:
            return other_client.request_urgent(
                ["true"], id=request_id, nodes=3, deadline_s="2h", start_after_s="1h", walltime_s=60
            )

    answer = start_thread(request_nodes)
    wait_until(lambda: {node.state for node in client.list_nodes()} == {"draining"}, TIMEOUT_S, "the reclaim")
    return answer


def test_label_restricts_the_nodes(client, run_json, run_text):
    request = (*REQUEST, "--walltime=1m", "--label=gpu=a100")
    refusal = run_json(*request, "--nodes=2", "--", "true", exit_code=3)
    assert refusal["secured_node_count"] == 1 and "1 with the label gpu=a100" in refusal["reason"]
    assert run_json(*request, "--nodes=1", "--id=gpu", "--", "true")["nodes"] == ["gpu1"]
    assert "gpu=a100" in run_text("urgent", "show", "gpu")
    run_json("urgent", "wait", "gpu")


def test_dry_run_prices_the_running_tasks_and_kills_none(client, run_json):
    receipt = client.submit_tasks("tomo", [["sleep", "600"]] * 3)

    def get_estimate():
        return run_json(*REQUEST, "--walltime=1m", "--nodes=3", "--dry-run")["estimated_waste_slot_s"]

    wait_until(lambda: len(client.list_tasks("tomo", state="running")) == 3, TIMEOUT_S, "the tasks")
    wait_until(lambda: get_estimate() > 3, TIMEOUT_S, "their cost")
    for task_id in range(receipt.id_ranges[0][0], receipt.id_ranges[-1][1] + 1):
        assert [attempt.outcome for attempt in client.get_task("tomo", task_id).attempts] == ["running"]


def test_command_starts_no_earlier_than_start_after(client, run_json):
    answer = run_json(*REQUEST, "--walltime=1m", "--nodes=3", "--start-after=2s", "--", "true")
    assert answer["start_after_s"] == 2 <= answer["timeline"]["committed"]
    run_json("urgent", "wait", answer["id"])


def test_announced_nodes_run_only_tasks_that_fit_until_the_request_is_released(client, run_json):
    answer = start_pending_request(client, "announced")
    submit = ("task", "submit", "--pilot=tomo")
    [[long_id, _]] = run_json(*submit, "--estimate=3h", "--", "true")["id_ranges"]
    [[short_id, _]] = run_json(*submit, "--estimate=1m", "--", "true")["id_ranges"]
    wait_until(lambda: client.get_task("tomo", short_id).state == "succeeded", TIMEOUT_S, "the short task")
    assert client.get_task("tomo", long_id).state == "queued"

    assert run_json("urgent", "release", "announced")["state"] == "cancelled"
    assert answer.result().status == "refused"
    wait_until(lambda: client.get_task("tomo", long_id).state == "succeeded", TIMEOUT_S, "the long task")


def test_extended_command_outlives_its_first_walltime(client, run_json):
    run_json(*REQUEST, "--walltime=20s", "--nodes=1", "--id=extended", "--", "sleep", 21)
    run_json("urgent", "extend", "extended", "--walltime=10m")
    assert run_json("urgent", "wait", "extended")["state"] == "succeeded"


def test_early_release_returns_the_nodes_to_the_pilot(client, run_json):
    run_json(*REQUEST, "--walltime=1h", "--nodes=3", "--id=released", "--", "sleep", 3600)
    assert [rank["state"] for rank in run_json("urgent", "release", "released")["ranks"]] == ["killed"] * 3
    client.wait_for_pilot("tomo", node_count=3, timeout_s=TIMEOUT_S)


def test_failure_names_the_commands_that_show_its_cause(client, run_text, capfd):
    def run_hints(*submission):
        assert run_command([*submission, "--wait", "--", "./missing"]) == 1
        return re.findall(r"`nodelease (.*?)`", capfd.readouterr().err)

    [log_command] = run_hints(*REQUEST, "--walltime=1m", "--nodes=1", "--no-program-check", "--quiet")
    assert "cannot start the command" in run_text(*log_command.split())
    list_command, log_command = run_hints("task", "submit", "--pilot=tomo")
    task_id = run_text(*list_command.split()).splitlines()[-1].split()[0]
    assert "cannot start the command" in run_text(*log_command.replace("ID", task_id).split())


def test_logs_of_all_ranks(client, run_json, run_text):
    script = "printf 'rank '; sleep 1; printf '%s\\nno newline' $NODELEASE_RANK"
    run_json(*REQUEST, "--walltime=1m", "--nodes=2", "--id=logs", "--", "sh", "-c", script)
    expected_lines = ["0: rank 0", "0: no newline", "1: rank 1", "1: no newline"]
    assert sorted(run_text("urgent", "logs", "logs", "--all", "--follow").splitlines()) == sorted(
        expected_lines
    )
    assert run_text("urgent", "logs", "logs", "--all").splitlines() == expected_lines
    assert "--rank=1" in run_json("urgent", "logs", "logs", "--all", "--rank=1", exit_code=2)["message"]
