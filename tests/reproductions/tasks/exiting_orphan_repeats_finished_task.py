"""A finished task runs again if a reclaim arrives while a process that it has left is still exiting.

Steps: a task starts a helper with 4 GiB of memory and no pipe, kills it without a wait, and exits with 0.
    After the main process was reaped, and while the kernel frees the helper's memory, an urgent request with
    a grace of 0 takes the node. The control run has no request.
Promise: TASK-4 (a finished attempt never runs again), TASK-3.
Expected: one attempt, as in 0.4.0. The task has no filter, and nodelease has cut nothing short.
Got: the attempt is `reclaimed` with exit code 0, and the task runs again.
Cause: `Supervisor._end_filter_wait` (agent/containment/supervisor.py) sets `signal_kind` whenever the wait is
    open. `FilterWait.check_orphans` keeps it open for any orphan that is exiting or starting, filter or not.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_control, require_setup, run_reproduction, start_cluster

from nodelease import TaskSpec

PROGRAM = """
import mmap, os, signal, time
if os.environ["NODELEASE_ATTEMPT"] == "1":
    if not (pid := os.fork()):
        memory = mmap.mmap(-1, 4 << 30, flags=mmap.MAP_SHARED | mmap.MAP_POPULATE)
        open("ready", "w").close()
        signal.pause()
    while not os.path.exists("ready"):
        time.sleep(0.05)
    os.kill(pid, signal.SIGKILL)
    time.sleep(0.02)
open("exiting", "w").close()
os._exit(0)
"""
REAP_DELAY_S = 0.05


def check_attempts(*, has_request):
    with start_cluster(1) as cluster:
        client = cluster.client
        cluster.start_pilot("p", 1)
        client.submit_tasks("p", [TaskSpec(command=(sys.executable, "-c", PROGRAM))])
        end_time_s = time.monotonic() + 40
        while not Path("exiting").exists():
            require_setup(time.monotonic() < end_time_s, "the program has not exited within 40 s")
            time.sleep(0.002)
        time.sleep(REAP_DELAY_S)
        if has_request:
            client.request_urgent(["true"], nodes=1, deadline_s=10, grace_s=0, walltime_s=10)
        client.wait_for_tasks("p", timeout_s=30)
        attempts = [(attempt.outcome, attempt.exit_code) for attempt in client.get_task("p", 1).attempts]
        return Result(attempts == [("exited", 0)], f"the finished task has {attempts=}")


def check_reclaim():
    require_control(check_attempts(has_request=False))
    return check_attempts(has_request=True)


run_reproduction(check_reclaim)
