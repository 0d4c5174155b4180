"""The log of a cancelled job that has printed nothing and outlasted its notice is an error, not empty.

Steps: a job runs `trap '' TERM; touch started; sleep 99`, and is cancelled. The control run has no trap.
Promise: `job logs` prints a rank's output; only an expired or deleted log is an error (docs/runs.md).
Expected: an empty log.
Got: `read_job_logs` and `job logs` report that the logs "were deleted, or no node has written one".
Cause: an agent creates no file for a silent rank that gets SIGKILL at the end of its notice. `_locate_log` in
    scheduler/api/run_logs.py allows a missing file only for a rank that is `timed_out`, not `killed`.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_control, run_cli, run_reproduction, start_cluster, wait_until


def read_cancelled_log(client, job_id, prefix):
    script = f"{prefix}touch started-{job_id}; sleep 99"
    client.submit_job(["sh", "-c", script], id=job_id, nodes=1, walltime_s=60)
    wait_until(Path(f"started-{job_id}").exists, "the job had started")
    client.cancel_job(job_id)
    client.wait_for_job(job_id, timeout_s=60)
    process = run_cli("job", "logs", job_id)
    return Result(process.returncode == 0, f"`job logs` has {process.returncode=}: {process.stderr}")


def check_logs():
    with start_cluster(1) as cluster:
        require_control(read_cancelled_log(cluster.client, "control", ""))
        return read_cancelled_log(cluster.client, "cancelled", "trap '' TERM; ")


run_reproduction(check_logs)
