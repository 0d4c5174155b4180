"""A task that exits with 0 fails with 74, if it leaves a monitoring loop whose reader is passed a timestamp.

Steps: a script starts `(while :; do ps aux | READER $(date +%s.%N) >> top; done) &`, and exits with 0
    after 1.5 s. The loop reads nothing from the script. In the control, the argument is constant.
    READER takes 1 s. A fast one, such as `awk -v t=...`, fails only some of the tasks.
Promise: TASK-7, LIM-13. docs/containment.md: "When its main process ends, whatever it has left behind is
    killed."
Expected: the loop is killed, and the task succeeds, as in release 0.4.0.
Got: the task holds its slot for 10 s more, and fails with exit code 74.
Cause: `FilterWait._is_filter` in launch/output_filters.py takes the loop for a filter at an instant when `ps`
    has exited. It counts only iterations whose reader has the command line of the first, and none has.
"""

import sys
from collections import Counter
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_control, run_cli, run_reproduction, start_cluster

TASK_COUNT = 4


def check_tasks(cluster, pilot, timestamp):
    cluster.start_pilot(pilot, 1)
    reader = f"python3 -c 'import sys, time; print(sys.argv, sys.stdin.read()); time.sleep(1)' {timestamp}"
    script = f"(while :; do ps aux | {reader} >> top; done) & sleep 1.5; echo ok"
    options = ("--pilot", pilot, "--array", f"1-{TASK_COUNT}")
    run_cli("task", "submit", *options, "--", "bash", "-c", script, check=True)
    cluster.client.wait_for_tasks(pilot, timeout_s=60)
    outcomes = Counter((each.outcome, each.exit_code) for each in cluster.list_attempts(pilot))
    return Result(outcomes == {("exited", 0): TASK_COUNT}, f"with {timestamp=}, the tasks have {outcomes=}")


def check_loops():
    with start_cluster(3, slots=4) as cluster:
        require_control(check_tasks(cluster, "control", "1"))
        return check_tasks(cluster, "timestamp", "$(date +%s.%N)")


run_reproduction(check_loops)
