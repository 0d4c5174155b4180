"""Daemons that see a writable mount point in place of a shared directory, or a replacement of it."""

import contextlib
import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from nodelease import Client, NodeleaseError, TaskSpec
from nodelease.cli.main import run_command
from nodelease.verify.waiting import wait_until
from tests.cluster.support import inject_fault

pytestmark = pytest.mark.slow

TIMEOUT_S = 120
OUTPUT_COMMAND = ("seq", "10000")  # Its output needs a file.
RESULT_SCRIPT = 'echo "$0" > "$NODELEASE_RESULT_DIRECTORY/value"; test "$0" = complete'


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(2, 1, replicas=1, policy={"urgent_headroom_nodes": 0})


@pytest.fixture
def client(cluster):
    with Client(cluster.client_config_path, timeout_s=TIMEOUT_S) as client:
        client.start_pilot("tomo", 1)
        yield client
        client.cancel_tasks("tomo")


def run_task(client, command=OUTPUT_COMMAND, **options):
    [(task_id, _)] = client.submit_tasks("tomo", [command], **options).id_ranges
    return task_id, client.wait_for_tasks("tomo", [task_id], timeout_s=TIMEOUT_S)


def list_processes(cluster, *roles):
    return [process for process in cluster.list_processes() if process.role in roles]


@contextlib.contextmanager
def restart_processes(cluster, processes):
    """Kill `processes`, and start the daemons among them again after the block."""
    pids = {process.pid for process in processes}
    with inject_fault(cluster, processes, signal.SIGKILL):
        wait_until(lambda: not pids & {p.pid for p in cluster.list_processes()}, TIMEOUT_S, "their exit")
        yield


@contextlib.contextmanager
def unmount_directory(path):
    """Afterwards the mount hides whatever was written to the mount point."""
    shared_path = path.rename(path.with_suffix(".shared"))
    (path / "lost+found").mkdir(parents=True)
    try:
        yield
    finally:
        shutil.rmtree(path)
        shared_path.rename(path)


def test_output_is_incomplete_without_the_mount_even_after_a_restart_of_the_scheduler(cluster, client):
    assert run_task(client)[1].incomplete_output_count == 0
    with unmount_directory(directory := cluster.state_directory / "output"):
        with restart_processes(cluster, list_processes(cluster, "scheduler")):
            pass
        client.get_status()
        task_id, summary = run_task(client)
        assert os.listdir(directory) == ["lost+found"]
    assert summary.incomplete_output_count == 1
    assert "is not mounted" in client.get_task("tomo", task_id).reason


def test_saved_log_does_not_read_as_empty_without_the_mount(cluster, client):
    client.submit_job(["sh", "-c", "seq 100; sleep 900"], id="scan", nodes=1, walltime_s=900)
    directory = cluster.state_directory / "output"
    wait_until(lambda: list(directory.glob("runs/job-scan-*/0.log")), TIMEOUT_S, "the job's log")
    client.cancel_job("scan")
    wait_until(lambda: len(client.read_job_logs("scan").split()) == 100, TIMEOUT_S, "the complete log")
    with unmount_directory(directory), pytest.raises(NodeleaseError, match="is not mounted"):
        client.read_job_logs("scan")


def test_purge_fails_without_the_mount(cluster, client):
    task_id, _ = run_task(client)
    with (
        unmount_directory(cluster.state_directory / "output"),
        pytest.raises(NodeleaseError, match="not mounted"),
    ):
        client.purge_tasks("tomo", [task_id])
    assert len(client.read_task_logs("tomo", task_id).split()) == 10000


def test_queue_is_not_archived_in_a_mount_point(cluster, client):
    task_id, _ = run_task(client, ("true",))
    with unmount_directory(directory := cluster.state_directory / "archive"):
        receipt = client.submit_tasks("tomo", [TaskSpec(command=("sleep", "900"), array=((1, 100, 1),))])
        client.purge_tasks("tomo", [task_id])  # It returns once a snapshot has replaced the log.
        assert os.listdir(directory) == ["lost+found"]
    with restart_processes(cluster, list_processes(cluster, "pilot")):
        pass
    [(first_id, last_id)] = receipt.id_ranges
    assert {task.id for task in client.list_tasks("tomo")} >= set(range(first_id, last_id + 1))


def test_replaced_directory_works_once_it_is_marked_and_gets_the_revocations_again(cluster, client):
    _, token = client.create_token("nobody", "user")
    client.revoke_token(token.id)
    (directory := cluster.state_directory / "output").rename(cluster.state_directory / "former-output")
    directory.mkdir()
    assert run_task(client)[1].incomplete_output_count == 1
    assert not run_command(["site", "mark-directories", "--config", str(cluster.site_config_path)])
    task_id, _ = run_task(client)
    assert len(client.read_task_logs("tomo", task_id).split()) == 10000
    wait_until(lambda: any(directory.glob(f".revoked-tokens-v1/{token.id}*")), 60, "the revocation's record")


def unmount_on_node(cluster, directory):
    """Restart the only agent in a mount namespace in which `directory` is empty."""
    [agent] = [process for process in cluster.list_processes() if process.name == "node0001"]
    script = 'mount -t tmpfs tmpfs "$0" && mount --make-rshared / && exec "$@"'
    command = ["unshare", "--mount", "--propagation=private", "sh", "-c", script, directory, sys.executable]
    command += ["-m", "nodelease", "local", "start", "--state-dir", cluster.state_directory, agent.name]
    with restart_processes(cluster, [agent]):
        subprocess.run(command, check=True)


@pytest.mark.skipif(os.geteuid() != 0, reason="a mount namespace needs root")
@pytest.mark.parametrize("former_owner", [None, "pilot", "cluster"])
def test_result_that_a_node_wrote_to_a_mount_point_is_no_success(start_cluster, tmp_path, former_owner):
    """A former pilot of the same name, perhaps with the same epoch, has left a failed attempt of the task."""
    (directory := tmp_path / "shared").mkdir()
    cluster = start_cluster(1, 1, replicas=1)
    if former_owner:
        with Client(cluster.client_config_path, timeout_s=TIMEOUT_S) as client:
            client.start_pilot("tomo", 1)
            run_task(client, ("sh", "-c", RESULT_SCRIPT, "partial"), result_directory=directory)
            client.stop_pilot("tomo")
            client.wait_for_pilot_end("tomo", timeout_s=TIMEOUT_S)
            client.delete_pilot("tomo")
        assert Path(directory, ".attempts-tomo/1.1/value").read_text() == "partial\n"
    if former_owner == "cluster":
        cluster.stop()
        cluster = start_cluster(1, 1, replicas=1)
    unmount_on_node(cluster, directory)
    with Client(cluster.client_config_path, timeout_s=TIMEOUT_S) as client:
        client.start_pilot("tomo", 1)
        _, summary = run_task(client, ("sh", "-c", RESULT_SCRIPT, "complete"), result_directory=directory)
        client.submit_tasks("tomo", [TaskSpec(command=("true",), after=(1,))])
        assert "cannot rename" in (summary.publication_error or "")
        assert [task.state for task in client.list_tasks("tomo")] == ["running", "queued"]
    assert not (directory / "1").exists()
