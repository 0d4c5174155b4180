"""A backfilled job kills a pilot's tasks at once, without the notice, so their checkpoints are lost.

Steps: on 10 nodes with default settings, a job holds 5 for 120 s. A pilot with `--nodes 1 --max-nodes 5
    --signal USR1 --notice 10s` runs 5 tasks, whose handlers need 2 s to write a checkpoint. A job for 8 nodes
    waits. Then a job for 3 nodes is submitted whose walltime ends 8 s before the waiting job's planned start.
    There is no fault. In the control run that walltime ends 60 s before.
Promise: LOAN-10 (a job reclaims with `reclaim_grace_s`, 30), TASK-18, and docs/configuration.md
    (`reclaim_grace_s` is "the grace of every reclaim but an urgent request's").
Expected: each reclaimed task has its 10 s and writes its checkpoint, or the job is not backfilled.
Got (0.4.0): 3 tasks get SIGKILL at once, and there is no checkpoint.
Cause: scheduler/planning/backfill.py:21,145-148. If the job does not fit before the head with the whole
    grace, `GRACE_FRACTIONS` cuts the grace to a quarter, and then to 0.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import (
    Result,
    create_array,
    require_control,
    require_setup,
    run_reproduction,
    start_cluster,
    wait_until,
)

SCRIPT = "trap 'sleep 2; touch checkpoint.$NODELEASE_TASK_ID; exit 0' USR1; while :; do sleep 0.1; done"


def backfill_job(slack_s):
    with start_cluster(10) as cluster:
        client = cluster.client
        first_job = client.submit_job(["sleep", "500"], nodes=5, walltime_s=120)
        wait_until(lambda: client.get_job(first_job.id).state == "running", "the first job ran")
        cluster.start_pilot("tomo", 1, max_nodes=5, signal_number=10, notice_s=10)
        cluster.start_tasks("tomo", create_array(5, "sh", "-c", SCRIPT), 5)
        head = client.submit_job(["true"], nodes=8, walltime_s=60)
        start_time = wait_until(
            lambda: client.get_job(head.id).planned_start_time, "the head had a planned start"
        )
        client.submit_job(["true"], nodes=3, walltime_s=start_time - time.time() - slack_s)
        time.sleep(14)
        killed_count, checkpoint_count = (
            cluster.count_killed_attempts("tomo"),
            len(list(Path().glob("checkpoint.*"))),
        )
        require_setup(killed_count or slack_s < 30, "the job of the control run was not backfilled")
        return Result(checkpoint_count >= killed_count, f"{slack_s=}: {killed_count=}, {checkpoint_count=}")


def check_notice():
    require_control(backfill_job(slack_s=60))
    return backfill_job(slack_s=8)


run_reproduction(check_notice)
