"""Task lists and task files of any length, and a working directory whose name is not UTF-8."""

import os
import subprocess
import sys

import pytest

from nodelease import Client
from nodelease.cli.main import run_command
from nodelease.client import tasks
from nodelease.protocol.tasks import Task

LINE_LIMIT = 100


@pytest.fixture(autouse=True)
def use_absent_cluster(mock_api, monkeypatch):
    """No test here needs an answer from a server."""
    monkeypatch.setenv("NODELEASE_CONFIG", str(mock_api.write_config(mock_api.reserve_closed_port())))


@pytest.mark.parametrize(
    "submission",
    [
        "job submit --nodes 1 --walltime 1m",
        "urgent request --nodes 1 --deadline 1m --walltime 1m",
        "task submit --pilot p",
    ],
)
def test_working_directory_that_is_not_utf_8_is_refused(tmp_path, submission):
    (directory := tmp_path / os.fsdecode(b"caf\xe9")).mkdir()
    argv = [sys.executable, "-m", "nodelease", *submission.split(), "--", "true"]
    process = subprocess.run(argv, cwd=directory, capture_output=True, text=True)
    assert (process.returncode, "Traceback" in process.stderr) == (2, False), process.stderr
    assert "not UTF-8" in process.stderr


def test_task_file_is_read_only_up_to_the_limit_of_entries(tmp_path, monkeypatch, capfd):
    monkeypatch.setattr(tasks, "MAX_SUBMISSION_ENTRIES", LINE_LIMIT)
    (tmp_path / "scans.txt").write_bytes(
        b"scan.h5\n" * 2 * LINE_LIMIT + b"\xe9\n"
    )  # The last line is an error.
    run_command(["task", "submit", "--pilot=p", f"--each-line={tmp_path}/scans.txt", "--", "echo", "{}"])
    assert f"more than {LINE_LIMIT} entries" in capfd.readouterr().err


def test_task_list_prints_rows_before_it_has_read_all_tasks(monkeypatch, capfd):
    def iterate_tasks(*_, **__):
        yield from (Task(index, "queued", None, 0, None) for index in range(1, 2 * tasks.PAGE_SIZE))
        sys.stdout.flush()
        outputs.append(capfd.readouterr().out)

    outputs = []
    monkeypatch.setattr(Client, "iterate_tasks", iterate_tasks)
    assert run_command(["task", "list", "--pilot=p"]) == 0
    assert outputs[0].count("queued") >= tasks.PAGE_SIZE
