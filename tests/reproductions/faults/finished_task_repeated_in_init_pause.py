"""A task that has exited with 0 runs again if its node's init is paused when the node is reclaimed.

Steps: the init of a pilot's node is paused, the task exits with 0, and 2 s later an urgent request takes the
    node. The agent and the pilot reach each other throughout. The control run has no pause.
Promise: TASK-4 (a finished attempt never runs again if its node reaches the pilot, even if the node changed
    owner).
Expected: the task runs once.
Got (0.4.0): the finished attempt is recorded as `reclaimed`, and the task runs to its end a second time.
Cause: only the init reads exit codes. agent/containment/init_handle.py:64-67 kills it 2 s after the close,
    without a SIGCONT or a look at its zombies, and agent/fence.py:247-256 then invents the outcome.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import find_descendants, pause_processes
from support import (
    Result,
    read_words,
    require_control,
    require_setup,
    run_reproduction,
    start_cluster,
    wait_until,
)

SCRIPT = "while ! test -e go; do sleep 0.1; done; echo done >> completions"


def reclaim_node(*, is_init_paused):
    with start_cluster(1) as cluster:
        client = cluster.client
        cluster.start_busy_pilot("tomo", 1, ("sh", "-c", SCRIPT))
        init_pids = find_descendants(cluster.get_pid("node0001"), "nodelease-init")
        require_setup(init_pids, "the node has no init")
        with pause_processes(init_pids if is_init_paused else []):
            Path("go").touch()
            wait_until(Path("completions").exists, "the task ended")
            time.sleep(2)
            client.request_urgent(["true"], nodes=1, deadline_s=20, walltime_s=5)
        client.wait_for_tasks("tomo", timeout_s=90)
        outcomes = [attempt.outcome for attempt in cluster.list_attempts("tomo")]
        completion_count = len(read_words("completions"))
        return Result(completion_count == 1, f"{completion_count=}, {outcomes=}")


def check_attempts():
    require_control(reclaim_node(is_init_paused=False))
    return reclaim_node(is_init_paused=True)


run_reproduction(check_attempts)
