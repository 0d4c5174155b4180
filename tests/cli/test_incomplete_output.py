"""A user learns from each command that output could not be written."""

import os
import signal

from nodelease.verify.waiting import wait_until

CAUSE = "cannot write to output_directory: Not a directory"


def test_show_logs_and_wait_report_incomplete_output(start_default_cluster, run_json, run_text):
    cluster = start_default_cluster(2, 1)
    for name in ("runs", "tasks"):
        (cluster.state_directory / "output" / name).touch()

    run_json("job", "submit", "--id=j", "--nodes=1", "--walltime=1h", "--", "sh", "-c", "echo a; sleep 3600")
    wait_until(lambda: CAUSE in run_text("job", "show", "j"), 60, "the report of the running rank")
    run_json("job", "cancel", "j")
    assert CAUSE in run_text("job", "logs", "j")
    run_json("urgent", "request", "--id=u", "--nodes=1", "--deadline=60", "--walltime=60", "--", "echo", "a")
    assert CAUSE in run_text("urgent", "wait", "u")
    assert run_text("urgent", "logs", "u") == f"\nnodelease: the output is incomplete; {CAUSE}\n"

    run_json("pilot", "start", "p", "--nodes=1")
    for last_number in (10_000, 10):
        run_json("task", "submit", "--pilot=p", "--", "seq", last_number)
    assert "the output of 1 is incomplete" in run_text("task", "wait", "--pilot=p")
    assert CAUSE in run_text("task", "show", "--pilot=p", 1)
    assert CAUSE in run_text("task", "logs", "--pilot=p", 1)
    assert [bool(task["reason"]) for task in run_json("task", "list", "--pilot=p")] == [True, False]
    assert run_json("task", "wait", "--pilot=p", 2)["incomplete_output_count"] == 0
    assert run_json("task", "purge", "--pilot=p", 2)["incomplete_output_count"] == 1  # It takes a snapshot.
    [pilot] = [process for process in cluster.list_processes() if process.role == "pilot"]
    os.kill(pilot.pid, signal.SIGKILL)
    assert run_json("task", "wait", "--pilot=p", 1)["incomplete_output_count"] == 1
    assert run_json("task", "purge", "--pilot=p", 1)["incomplete_output_count"] == 0
