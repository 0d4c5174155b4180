"""Whole logs of a failed job stay marked as incomplete if the next job on its nodes fails too.

It needs /dev/fuse.

Steps: each fsync in `output_directory` takes 2 s. Rank 0 of a job with `kill_on_failure` fails after 0.5 s.
    The same job is queued behind it. In the control run, the queued job sleeps instead.
Promise: the run of coupled ranks "is `running` until it has their logs" (docs/containment.md); TASK-24.
Expected: the killed rank of the first job has no `output_error`.
Got: the wait ends early, and its log says "the output is incomplete" for good, although it is whole.
Cause: a `NodeReport` has only the latest `revoked_log`. `apply_log_report` in scheduler/owners/log_syncs.py
    ends the wait at another epoch, and keeps the provisional error that `start_log_wait` has recorded.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from slow_filesystem import mount_slow_filesystem
from support import NO_HEADROOM, Result, require_control, run_reproduction, start_cluster

SCRIPT = 'echo started; [ "$NODELEASE_RANK" = 0 ] && sleep 0.5 && exit 3; sleep 99'


def run_jobs(client, name, next_script):
    for job_id, script in ((name, SCRIPT), (f"{name}-next", next_script)):
        client.submit_job(["sh", "-c", script], id=job_id, nodes=2, walltime_s=60, kill_on_failure=True)
    error = client.wait_for_job(name, timeout_s=30).ranks[1].output_error
    client.wait_for_job(f"{name}-next", timeout_s=30)
    log = client.read_job_logs(name, rank=1)
    return Result(not error, f"the killed rank has {log=} and {error=}")


def check_logs():
    with (
        start_cluster(2, settings=[NO_HEADROOM]) as cluster,
        mount_slow_filesystem(cluster, "state/output") as filesystem,
    ):
        filesystem.set_delays(fsync_s=2)
        require_control(run_jobs(cluster.client, "control", "sleep 5"))
        return run_jobs(cluster.client, "failed", SCRIPT)


run_reproduction(check_logs)
