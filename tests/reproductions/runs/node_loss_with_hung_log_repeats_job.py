"""A node's loss while `output_directory` hangs repeats a job that has succeeded. It needs /dev/fuse.

Steps: a job with `restarts` exits with 0. After 5 s, its agent is killed and stays down. The control run has
    the same hang without the loss.
Promise: JOB-5 (a rank that exited in time keeps its exit code).
Expected: the job succeeds, and its command has run once.
Got: the rank is `lost`, and the command runs again. Without `restarts`, the job fails.
Cause: the agent withholds `exit_code` for `RANK_LOG_TIMEOUT_S` (10 s). The leader has it as `pending_exit`
    after 2 s, but applies that only before a cancel.
"""

import os
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from slow_filesystem import mount_slow_filesystem
from support import Result, read_words, require_control, run_reproduction, start_cluster, wait_until


def run_jobs(*, has_loss):
    with start_cluster(8) as cluster, mount_slow_filesystem(cluster, "state/output") as filesystem:
        client, name = cluster.client, f"nodes-{has_loss}"
        pids = {process["name"]: process["pid"] for process in cluster.list_processes()}
        filesystem.pause_server()
        argv = ["sh", "-c", f"echo started; echo $NODELEASE_NODE >> {name}"]
        jobs = [client.submit_job(argv, nodes=1, walltime_s=60, restarts=count) for count in (0, 1)]
        wait_until(lambda: len(read_words(name)) == 2, "both commands ran")
        time.sleep(5)
        for node in read_words(name) if has_loss else ():
            os.kill(pids[node], signal.SIGKILL)
        time.sleep(0.5)
        filesystem.resume_server()
        states = [client.wait_for_job(job.id, timeout_s=50).state for job in jobs]
        start_count = len(read_words(name))
        is_correct = states == ["succeeded"] * 2 and start_count == 2
        return Result(is_correct, f"two jobs have {states=} after {start_count=}")


def check_jobs():
    require_control(run_jobs(has_loss=False))
    return run_jobs(has_loss=True)


run_reproduction(check_jobs)
