"""A pilot does not grow for a task for which none of its partly used nodes has room.

Steps: a pilot with `--nodes 2 --max-nodes 3` has one long 1-slot task on each of its nodes of 4 slots, and a
    third node is free. One task that needs 4 slots is submitted. In the control run, two are. There is no
    fault.
Promise: LOAN-10, LOAN-11 (a pilot grows to `max_nodes` for its backlog).
Expected: the pilot gets the free node, and the task succeeds.
Got: the node stays free until a long task ends, which is never if both wait for the submitted task.
Cause: `get_node_demand` in pilot/dispatch/workload.py adds fractions of nodes, here 1/4, 1/4 and 1, as if
    running tasks could be moved to one node.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import (
    Result,
    TaskSpec,
    poll_until,
    require_control,
    require_setup,
    run_reproduction,
    start_cluster,
    wait_until,
)

SLOTS = 4
TIMEOUT_S = 25
LONG_COMMAND = ("sleep", "900")


def run_tasks(task_count):
    with start_cluster(3, slots=SLOTS) as cluster:
        client = cluster.client
        cluster.start_pilot("tomo", 2, max_nodes=2)
        client.submit_tasks("tomo", [LONG_COMMAND] * (2 * SLOTS))
        wait_until(lambda: cluster.count_tasks("tomo", "running") == 2 * SLOTS, "the long tasks started")
        tasks = client.list_tasks("tomo")
        kept_ids = {task.node: task.id for task in tasks}.values()
        require_setup(len(kept_ids) == 2, "the long tasks do not use 2 nodes")
        client.cancel_tasks("tomo", [task.id for task in tasks if task.id not in kept_ids])
        wait_until(lambda: cluster.count_tasks("tomo", "running") == 2, "one task remains on each node")
        client.resize_pilot("tomo", max_nodes=3)
        client.submit_tasks("tomo", [TaskSpec(command=("true",), slots=SLOTS)] * task_count)
        is_finished = poll_until(lambda: cluster.count_tasks("tomo", "succeeded") == task_count, TIMEOUT_S)
        task = client.get_task("tomo", 2 * SLOTS + 1)
        return Result(is_finished, f"up to {TIMEOUT_S} s after its submission, the task: {task.explanation}")


def check_growth():
    require_control(run_tasks(2))
    return run_tasks(1)


run_reproduction(check_growth)
