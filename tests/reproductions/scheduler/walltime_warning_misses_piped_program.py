"""A walltime's warning does not reach a program whose output is piped to `gzip`, so no checkpoint is written.

Steps: a job with `--notice 5 --walltime 8` runs `trap 'touch checkpoint' TERM; sleep 99 | gzip >log.gz`.
    The control run has `tee` instead of `gzip`.
Promise: JOB-1 (`--signal` warns the command `--notice` before the end of its walltime).
Expected: the pipeline ends at the warning, and the shell runs its trap.
Got: `gzip` dies, the program runs on until the walltime, and the trap never runs.
Cause: `_select_input_writers` in agent/containment/notice.py takes `gzip` for a handler that continues, and
    spares its writer. `gzip`, `sort` and `xz` only catch SIGTERM to clean up and die.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_control, run_reproduction, start_cluster


def run_pipeline(client, reader):
    script = f"trap 'touch checkpoint-{reader}' TERM; sleep 99 | {reader} >log"
    client.submit_job(["bash", "-c", script], id=reader, nodes=1, notice_s=5, walltime_s=8)
    job = client.wait_for_job(reader, timeout_s=60)
    has_checkpoint = Path(f"checkpoint-{reader}").exists()
    return Result(has_checkpoint, f"with {reader=}, the job is {job.state} ({job.reason}); {has_checkpoint=}")


def check_warning():
    with start_cluster(1) as cluster:
        require_control(run_pipeline(cluster.client, "tee"))
        return run_pipeline(cluster.client, "gzip")


run_reproduction(check_warning)
