"""A walltime's SIGUSR1 does not reach a program whose output is piped to `dd`, so no checkpoint is written.

Steps: a job with `--signal USR1 --notice 10 --walltime 14` runs
    `trap 'touch checkpoint' USR1; sleep 99 | dd of=log`. The control run has `tee log` instead of `dd`.
Promise: JOB-1 (`--signal` warns the command `--notice` before the end of its walltime).
Expected: the pipeline ends at the warning, and the shell runs its trap.
Got: the program runs on until the walltime, and the trap never runs.
Cause: `_select_input_writers` in agent/containment/notice.py takes `dd` for a handler and spares its writer.
    `dd` catches SIGUSR1 only to print statistics, so it does not exit, and no deferred signal follows.
"""

import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_control, run_reproduction, start_cluster


def run_pipeline(client, job_id, reader):
    script = f"trap 'touch checkpoint-{job_id}' USR1; sleep 99 | {reader}"
    options = {"nodes": 1, "signal_number": signal.SIGUSR1, "notice_s": 10, "walltime_s": 14}
    client.submit_job(["bash", "-c", script], id=job_id, **options)
    job = client.wait_for_job(job_id, timeout_s=60)
    has_checkpoint = Path(f"checkpoint-{job_id}").exists()
    return Result(has_checkpoint, f"with {reader=}, the job is {job.state} ({job.reason}); {has_checkpoint=}")


def check_warning():
    with start_cluster(1) as cluster:
        require_control(run_pipeline(cluster.client, "tee", "tee log"))
        return run_pipeline(cluster.client, "dd", "dd of=log")


run_reproduction(check_warning)
