"""A job that exits with 0 long before its walltime is `timed_out` if its init is paused across the walltime.

Steps: a job has a walltime of 8 s. The node's agent, keeper and init are paused for 11 s, and the command
    exits with 0 in the first second of that. In the control run only the agent is paused.
Promise: JOB-5 (a rank that exited in time does not become `timed_out`), OWN-14.
Expected: the job succeeds, or at least its rank is `lost`, since nobody knows how it ended.
Got: the job fails with "timed out", which is untrue, and which `--restarts` does not repeat.
Cause: the kernel timer kills the init before it has spooled the exit, and `apply_rank_report` in
    scheduler/owners/supervision.py takes `end_time` without an exit code for a timeout.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import find_descendants, pause_processes
from support import Result, require_control, run_reproduction, start_cluster, wait_until

WALLTIME_S, PAUSE_S = 8, 11
SCRIPT = "until test -e finish; do sleep 0.1; done; touch exited"


def check_job(pauses_init):
    with start_cluster(1) as cluster:
        client = cluster.client
        agent_pid = cluster.get_pid(client.list_nodes()[0].name)
        client.submit_job(["sh", "-c", SCRIPT], id="job", nodes=1, walltime_s=WALLTIME_S)
        wait_until(lambda: [r.state for r in client.get_job("job").ranks] == ["running"], "the job ran")
        with pause_processes([agent_pid, *(find_descendants(agent_pid, "nodelease") if pauses_init else ())]):
            Path("finish").touch()
            wait_until(Path("exited").exists, "the command exited", 3)
            time.sleep(PAUSE_S)
        job = client.wait_for_job("job", timeout_s=30)
        return Result(job.ranks[0].state != "timed_out", f"the job has {job.state}: {job.reason}")


def check_paused_init():
    require_control(check_job(pauses_init=False))
    return check_job(pauses_init=True)


run_reproduction(check_paused_init)
