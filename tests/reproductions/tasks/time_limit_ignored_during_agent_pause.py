"""A task that runs past its time limit while its agent is paused is recorded as a success.

Steps: `sleep 5` has `time_limit_s=2`. Its agent is paused for 6 s, below `node_timeout_s`; in the control run
    it is not.
Promise: TASK-7, OWN-14.
Expected: the task fails at its time limit.
Got (0.4.0): it is `succeeded`, with a duration of 5 s.
Cause: only the agent's event loop applies the limit (agent/fence.py:428), and it accepts a later exit as it
    is.
"""

import os
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_control, run_reproduction, start_cluster, wait_until

from nodelease import TaskSpec


def run_task(pause_s):
    with start_cluster(1) as cluster:
        agent_pid = cluster.get_pid("node0001")
        cluster.start_pilot("tomo", 1)
        cluster.client.submit_tasks(
            "tomo", [TaskSpec(command=("sh", "-c", "touch started; sleep 5"), time_limit_s=2)]
        )
        wait_until(Path("started").exists, "the task started")
        if pause_s:
            os.kill(agent_pid, signal.SIGSTOP)
            time.sleep(pause_s)
            os.kill(agent_pid, signal.SIGCONT)
        cluster.client.wait_for_tasks("tomo", timeout_s=30)
        task = cluster.client.get_task("tomo", 1)
    return Result(
        task.state == "failed", f"with time_limit_s=2, the task is {task.state} after {task.duration_s:.1f} s"
    )


def check_time_limit():
    require_control(run_task(pause_s=0))
    return run_task(pause_s=6)


run_reproduction(check_time_limit)
