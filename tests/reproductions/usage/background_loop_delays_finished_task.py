"""A task that leaves a monitoring loop in the background keeps its slot for 10 s after its exit.

Steps: a task starts `while true; do date | sh parse; done &`, and exits while the reader is at work.
    In the control run the script kills the loop before its exit.
Promise: a command's leftover processes are killed at its exit, and only filters get 10 s.
Expected: the task succeeds within a few iterations of its exit.
Got: it succeeds after 10 s.
Cause: `FilterWait.check_orphans` in launch/output_filters.py no longer kills a recognized loop.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, TaskSpec, require_control, run_reproduction, start_cluster, wait_until

SCRIPT = "while true; do date | sh parse $$ >>usage.log; done & until [ -e ready ]; do sleep 0.05; done; "
READER_SCRIPT = "cat; touch ready; while kill -0 $1 2>/dev/null; do sleep 0.05; done; sleep 0.5"


def run_task(ending):
    with start_cluster(1) as cluster:
        Path("parse").write_text(READER_SCRIPT)
        cluster.start_pilot("tomo", 1)
        start_time_s = time.monotonic()
        cluster.client.submit_tasks("tomo", [TaskSpec(command=("bash", "-c", SCRIPT + ending))])
        wait_until(lambda: cluster.count_tasks("tomo", "succeeded"), "the task succeeded")
        duration_s = time.monotonic() - start_time_s
        return Result(duration_s < 9, f"the task succeeded after {duration_s:.1f} s")


def check_loop():
    require_control(run_task("kill $!"))
    return run_task("true")


run_reproduction(check_loop)
