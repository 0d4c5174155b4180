"""What `nodelease task` tells about tasks, and how it fails, on one shared cluster."""

import os
import subprocess
import sys
import time

import pytest

from nodelease import Client, RefusedError
from nodelease.client import tasks as client_tasks
from nodelease.verify.waiting import wait_until


@pytest.fixture
def client(start_cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("NODELEASE_CONFIG", str(start_cluster(1, 2, replicas=1).client_config_path))
    monkeypatch.chdir(tmp_path)
    with Client() as client:
        client.start_pilot("p", 1)
        yield client


def test_resubmitted_tasks_keep_their_names_and_result_directories(client, run_json, run_text, tmp_path):
    script = (
        'test ! -e bad$NODELEASE_ARRAY_INDEX && echo $NODELEASE_ARRAY_INDEX > "$NODELEASE_RESULT_DIRECTORY/i"'
    )
    for index in (20, 30):
        (tmp_path / f"bad{index}").touch()
    earliest_time = time.time()
    options = ("--pilot=p", "--name=slice", "--array=10-40:10", "--result-directory=out", "--wait")
    run_json("task", "submit", *options, "--", "sh", "-c", script, exit_code=1)
    run_json("task", "resubmit", "--pilot=p", "1", exit_code=2)
    assert run_json("task", "resubmit", "--pilot=p", "3-4", "--wait", exit_code=1)["counts"]["failed"] == 1
    for index in (20, 30):
        (tmp_path / f"bad{index}").unlink()
    assert run_json("task", "resubmit", "--pilot=p", "--wait")["counts"]["succeeded"] == 2

    results = {path.parent.name: path.read_text() for path in tmp_path.glob("out/[0-9]*/i")}
    assert results == {"1": "10\n", "2": "20\n", "3": "30\n", "4": "40\n"}
    tasks = run_json("task", "list", "--pilot=p")
    assert [task["original_id"] for task in tasks] == [None] * 4 + [3, 2, 3]
    assert all(
        task["name"] == "slice" and earliest_time <= task["start_time"] <= time.time() for task in tasks
    )
    assert run_text("task", "list", "--pilot=p").count("slice") == 7

    run_json("task", "submit", "--pilot=p", "--slots=2", "--array=1-2", "--", "sleep", "1000")
    assert "one node has slots=2" in client.get_task_summary("p").wait_reason
    wait_until(lambda: "one node has slots=2" in run_text("pilot", "show", "p"), 60, "the pilot's reason")


def test_ordinary_failures_have_a_message_and_no_traceback(client, tmp_path, monkeypatch):
    def run_shell(script, exit_code, message, directory=tmp_path):
        command = ["sh", "-c", script.replace("nodelease", f"{sys.executable} -m nodelease")]
        process = subprocess.run(command, cwd=directory, capture_output=True, text=True)
        assert (process.returncode, message in process.stderr) == (exit_code, True), process.stderr
        assert "Traceback" not in process.stderr and "Exception" not in process.stderr

    latin_directory = tmp_path / os.fsdecode(b"caf\xe9")
    latin_directory.mkdir()
    run_shell("nodelease task submit --pilot p -- true", 2, "not UTF-8", latin_directory)
    run_shell("nodelease task submit --pilot p --file - <&-", 2, "task file -")
    client.submit_tasks("p", [["sleep", "1000"]] * 20_000)
    run_shell("nodelease task list --pilot p | head -1", 0, "")
    run_shell("nodelease task list --pilot p > /dev/full", 1, "No space left")
    run_shell("nodelease task list --pilot p --json > /dev/full", 1, "No space left")
    run_shell("nodelease pilot show p > /dev/full", 1, "No space left")
    run_shell("nodelease pilot show p --json >&-", 0, "")

    monkeypatch.setattr(client_tasks, "MAX_SUBMISSION_ENTRIES", 100)
    with pytest.raises(RefusedError, match="more than 100 entries"):
        client.submit_tasks("p", iter(lambda: ["true"], None))
