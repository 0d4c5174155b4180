"""`nodelease local`, run as a user runs it."""

import functools
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
from collections import Counter
from pathlib import Path

import pytest

from nodelease import Client
from nodelease.local.cluster import LocalCluster
from nodelease.local.processes import find_status, read_status
from nodelease.protocol.errors import NodeleaseError
from nodelease.verify import waiting
from tests.cluster.support import CORE_COUNT

COMMAND = [sys.executable, "-m", "nodelease", "--json"]


def run_command(*arguments, expected_exit_code=0, **options):
    process = subprocess.run([*COMMAND, *map(str, arguments)], capture_output=True, text=True, **options)
    assert process.returncode == expected_exit_code, process.stdout + process.stderr
    return json.loads(process.stdout)


wait_until = functools.partial(waiting.wait_until, timeout_s=120, description="the expected state")


def find_pids_with_argument(path):
    """Return the processes with `path` in an argument. `down` does not use this criterion."""
    pids = []
    for command_path in Path("/proc").glob("[0-9]*/cmdline"):
        try:
            if os.fsencode(path) in command_path.read_bytes():
                pids.append(int(command_path.parent.name))
        except OSError:
            continue
    return pids


@pytest.fixture
def state_directory(tmp_path):
    path = tmp_path / "state directory"
    yield path
    LocalCluster(path).stop()


@pytest.fixture
def run_local(state_directory):
    return lambda *arguments, **options: run_command(
        "local", *arguments, "--state-dir", state_directory, **options
    )


def test_up_lists_every_role_and_down_leaves_nothing(run_local, state_directory):
    summary = run_local("up", "--nodes", 3, "--slots", 2, "--set", "policy.urgent_headroom_nodes=2")
    config = ("--config", summary["client_config"])
    nodes = run_command("node", "list", *config)
    assert [(node["name"], node["state"], node["slots"]) for node in nodes] == [
        (name, "free", 2) for name in ("node0001", "node0002", "node0003")
    ]
    assert run_command("status", *config)["urgent_headroom_nodes"] == 2
    assert {path.stat().st_mode & 0o077 for path in (state_directory, state_directory / "client.toml")} == {0}
    assert "already running" in run_local("up", expected_exit_code=2)["message"]

    run_command("pilot", "start", "tomo", "--nodes", 2, "--wait", *config)
    task_marker = state_directory.with_suffix(".task")
    script = 'trap "" TERM; touch "$0"; while :; do sleep 1; done'
    run_command("task", "submit", "--pilot", "tomo", *config, "--", "sh", "-c", script, task_marker)
    wait_until(task_marker.exists)
    processes = run_local("ps")
    assert Counter(process["role"] for process in processes) == {
        "store": 3,
        "scheduler": 3,
        "agent": 5,
        "pilot": 1,
    }
    assert all(Path(process["data_directory"]).is_dir() for process in processes)
    wait_until(lambda: [row["role"] for row in run_local("ps") if row["is_leader"]] == ["store", "scheduler"])

    process_ids = [read_status(process["pid"]).id for process in processes]
    for pid in find_pids_with_argument(state_directory):
        os.kill(pid, signal.SIGSTOP)
    assert [process["pid"] for process in run_local("ps")] == [process["pid"] for process in processes]
    assert run_local("down")["killed_process_count"] > len(processes)
    assert find_pids_with_argument(state_directory) == []
    assert not any(map(find_status, process_ids))
    assert run_local("ps") == []
    assert run_local("down", "--delete-data")["killed_process_count"] == 0
    assert not state_directory.exists()


def test_up_resumes_data_and_adds_nodes(run_local, state_directory):
    config = ("--config", run_local("up", "--nodes", 2, "--slots", 1)["client_config"])
    run_command("pilot", "start", "tomo", "--nodes", 1, "--wait", *config)
    run_command("task", "submit", "--pilot", "tomo", *config, "--", "true")
    run_command("task", "wait", "--pilot", "tomo", *config)
    started_path = state_directory.parent / "started"
    script = '[ -e "$0" ] || { touch "$0"; sleep 600; }'
    run_command("task", "submit", "--pilot", "tomo", *config, "--", "sh", "-c", script, started_path)
    wait_until(started_path.exists)
    run_local("down")

    assert "has 2 nodes" in run_local("up", "--nodes", 1, expected_exit_code=2)["message"]
    assert "slots=0" in run_local("up", "--slots", 0, expected_exit_code=2)["message"]
    assert "unknown" in run_local("up", "--set", "policy.unknown=1", expected_exit_code=2)["message"]
    assert run_local("up", "--nodes", 3)["slots"] == 1
    assert len(run_command("node", "list", *config)) == 3
    run_command("task", "wait", "--pilot", "tomo", "--timeout", 120, *config)
    tasks = run_command("task", "list", "--pilot", "tomo", *config)
    assert [(task["state"], task["attempt_count"]) for task in tasks] == [("succeeded", 1), ("succeeded", 2)]


