"""`Allocation` calls `on_exit` for workers that are running, if their pilot's process dies just after their
start.

Steps: an `Allocation` starts a worker on each of 3 nodes, and each worker holds a file lock. The pilot's
    process is killed at the first `on_start`. `on_exit` tests the worker's lock. In the control, the process
    is killed 2 s later.
Promise: INT-10 (a worker's processes are dead at `on_exit`).
Expected: no `on_exit` for a worker that holds its lock.
Got (0.4.0): `on_exit` for the live workers, and then a second `on_start` with the same ids. A pilot system
    that repeats a worker's items at `on_exit` runs them twice at once.
Cause: pilot/workers/service.py:78 reveals a worker before its `Placed` record is committed. The next
    incarnation lists only tasks with a placement (pilot/workers/pool.py:156,173), so it omits the worker
    until the node has attached, and client/allocation.py:246 takes the omission for an exit.
"""

import fcntl
import os
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_control, run_reproduction, start_cluster

from nodelease import Allocation

MAX_ROUND_COUNT = 20  # The kill races with the commit.
WORKER_COMMAND = ["sh", "-c", "exec flock worker-$NODELEASE_TASK_ID sleep 900"]


def check_callbacks(cluster, kill_delay_s):
    pilot_pid, started_ids, live_ids = cluster.get_pid("tomo"), [], []

    def handle_start(worker):
        started_ids.append(worker.id)
        if len(started_ids) == 1:
            time.sleep(kill_delay_s)
            os.kill(pilot_pid, signal.SIGKILL)

    def handle_exit(worker):
        with open(f"worker-{worker.id}", "w") as lock_file:
            try:
                fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                live_ids.append(worker.id)

    with Allocation("tomo", WORKER_COMMAND, on_start=handle_start, on_exit=handle_exit) as allocation:
        allocation.wait_for_workers(1, timeout_s=30)
        time.sleep(kill_delay_s + 4)
    return Result(
        not live_ids, f"on_exit reported the running workers {live_ids}, and on_start reported {started_ids}"
    )


def check_exits():
    with start_cluster(3) as cluster:
        cluster.start_pilot("tomo", 3)
        require_control(check_callbacks(cluster, kill_delay_s=2))
        for _ in range(MAX_ROUND_COUNT):
            if not (result := check_callbacks(cluster, kill_delay_s=0)).is_correct:
                break
        return result


run_reproduction(check_exits)
