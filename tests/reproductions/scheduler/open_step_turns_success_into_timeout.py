"""A run whose command exits with 0 fails as `timed_out` if a step from `job exec` is still open.

Steps: a `--once` job on 2 nodes has a walltime of 25 s. Its user starts `job exec ID -- sleep 600`, as one
    would start `top` or `tail -f`. The job's command then exits with 0, about 20 s before the walltime. The
    control run has no step.
Promise: JOB-5 (a rank that exited in time does not become `timed_out`), MPI-5 (a `--once` run ends with its
    command's exit code), JOB-6 (a node whose command succeeds goes back at once).
Expected: the job is `succeeded`, and rank 0 is `exited` with code 0.
Got (0.4.0): the job holds both nodes until its walltime, and is then `failed` with "timed out". Rank 0 is
    `timed_out` and has no exit code.
Cause: the agent withholds the rank's outcome until the step server exits (agent/ranks.py:100), and the server
    waits for every step (launch/server.py:92). At the walltime the agent reports `end_time` without the exit
    code, which the leader records as `timed_out` (scheduler/owners/supervision.py:90).
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import describe_ranks, wait_for_running_ranks
from support import Result, require_control, require_setup, run_reproduction, start_cluster, wait_until

WALLTIME_S = 25
MIN_REMAINING_WALLTIME_S = 8


def run_job(cluster, job_id, *, has_step):
    client = cluster.client
    script = f"until test -e {job_id}.finish; do sleep 0.1; done; touch {job_id}.exiting; exit 0"
    client.submit_job(["sh", "-c", script], id=job_id, nodes=2, walltime_s=WALLTIME_S, is_once=True)
    walltime_end = wait_for_running_ranks(client.get_job, job_id).end_time
    if has_step:
        cluster.start_cli("job", "exec", job_id, "--", "sh", "-c", "touch step.started; exec sleep 600")
        wait_until(Path("step.started").exists, "the step started")
    Path(f"{job_id}.finish").touch()
    wait_until(Path(f"{job_id}.exiting").exists, "the command exited")
    exit_time = time.time()
    require_setup(walltime_end - exit_time > MIN_REMAINING_WALLTIME_S, "the command exited near the walltime")
    job = client.wait_for_job(job_id, timeout_s=WALLTIME_S + 30)
    return Result(
        job.state == "succeeded" and job.ranks[0].exit_code == 0,
        f"the command exited with 0, {walltime_end - exit_time:.0f} s before the walltime; "
        f"{time.time() - exit_time:.1f} s later the job was {job.state} "
        f"({job.reason}), ranks {describe_ranks(job)}",
    )


def check_job_result():
    with start_cluster(4) as cluster:
        require_control(run_job(cluster, "control", has_step=False))
        return run_job(cluster, "observed", has_step=True)


run_reproduction(check_job_result)
