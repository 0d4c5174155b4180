"""A walltime's SIGUSR1 kills the writer of `dd`'s input, and the job succeeds on a part of it.

Steps: a job with `--signal USR1 --notice 55 --walltime 60` runs
    `trap : USR1; (echo first; sleep 30; echo last) | dd of=copy`. The control run has `cat` instead of `dd`.
Promise: JOB-1 (`--signal` only warns the command), LIM-13.
Expected: the copy is complete, or the job does not succeed.
Got: the writer dies of SIGUSR1, `dd` sees the end of its input, and the job succeeds with one line.
Cause: `_select_processes` in agent/containment/notice.py does not spare the writers of `dd`, since a shell
    would then run its trap only after the whole pipeline. `dd` survives SIGUSR1 and exits with 0.
"""

import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, read_words, require_control, run_reproduction, start_cluster


def copy_lines(client, job_id, reader):
    script = f"trap : USR1; (echo first; sleep 30; echo last) | {reader}{job_id}"
    options = {"nodes": 1, "signal_number": signal.SIGUSR1, "notice_s": 55, "walltime_s": 60}
    client.submit_job(["bash", "-c", script], id=job_id, **options)
    job = client.wait_for_job(job_id, timeout_s=90)
    lines = read_words(job_id)
    return Result(
        job.state != "succeeded" or lines == ["first", "last"],
        f"with {reader=}, the job is {job.state} with {lines=}",
    )


def check_warning():
    with start_cluster(1) as cluster:
        require_control(copy_lines(cluster.client, "control", "cat >"))
        return copy_lines(cluster.client, "copy", "dd of=")


run_reproduction(check_warning)
