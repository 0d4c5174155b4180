"""A node that is lost after a rank has failed counts as the first failure, so a failed run is run again.

Steps: a job with `--restarts 1` runs on 2 nodes. Rank 0 exits with 3, and `job show` reports that. 5 s later,
    which is more than a heartbeat interval, the agent of rank 1 gets SIGKILL and is started again. In the
    control run the delay is 15 s.
Promise: JOB-9 (only a run whose first failure is a lost node starts again), JOB-5 (a run succeeds only if
    every rank exits with 0, and its reason starts with the first cause).
Expected: the job fails with "rank 0 ...: exit code 3", and starts once.
Got (0.4.0): the exit code 3 is erased, the command runs a second time on both ranks, and the job is
    `succeeded`.
Cause: `end_rank` dates every loss back by `node_timeout_s` (12), although the node has reported after the
    other rank's exit (scheduler/owners/supervision.py:121), and `_record_failure` keeps the earlier date.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import describe_ranks, kill_daemon
from support import Result, require_control, require_setup, run_reproduction, start_cluster, wait_until

NODE_TIMEOUT_S = 12
SCRIPT = 'test "$NODELEASE_RESTART_COUNT" = 0 || exit 0; test "$NODELEASE_RANK" = 0 && exit 3; sleep 600'


def run_job(cluster, job_id, delay_s):
    client = cluster.client
    client.submit_job(["sh", "-c", SCRIPT], id=job_id, nodes=2, walltime_s=600, restarts=1)
    expected_ranks = [("exited", 3), ("running", None)]
    wait_until(lambda: describe_ranks(client.get_job(job_id)) == expected_ranks, "rank 0 failed")
    failed_at_s = time.monotonic()
    time.sleep(delay_s)
    node_name = client.get_job(job_id).nodes[1]
    kill_daemon(cluster, node_name)
    cluster.run_local("start", node_name)
    job = client.wait_for_job(job_id, timeout_s=60)
    is_correct = (
        job.state == "failed" and job.restart_count == 0 and "exit code 3" in job.reason.split(";")[0]
    )
    elapsed_s = time.monotonic() - failed_at_s
    is_conclusive = not is_correct or delay_s > NODE_TIMEOUT_S or elapsed_s < NODE_TIMEOUT_S
    require_setup(is_conclusive, f"the agent's restart was too slow: {elapsed_s=:.1f}")
    return Result(
        is_correct,
        f"rank 0 exited with 3, and rank 1 lost its node {delay_s} s later: the job is {job.state} "
        f"with restart_count={job.restart_count} and reason={job.reason!r}",
    )


def check_first_failure():
    with start_cluster(4) as cluster:
        require_control(run_job(cluster, "control", 15))
        return run_job(cluster, "later-loss", 5)


run_reproduction(check_first_failure)
