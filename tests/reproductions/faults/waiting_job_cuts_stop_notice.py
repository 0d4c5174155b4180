"""A waiting job cuts the notice of `pilot stop` short, although its plan did not need the pilot's nodes.

Steps: on 10 nodes, a job holds 5 for 25 s. A pilot with `--signal USR1 --notice 10s` runs 3 tasks, whose
    handlers need 3 s to write a checkpoint. A job for 5 nodes waits for the first job's end. The pilot is
    stopped 1 s before that end. There is no fault. The control run has no waiting job.
Promise: TASK-19 and TASK-18. The grace of a job's reclaim is `reclaim_grace_s` (30).
Expected: all 3 checkpoints are written. The waiting job starts as planned, on the first job's nodes.
Got (0.4.0): SIGKILL comes after 1 s, and there is no checkpoint.
Cause: scheduler/planning/backfill.py:143-145 limits the grace to the time until the job is due, and
    scheduler/reconcile.py:124-125 moves the SIGKILL of the fenced nodes to that time.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, create_array, require_control, run_reproduction, start_cluster, wait_until

SCRIPT = "trap 'sleep 3; touch checkpoint.$NODELEASE_TASK_ID; exit 0' USR1; while :; do sleep 0.1; done"


def stop_pilot(*, has_waiting_job):
    with start_cluster(10) as cluster:
        client = cluster.client
        cluster.start_pilot("tomo", 3, signal_number=10, notice_s=10)
        cluster.start_tasks("tomo", create_array(3, "sh", "-c", SCRIPT), 3)
        first_job = client.submit_job(["sleep", "500"], nodes=5, walltime_s=25)
        end_time = wait_until(lambda: client.get_job(first_job.id).end_time, "the first job ran")
        if has_waiting_job:
            client.submit_job(["true"], nodes=5, walltime_s=60)
        time.sleep(end_time - 1 - time.time())
        client.stop_pilot("tomo")
        client.wait_for_pilot_end("tomo", timeout_s=60)
        checkpoint_count, duration_s = len(list(Path().glob("checkpoint.*"))), time.time() - (end_time - 1)
        return Result(
            checkpoint_count == 3,
            f"{checkpoint_count=} of 3; the pilot ended {duration_s:.1f} s after its stop",
        )


def check_notice():
    require_control(stop_pilot(has_waiting_job=False))
    return stop_pilot(has_waiting_job=True)


run_reproduction(check_notice)
