"""After Slurm has suspended and resumed its job, `slurm exec` exits with 124 although the time limit is not
near.

Steps: a job has a limit of 2 minutes and `--margin 60s`. Its script needs 10 s of run time. Slurm suspends it
    for 65 s, as `PreemptMode=SUSPEND` does, or for 5 s in the control run. Suspended time does not count for
    the limit.
Promise: SLURM-10, "It stops when the script ends, or --margin before the time limit with exit code 124".
Expected: the script ends, and the job has exit code 0.
Got (0.4.0): the script is killed at the resumption, with exit code 124 and almost 2 minutes left.
Cause: integrations/slurm/cluster.py:101 compares the monotonic clock with a time that it computed before the
    suspension, without reading the limit again.
"""

import time
from pathlib import Path

from _helpers import (
    read_job,
    run_command,
    run_slurm_reproduction,
    start_slurm,
    submit_exec_job,
    wait_for_job_end,
)
from support import Result, require_control, wait_until


def suspend_job(suspension_s):
    with start_slurm(1):
        job_id = submit_exec_job("touch ready; for step in $(seq 10); do sleep 1; done", "--time=2")
        wait_until(Path("ready").exists, "the script started", 60)
        run_command("scontrol", "suspend", job_id)
        time.sleep(suspension_s)
        run_command("scontrol", "resume", job_id)
        _, exit_code, _ = wait_for_job_end(job_id)
        return Result(exit_code == 0, f"{exit_code=} after a run time of {read_job(job_id)['RunTime']}")


def check_exit_code():
    require_control(suspend_job(suspension_s=5))
    return suspend_job(suspension_s=65)


run_slurm_reproduction(check_exit_code)
