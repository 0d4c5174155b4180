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


@pytest.mark.parametrize("retention_s", [0, 3])
def test_deleted_log_of_a_cancelled_job_is_an_error(start_cluster, retention_s):
    policy = {"run_log_retention_s": retention_s, "urgent_headroom_nodes": 0}
    cluster = start_cluster(2, 1, replicas=1, policy=policy)

    def list_logs():
        return sorted(cluster.state_directory.glob("**/runs/*/*.log"))

    with Client(cluster.client_config_path) as client:
        client.submit_job(["sh", "-c", "echo line; exec sleep 600"], nodes=2, walltime_s=600, id="job")
        wait_until(lambda: [path.read_text() for path in list_logs()] == ["line\n"] * 2, 120, "the logs")
        client.cancel_job("job")
        if retention_s:
            wait_until(lambda: not any(cluster.state_directory.glob("**/runs/*")), 120, "the deletion")
        else:
            list_logs()[0].unlink()  # As if that rank had not started, which must not hide the other log.
            assert client.read_job_log_chunks("job", {0: 0, 1: 0}) == {1: b"line\n"}
            list_logs()[0].unlink()
        with pytest.raises(NodeleaseError, match="run_log_retention_s=3" if retention_s else "has no log"):
            client.read_job_logs("job")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a silent rank has no file either")
def test_deleted_log_of_a_timed_out_job_is_an_error(start_cluster):
    cluster = start_cluster(1, 1, replicas=1, policy={"urgent_headroom_nodes": 0})

    def list_logs():
        return list(cluster.state_directory.glob("**/runs/*/*.log"))

    with Client(cluster.client_config_path) as client:
        client.submit_job(["sh", "-c", "echo line; exec sleep 600"], nodes=1, walltime_s=5, id="job")
        client.wait_for_job("job", timeout_s=120)
        wait_until(lambda: [path.read_text() for path in list_logs()] == ["line\n"], 120, "the log")
        list_logs()[0].unlink()
        with pytest.raises(NodeleaseError, match="has no log"):
            client.read_job_logs("job")
