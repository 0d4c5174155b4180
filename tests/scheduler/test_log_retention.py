"""Which files the leader deletes from the `runs` directory, in which users own files."""

import os

import pytest

from nodelease import Client, NodeleaseError
from nodelease.scheduler.service.cleanup import delete_old_logs
from nodelease.verify.waiting import wait_until

OLD_TIME, LIMIT_TIME = 1000.0, 2000.0


def test_only_the_logs_of_runs_that_are_wholly_old_are_deleted(tmp_path):
    runs = tmp_path / "runs"
    old_paths = ["runs/job-old-1/0.log", "runs/job-old-1/0.restart1.log", "runs/urgent-notes-2/0.log"]
    kept_paths = [
        "runs/urgent-notes-2/notes.txt",
        "runs/job-open-3/0.log",
        "runs/job-recent-4/0.log",
        "runs/job-recent-4/1.log",
        "runs/other/0.log",
        "elsewhere/0.log",
    ]
    for name in old_paths + kept_paths:
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).touch()
    (runs / "job-link-5").symlink_to(tmp_path / "elsewhere")
    for path in tmp_path.rglob("*"):
        os.utime(path, (OLD_TIME, OLD_TIME), follow_symlinks=False)
    (runs / "job-recent-4/1.log").touch()

    delete_old_logs(runs, LIMIT_TIME, {"job-open-3"})

    assert [name for name in old_paths + kept_paths if (tmp_path / name).exists()] == kept_paths
    assert not (runs / "job-old-1").exists()


def test_expired_log_is_an_error(start_cluster):
    cluster = start_cluster(1, 1, replicas=1, policy={"run_log_retention_s": 3, "urgent_headroom_nodes": 0})
    with Client(cluster.client_config_path) as client:
        client.submit_job(["sh", "-c", "echo line; exec sleep 600"], nodes=1, walltime_s=600, id="job")
        wait_until(lambda: client.get_job("job").nodes and client.read_job_logs("job"), 120, "the log")
        client.cancel_job("job")
        wait_until(lambda: not any(cluster.state_directory.glob("**/runs/*")), 120, "the deletion")
        with pytest.raises(NodeleaseError, match="run_log_retention_s=3"):
            client.read_job_logs("job")


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(2, 1, replicas=1, policy={"urgent_headroom_nodes": 0})


def run_job(client, job_id, state, script, directory):
    """Run `script` on two nodes, and give both ranks `state`."""
    last_command = "exit 0" if state == "exited" else "exec sleep 600"
    command = ["sh", "-c", f"trap '' TERM; {script}; touch started$NODELEASE_RANK; {last_command}"]
    walltime_s = 4 if state == "timed_out" else 600
    client.submit_job(command, nodes=2, walltime_s=walltime_s, id=job_id, working_directory=str(directory))
    if state == "killed":
        wait_until(lambda: len(list(directory.glob("started*"))) == 2, 120, "the ranks")
        client.cancel_job(job_id)
    assert [rank.state for rank in client.wait_for_job(job_id, timeout_s=120).ranks] == [state] * 2


@pytest.mark.parametrize("state", ["exited", "timed_out", "killed"])
def test_log_of_a_silent_rank_is_empty(cluster, state, tmp_path):
    with Client(cluster.client_config_path) as client:
        run_job(client, job_id := f"silent_{state}", state, "true", tmp_path)
        assert [client.read_job_logs(job_id, rank=rank) for rank in range(2)] == [b"", b""]


@pytest.mark.parametrize("state", ["exited", "timed_out", "killed"])
def test_deleted_log_is_an_error_and_hides_no_other(cluster, state, tmp_path):
    def list_logs():
        return sorted(cluster.state_directory.glob(f"**/runs/*{job_id}*/*.log"))

    with Client(cluster.client_config_path) as client:
        run_job(client, job_id := f"deleted_{state}", state, "echo line", tmp_path)
        wait_until(lambda: [path.read_text() for path in list_logs()] == ["line\n"] * 2, 120, "the logs")
        list_logs()[0].unlink()
        with pytest.raises(NodeleaseError, match="it was deleted"):
            client.read_job_logs(job_id, rank=0)
        assert client.read_job_logs(job_id, rank=1) == b"line\n"
        list_logs()[0].unlink()
        with pytest.raises(NodeleaseError, match="has no log"):
            client.read_job_logs(job_id, rank=1)
