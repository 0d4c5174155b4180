"""`job logs` fails for a job that reached its walltime before it had printed anything.

Steps: `sleep 99` runs with a walltime of 1 s. In the control run it is cancelled instead.
Promise: `job logs` prints a rank's output; only an expired or deleted log is an error (docs/runs.md).
Expected: empty output and exit code 0.
Got: exit code 1 and "has no logs; they were deleted, or no node has written one".
Cause: `_explain_missing_logs` in scheduler/api/run_logs.py expects a file for each started rank, but an agent
    creates none for a rank that was killed at its walltime without output.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_control, run_cli, run_reproduction, start_cluster, wait_until


def read_logs(job_id):
    time.sleep(3)  # For the copy of the log.
    process = run_cli("job", "logs", job_id)
    return Result(process.returncode == 0, f"job logs has exit code {process.returncode} {process.stderr}")


def check_logs():
    with start_cluster(1) as cluster:
        client = cluster.client
        client.submit_job(["sh", "-c", "touch started; sleep 99"], id="cancelled", nodes=1, walltime_s=60)
        wait_until(Path("started").exists, "the job started")
        client.cancel_job("cancelled")
        require_control(read_logs("cancelled"))
        client.submit_job(["sleep", "99"], id="timed-out", nodes=1, walltime_s=1)
        client.wait_for_job("timed-out", timeout_s=30)
        return read_logs("timed-out")


run_reproduction(check_logs)