def test_copy_of_the_state_directory_leaves_the_original_cluster_alone(start_cluster, tmp_path):
    cluster = start_cluster(1, 1, replicas=1)
    pids = [process.pid for process in cluster.list_processes()]
    subprocess.run(["cp", "-a", cluster.state_directory, tmp_path / "copy"], check=False)
    with LocalCluster(tmp_path / "copy") as copy:
        with pytest.raises(NodeleaseError, match="is a copy"):
            LocalCluster.create(copy.state_directory)
        with pytest.raises(NodeleaseError, match="is a copy"):
            copy.start_processes(["store1"])
        assert copy.stop(delete_data=True) == 0
    assert [process.pid for process in cluster.list_processes()] == pids


def test_moved_state_directory_stops_and_resumes(start_cluster, tmp_path):
    cluster = start_cluster(1, 1, replicas=1)
    with Client(cluster.client_config_path) as client:
        request = client.request_urgent(["echo", "kept"], nodes=1, deadline_s=60, walltime_s=60)
        client.wait_for_urgent(request.id)
        assert client.read_urgent_logs(request.id) == b"kept\n"
    with LocalCluster(cluster.state_directory.rename(tmp_path / "moved")) as moved:
        assert moved.stop() > 0
        LocalCluster.create(moved.state_directory)
        with Client(moved.client_config_path) as client:
            assert client.read_urgent_logs(request.id) == b"kept\n"


def test_interrupted_up_keeps_the_stored_size(start_cluster):
    def interrupt(_):
        raise KeyboardInterrupt

    (cluster := start_cluster(1, 1, replicas=1)).stop()
    topology = cluster.read_topology()
    with pytest.raises(KeyboardInterrupt):
        LocalCluster.create(cluster.state_directory, 30, 2, report_progress=interrupt)
    assert LocalCluster.create(cluster.state_directory).read_topology() == topology


def test_killed_up_keeps_the_stored_size(start_cluster):
    (cluster := start_cluster(1, 1, replicas=1)).stop()
    topology = cluster.read_topology()
    script = (
        "import os, sys; from nodelease.local.cluster import LocalCluster; "
        "LocalCluster.create(sys.argv[1], 30, 2, report_progress=lambda _: os.kill(os.getpid(), 9))"
    )
    assert subprocess.run([sys.executable, "-c", script, cluster.state_directory]).returncode == -9
    assert LocalCluster.create(cluster.state_directory).read_topology() == topology


def test_start_restarts_only_killed_daemons(start_cluster):
    cluster = start_cluster(2, 1)
    before = {process.name: process for process in cluster.list_processes()}
    names = ["store1", "scheduler1", "service1", "node0001"]
    for name in names:
        os.kill(before[name].pid, signal.SIGKILL)
    exited = [process.name for process in cluster.list_processes(include_exited=True) if process.pid is None]
    assert exited == names
    shutil.rmtree(before["node0001"].data_directory)

    state_option = ("--state-dir", cluster.state_directory)
    assert (
        "node0003"
        in run_command("local", "start", "node0003", *state_option, expected_exit_code=2)["message"]
    )
    run_command("local", "start", *names[:3], "node[0001-0002]", *state_option)
    after = {process.name: process.pid for process in cluster.list_processes()}
    assert [name for name in before if after[name] != before[name].pid] == names
    with Client(cluster.client_config_path) as client:
        wait_until(lambda: [node.state for node in client.list_nodes()] == ["free", "free"])
        assert client.request_urgent(["true"], nodes=2, deadline_s=60, walltime_s=60).status == "granted"


def test_clusters_are_independent(start_cluster):
    first, second = start_cluster(1, 1, replicas=1), start_cluster(2, 1, replicas=1)
    first.stop()
    assert len(second.list_processes()) == 6
    with Client(second.client_config_path) as client:
        assert client.request_urgent(["true"], nodes=2, deadline_s=60, walltime_s=60).status == "granted"


