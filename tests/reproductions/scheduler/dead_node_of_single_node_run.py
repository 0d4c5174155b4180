"""A run on one node stays `running` for 10 minutes after that node has died.

Steps: on 8 nodes with the default timeouts, one job runs on 1 node. The control job runs on 2 nodes, and its
    rank 0 exits at once. The agents of the two remaining ranks get SIGKILL, which ends their commands too.
Promise: JOB-8 (a silent node's independent rank is `lost` after `node_lease_s` (30) once the others have
    ended; only the silence of most nodes defers that until `outage_limit_s`).
Expected: both jobs have failed with a `lost` rank after about 30 s.
Got (0.4.0): the control job fails after 30 s. After 90 s, the job on one node and its rank are still
    `running`, and `job wait` blocks. The same holds for any run that loses all of its nodes.
Cause: the shorter timeout needs `len(run.ranks) < len(run.record.nodes)`
    (scheduler/owners/supervision.py:234).
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import describe_ranks, kill_daemon, wait_for_running_ranks
from support import Result, poll_until, require_control, run_reproduction, start_cluster, wait_until

TIMEOUT_S = 90  # Three times `node_lease_s`.


def check_job_end(client, job_id, killed_at_s):
    poll_until(lambda: client.get_job(job_id).state != "running", killed_at_s + TIMEOUT_S - time.monotonic())
    job = client.get_job(job_id)
    return Result(
        job.state == "failed",
        f"{time.monotonic() - killed_at_s:.0f} s after its node died, job {job_id} is {job.state} "
        f"with ranks {describe_ranks(job)}",
    )


def check_lost_rank():
    with start_cluster(8) as cluster:
        client = cluster.client
        client.submit_job(["sleep", "3000"], id="single", nodes=1, walltime_s=3600)
        script = 'test "$NODELEASE_RANK" = 0 || sleep 3000'
        client.submit_job(["sh", "-c", script], id="control", nodes=2, walltime_s=3600)
        wait_for_running_ranks(client.get_job, "single")
        expected_ranks = [("exited", 0), ("running", None)]
        wait_until(lambda: describe_ranks(client.get_job("control")) == expected_ranks, "rank 0 exited")
        for job_id in ("single", "control"):
            kill_daemon(cluster, client.get_job(job_id).nodes[-1])
        killed_at_s = time.monotonic()
        require_control(check_job_end(client, "control", killed_at_s))
        return check_job_end(client, "single", killed_at_s)


run_reproduction(check_lost_rank)
