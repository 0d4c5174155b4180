"""A task that exits with 0 after 1 s fails as `timed_out`, if it leaves a monitoring loop with a pipeline.

Steps: a script with `--time-limit 6s` starts `(while :; do ps aux | sort | head -3 >> top; done) &`, and
    exits with 0 after 1 s. The loop reads nothing from the script. The control's loop has no pipeline.
Promise: TASK-3, LIM-13. docs/containment.md: "When its main process ends, whatever it has left behind is
    killed."
Expected: the loop is killed at once, and the task succeeds, as in release 0.4.0.
Got: the task holds its slot until the time limit, and fails as `timed_out` with exit code 0.
Cause: `FilterWait._is_filter` in launch/output_filters.py takes the loop for a filter at an instant when a
    writer of its own pipeline has exited, and `_filter_pids` keeps it so. `_end_filter_wait` in
    agent/containment/supervisor.py then turns the success into the time limit's outcome.
"""

import sys
from collections import Counter
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_control, run_cli, run_reproduction, start_cluster

TASK_COUNT = 16


def check_tasks(cluster, pilot, loop_body):
    cluster.start_pilot(pilot, 1)
    script = f"(while :; do {loop_body}; done) & sleep 1; echo ok"
    options = ("--pilot", pilot, "--time-limit", "6s", "--array", f"1-{TASK_COUNT}")
    run_cli("task", "submit", *options, "--", "bash", "-c", script, check=True)
    cluster.client.wait_for_tasks(pilot, timeout_s=60)
    outcomes = Counter((each.outcome, each.exit_code) for each in cluster.list_attempts(pilot))
    return Result(outcomes == {("exited", 0): TASK_COUNT}, f"with {loop_body=}, the tasks have {outcomes=}")


def check_loops():
    with start_cluster(3, slots=4) as cluster:
        require_control(check_tasks(cluster, "control", "ps aux > top"))
        return check_tasks(cluster, "pipeline", "ps aux | sort | head -3 >> top")


run_reproduction(check_loops)
