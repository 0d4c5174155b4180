"""A task that exits with 0 fails with code 74, if it leaves a monitor whose input happens to be a pipe.

Steps: a script starts a monitor in the background that logs to a file, does its work and exits with 0. The
    monitor is `python - <<EOF` (bash 5.1 passes a here-document through a pipe), or a `while read` loop over
    `<(tail -f log)`. Neither holds any output of the script. The control's monitor is `python -c`.
Promise: TASK-7 (exit code 0 succeeds), NODE-6, LIM-13.
Expected: the monitor is killed and the task succeeds, as in release 0.4.0 and at 747385b.
Got: after 10 s the task fails with exit code 74, and so would each retry.
Cause: `FilterWait._examine_remaining_filters` in launch/output_filters.py counts every reader of a pipe that
    has a file open for writing, also if the pipe has long been empty or its own child feeds it.
    `_check_filters` in agent/containment/outcomes.py then replaces the exit code.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_control, run_reproduction, start_cluster

PROGRAM = "import os, time\nwhile True: print(os.getloadavg(), flush=True); time.sleep(1)"
CONTROL_MONITORS = [f"\"$0\" -c '{PROGRAM}' > load.log &"]
MONITORS = [
    f'"$0" - > load.log <<EOF &\n{PROGRAM}\nEOF',
    'touch log; while read line; do echo "$SECONDS $line"; done < <(tail -f log) > progress.log &',
]


def check_tasks(cluster, pilot, monitors):
    cluster.start_pilot(pilot, 1)
    commands = [["bash", "-c", f"{monitor}\nsleep 2; echo ok", sys.executable] for monitor in monitors]
    cluster.client.submit_tasks(pilot, commands)
    cluster.client.wait_for_tasks(pilot, timeout_s=60)
    exit_codes = [attempt.exit_code for attempt in cluster.list_attempts(pilot)]
    success_count = cluster.count_tasks(pilot, "succeeded")
    return Result(
        success_count == len(monitors), f"{success_count} of {len(monitors)} tasks succeeded: {exit_codes=}"
    )


def check_monitors():
    with start_cluster(3, slots=2) as cluster:
        require_control(check_tasks(cluster, "control", CONTROL_MONITORS))
        return check_tasks(cluster, "pipe", MONITORS)


run_reproduction(check_monitors)
