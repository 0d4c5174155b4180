"""A new leader dates a node's loss before a recorded exit code, so a failed run restarts and succeeds.

Steps: a job with `--restarts 1` runs on 2 nodes. Rank 0 exits with 3, and `job show` reports that. 3 s later
    the agent of rank 1 and the leader get SIGKILL. In the control run only the agent does.
Promise: JOB-9 (only a run whose first failure is a lost node starts again), JOB-5 (a run succeeds only if
    every rank exits with 0), OWN-14.
Expected: the job fails with "rank 0 ...: exit code 3", and starts once.
Got: the stored exit code 3 is erased, the command runs a second time, and the job is `succeeded`.
Cause: `_get_earliest_loss_time` in scheduler/owners/supervision.py dates the loss of a node that this leader
    has not heard `node_timeout_s` before the election. That the node answered the probe after the first
    failure is not stored.
"""

import os
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import describe_ranks
from support import Result, require_control, run_reproduction, start_cluster, wait_until

SCRIPT = 'test "$NODELEASE_RESTART_COUNT" = 0 || exit 0; test "$NODELEASE_RANK" = 0 && exit 3; sleep 600'


def run_job(cluster, job_id, has_failover):
    client = cluster.client
    pids = {process["name"]: process["pid"] for process in cluster.list_processes()}
    client.submit_job(["sh", "-c", SCRIPT], id=job_id, nodes=2, walltime_s=600, restarts=1)
    expected_ranks = [("exited", 3), ("running", None)]
    wait_until(lambda: describe_ranks(client.get_job(job_id)) == expected_ranks, "rank 0 failed")
    time.sleep(3)
    os.kill(pids[client.get_job(job_id).nodes[1]], signal.SIGKILL)
    if has_failover:
        os.kill(pids[client.get_status().leader], signal.SIGKILL)
    job = client.wait_for_job(job_id, timeout_s=60)
    return Result(
        job.state == "failed" and not job.restart_count,
        "rank 0 exited with 3, and rank 1 lost its node 3 s later: the job is "
        f"{job.state} with restart_count={job.restart_count} and reason={job.reason!r}",
    )


def check_first_failure():
    with start_cluster(5, replicas=3) as cluster:
        require_control(run_job(cluster, "control", has_failover=False))
        return run_job(cluster, "later-loss", has_failover=True)


run_reproduction(check_first_failure)
