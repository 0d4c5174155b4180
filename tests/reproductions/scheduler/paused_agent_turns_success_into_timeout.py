"""The command of a `--once` run that exits with 0 in time is `timed_out` if its agent is paused across the
walltime.

Steps: a `--once` job has a walltime of 14 s. Its agent gets SIGSTOP 5 s before the walltime, and SIGCONT 1 s
    after it, so the node is never silent for `node_timeout_s`. The command exits with 0 right after the
    SIGSTOP. The control job is paused in the same way, but has no `--once`.
Promise: JOB-5 (a rank that exited in time does not become `timed_out` by a report in transit), JOB-1 (its
    exit code is reported), OWN-14 (a pause never costs a right answer).
Expected: the job succeeds.
Got (0.4.0): the job fails with "rank 0 ...: timed out", and has no exit code.
Cause: a `--once` run, like an MPI world, has a step server, and the rank's outcome is withheld until that
    server exits (agent/ranks.py:100). The server learns of the rank's exit only from the agent, so it lives
    until the kernel timer kills it, and the agent then reports `end_time` without the exit code.
"""

import os
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import describe_ranks, wait_for_running_ranks
from support import Result, require_control, require_setup, run_reproduction, start_cluster, wait_until


def run_job(cluster, job_id, *, is_once):
    client = cluster.client
    script = f"until test -e {job_id}.finish; do sleep 0.1; done; touch {job_id}.exiting; exit 0"
    client.submit_job(["sh", "-c", script], id=job_id, nodes=1, walltime_s=14, is_once=is_once)
    job = wait_for_running_ranks(client.get_job, job_id)
    agent_pid = cluster.get_pid(job.nodes[0])
    time.sleep(max(0, job.end_time - 5 - time.time()))
    os.kill(agent_pid, signal.SIGSTOP)
    try:
        Path(f"{job_id}.finish").touch()
        wait_until(Path(f"{job_id}.exiting").exists, "the command exited")
        remaining_s = job.end_time - time.time()
        require_setup(remaining_s > 2, "the command exited near the walltime")
        time.sleep(remaining_s + 1)
    finally:
        os.kill(agent_pid, signal.SIGCONT)
    job = client.wait_for_job(job_id, timeout_s=60)
    return Result(
        job.state == "succeeded",
        f"with {is_once=}, the command exited with 0, {remaining_s:.0f} "
        "s before the walltime, and the job is "
        f"{job.state} ({job.reason}) with ranks {describe_ranks(job)}",
    )


def check_job_result():
    with start_cluster(4) as cluster:
        require_control(run_job(cluster, "control", is_once=False))
        return run_job(cluster, "once", is_once=True)


run_reproduction(check_job_result)
