"""Which files the leader deletes from the `runs` directory, in which users own files."""

import os

from nodelease.scheduler.service.cleanup import delete_old_logs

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
