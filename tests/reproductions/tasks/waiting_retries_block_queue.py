"""Retries that wait for a busy node keep every other node idle, and the rest of the queue waiting.

Steps: a pilot has 4 nodes of 1 slot, and one runs a task of 15 minutes. An array of 100 tasks that always
    exit with 1 is submitted with `retries=3`. Behind it come 10 tasks of another program that succeed. The
    control run has no long task.
Promise: TASK-13, TASK-12 (a retry only "prefers" another node).
Expected: the 3 free nodes run the 10 good tasks.
Got (0.4.0): the 3 nodes stay idle for as long as the long task runs, and no good task starts.
Cause: pilot/dispatch/retries.py:34-45 makes a last attempt wait without a limit for the one node on which it
    has not failed. Those tasks fill the launch window (pilot/dispatch/window.py:45,111), and
    pilot/dispatch/placement.py:17,85 looks at no more than 65 of them.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, create_array, poll_until, require_control, run_reproduction, start_cluster

NODE_COUNT = 4
GOOD_TASK_COUNT = 10
TIMEOUT_S = 150  # Well above the 60 s for which other retries wait.


def run_queue(*, has_long_task):
    with start_cluster(NODE_COUNT) as cluster:
        cluster.start_pilot("tomo", NODE_COUNT)
        if has_long_task:
            cluster.start_tasks("tomo", [["sleep", "900"]], 1)
        tasks = create_array(100, "false", retries=NODE_COUNT - 1) + create_array(GOOD_TASK_COUNT, "true")
        cluster.client.submit_tasks("tomo", tasks)
        is_finished = poll_until(
            lambda: cluster.count_tasks("tomo", "succeeded") == GOOD_TASK_COUNT, TIMEOUT_S
        )
        summary = cluster.client.get_task_summary("tomo")
        node_count = cluster.client.get_pilot("tomo").node_count
        return Result(
            is_finished,
            f"within {TIMEOUT_S} s on {node_count} nodes: {summary.counts}; {summary.wait_reason}",
        )


def check_queue():
    require_control(run_queue(has_long_task=False))
    return run_queue(has_long_task=True)


run_reproduction(check_queue)
