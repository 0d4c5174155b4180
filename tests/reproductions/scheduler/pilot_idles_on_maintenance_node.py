"""A pilot at its `max_nodes` waits for hours on a node with a maintenance window, beside free nodes.

Steps: one of 4 free nodes has a window that starts in 3 h. A pilot starts with `--nodes 1`, and
    gets a task with an estimate of 4 h. The control run has no window. No fault is involved.
Promise: docs/scheduling.md (pilots use a window's nodes for tasks that should end in time).
Expected: the task starts on one of the 3 other nodes.
Got: the pilot gets the window's node, and starts nothing there until the window takes the node.
Cause: the queue's plan does not prefer nodes that last for the pilot's walltime. The pilot asks for one more
    node, but is at its `max_nodes`, and it does not release the node.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, create_array, poll_until, require_control, run_reproduction, start_cluster


def run_task(*, has_window):
    with start_cluster(4, settings=["policy.idle_release_s=5"]) as cluster:
        client = cluster.client
        if has_window:
            client.create_maintenance(["node0001"], start_time=time.time() + 3 * 3600, duration_s=600)
        cluster.start_pilot("tomo", 1)
        client.submit_tasks("tomo", create_array(1, "sleep", "200", estimate_s=4 * 3600))
        is_running = bool(poll_until(lambda: cluster.count_tasks("tomo", "running"), 40))
        pilot, free_count = client.get_pilot("tomo"), cluster.count_nodes("free")
        return Result(is_running, f"{is_running=}, {pilot.nodes=}, {free_count=}, {pilot.wait_reason=}")


def check_task():
    require_control(run_task(has_window=False))
    return run_task(has_window=True)


run_reproduction(check_task)
