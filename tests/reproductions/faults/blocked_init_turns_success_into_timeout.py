"""A job that exits with 0 long before its walltime is `timed_out` if its init stalls while its agent runs.

Steps: a job has a walltime of 8 s. A tracer holds its init, as a debugger or a blocked system call would, so
    that the agent's SIGCONT does not resume it. The command then exits with 0. The control run has no tracer.
Promise: JOB-5 (a rank that exited in time does not become `timed_out`), OWN-14.
Expected: the job succeeds, or at least its rank is `lost`, since nobody knows how it ended.
Got: the job fails with "timed out", which is untrue, and which `--restarts` does not repeat.
Cause: `_is_timeout_unproven` in agent/fence.py holds only if the agent was late too. A punctual agent takes
    the timeout for proven, although the init has answered neither `CheckExits` nor the close.
"""

import contextlib
import fcntl
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import block_supervisor
from support import (
    NO_HEADROOM,
    Result,
    read_words,
    require_control,
    require_setup,
    run_reproduction,
    start_cluster,
    wait_until,
)

WALLTIME_S, MIN_REMAINING_S = 8, 3
SCRIPT = "echo started >> starts; flock -s lock true; echo done >> completions"


def run_job(*, is_init_blocked):
    with start_cluster(1, settings=[NO_HEADROOM]) as cluster, contextlib.ExitStack() as stack:
        client = cluster.client
        with Path("lock").open("w") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX)
            client.submit_job(["sh", "-c", SCRIPT], id="job", nodes=1, walltime_s=WALLTIME_S)
            wait_until(lambda: read_words("starts"), "the command started")
            time.sleep(1)
            if is_init_blocked:
                stack.enter_context(block_supervisor(cluster.get_pid("node0001")))
        wait_until(lambda: read_words("completions"), "the command ended")
        remaining_s = client.get_job("job").start_time + WALLTIME_S - time.time()
        require_setup(remaining_s > MIN_REMAINING_S, f"the command ended with only {remaining_s=:.1f}")
        job = client.wait_for_job("job", timeout_s=60)
        return Result(
            job.ranks[0].state != "timed_out",
            f"the command exited with 0 and {remaining_s=:.1f}; the job is {job.state}: {job.reason}",
        )


def check_job():
    require_control(run_job(is_init_blocked=False))
    return run_job(is_init_blocked=True)


run_reproduction(check_job)