def test_failed_up_names_cause_and_keeps_data(start_cluster):
    cluster = start_cluster(1, 1, replicas=1)
    cluster.stop()
    (node,) = cluster.read_topology().list_daemons("node")
    with socket.create_server((node.host, node.port)), pytest.raises(NodeleaseError) as failure:
        LocalCluster.create(cluster.state_directory)
    assert "node0001 exited" in str(failure.value)
    assert node.address in str(failure.value)
    assert find_pids_with_argument(cluster.state_directory) == []
    assert len(LocalCluster.create(cluster.state_directory).list_processes()) == 5


def test_failed_cleanup_does_not_hide_the_cause_of_a_failed_first_start(state_directory, monkeypatch, caplog):
    def fail_deletion(*_, **__):
        raise OSError("the directory is busy")

    with monkeypatch.context() as patch, pytest.raises(NodeleaseError, match="no_such_timeout_s"):
        patch.setattr(shutil, "rmtree", fail_deletion)
        LocalCluster.create(state_directory, 1, replicas=1, timeouts={"no_such_timeout_s": 1})
    assert "the directory is busy" in caplog.text
    with LocalCluster.create(state_directory, 1, replicas=1) as cluster:
        assert len(cluster.list_processes()) == 5


@pytest.mark.parametrize(
    "signal_number", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL], ids=lambda s: s.name
)
def test_interrupted_up_leaves_nothing(run_local, state_directory, signal_number):
    arguments = ["local", "up", "--nodes", "50", "--replicas", "1", "--state-dir", state_directory]
    with subprocess.Popen([*COMMAND, *arguments], stdout=subprocess.PIPE) as process:
        wait_until((state_directory / "logs" / "scheduler1.log").exists)
        process.send_signal(signal_number)
        output, _ = process.communicate()
    if signal_number == signal.SIGKILL:
        run_local("down")
    else:
        assert (process.returncode, json.loads(output)["error"]) == (1, "failed")
    assert find_pids_with_argument(state_directory) == []
    assert not (state_directory / "client.toml").exists()
    assert run_local("up", "--nodes", 1, "--replicas", 1)["node_count"] == 1


@pytest.mark.parametrize(
    ("arguments", "expected_text"),
    [
        (["up", "--nodes", 0], "nodes=0"),
        (["up", "--nodes", 4001], "nodes=4001"),
        (["up", "--slots", -1], "slots=-1"),
        (["up", "--replicas", 2], "replicas=2"),
        (["up", "--set", "colour=red"], "colour"),
        (["up", "--set", "timeouts.node_lease_s=1s"], "node_lease_s=1.0"),
        (["ps"], "no local cluster"),
        (["start", "node0001"], "no local cluster"),
    ],
)
def test_invalid_input_is_named(run_local, arguments, expected_text):
    assert expected_text in run_local(*arguments, expected_exit_code=2)["message"]


def test_foreign_files_are_never_deleted(run_local, state_directory):
    foreign_path = state_directory / "data" / "scan.h5"
    foreign_path.parent.mkdir(parents=True)
    foreign_path.touch()
    assert "['data']" in run_local("up", expected_exit_code=2)["message"]
    run_local("down", "--delete-data")
    assert foreign_path.exists()


@pytest.mark.release
@pytest.mark.large_cluster
def test_large_cluster_starts_and_stops(run_local, state_directory):
    node_count = min(1000, 32 * CORE_COUNT)
    summary = run_local("up", "--nodes", node_count, "--slots", 7)
    assert run_command("status", "--config", summary["client_config"])["node_counts"]["free"] == node_count
    assert len({process["pid"] for process in run_local("ps")}) == node_count + 8
    run_local("down")
    assert find_pids_with_argument(state_directory) == []


def test_files_that_follow_a_failed_first_start_are_never_deleted(run_local, state_directory):
    arguments = ("up", "--nodes", 1, "--replicas", 1)
    run_local(*arguments, "--set", "policy.urgent_headroom=0", expected_exit_code=2)
    paths = [state_directory / "data/scan.h5", state_directory / "output/result.csv"]
    for path in paths:
        path.parent.mkdir()
        path.touch()
    run_local(*arguments, expected_exit_code=2)
    assert all(path.exists() for path in paths)
