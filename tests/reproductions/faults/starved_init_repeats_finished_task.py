"""A task that has exited with 0 runs again if its node's init gets no core for 2 s after a reclaim.

Steps: the init gets the idle scheduling policy on a core with busy processes. The tasks exit with 0, and an
    urgent request with a grace of 0 takes the node. The busy processes end 4 s later. The agent and the pilot
    reach each other throughout. The control run has no busy processes.
Promise: TASK-4 (a finished attempt never runs again if its node reaches the pilot, even if the node changed
    owner).
Expected: each task runs once.
Got: the finished attempts are recorded as `reclaimed`, and the tasks run to their end a second time.
Cause: only the init reads exit codes, and both the agent and the keeper's timer kill it 2 s after the close.
"""

import contextlib
import fcntl
import os
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import find_descendants
from support import (
    Result,
    read_words,
    require_control,
    require_setup,
    run_reproduction,
    start_cluster,
    wait_until,
)

from nodelease import TaskSpec

TASK_COUNT = 64
SCRIPT = "echo started >> starts; flock -s lock true; seq 10000; echo done >> completions"
BUSY_COMMAND = ("sh", "-c", "while ! test -e stop && kill -0 $PPID; do :; done")


def starve_inits(cluster, stack):
    core_indices = {max(os.sched_getaffinity(0))}
    init_pids = find_descendants(cluster.get_pid("node0001"), "nodelease-super")
    require_setup(init_pids, "the node has no init")
    for _ in range(32):
        process = stack.enter_context(subprocess.Popen(BUSY_COMMAND))
        stack.callback(process.kill)
        os.sched_setaffinity(process.pid, core_indices)
    for thread_id in (int(name) for pid in init_pids for name in os.listdir(f"/proc/{pid}/task")):
        os.sched_setaffinity(thread_id, core_indices)
        os.sched_setscheduler(thread_id, os.SCHED_IDLE, os.sched_param(0))


def reclaim_node(*, is_init_starved):
    with start_cluster(1, slots=TASK_COUNT) as cluster, contextlib.ExitStack() as stack:
        client = cluster.client
        cluster.start_pilot("p", 1)
        with Path("lock").open("w") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX)
            client.submit_tasks("p", [TaskSpec(command=("sh", "-c", SCRIPT))] * TASK_COUNT)
            wait_until(lambda: len(read_words("starts")) == TASK_COUNT, "the tasks started")
            time.sleep(1)
            if is_init_starved:
                starve_inits(cluster, stack)
        wait_until(lambda: len(read_words("completions")) == TASK_COUNT, "the tasks ended")
        time.sleep(1)
        stack.enter_context(subprocess.Popen(["sh", "-c", "sleep 4; touch stop"]))
        client.request_urgent(["true"], nodes=1, deadline_s=20, grace_s=0, walltime_s=5)
        client.wait_for_tasks("p", timeout_s=90)
        completion_count = len(read_words("completions"))
        outcomes = Counter((each.outcome, each.exit_code) for each in cluster.list_attempts("p"))
        return Result(completion_count == TASK_COUNT, f"{completion_count=}, {outcomes=}")


def check_attempts():
    require_control(reclaim_node(is_init_starved=False))
    return reclaim_node(is_init_starved=True)


run_reproduction(check_attempts)
