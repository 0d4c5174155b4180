"""A whole-node task of priority 100 does not start while hundreds of tasks of priority 0 do.

Steps: a pilot has 3 nodes of 4 slots. One slot runs a task of 15 minutes, with that estimate, and the other
    11 run short ones. A task with `slots=4` and `priority=100` is submitted, and then many tasks of under 1
    s. The first slot to become free is beside the long task; in the control run it is on another node.
Promise: TASK-16.
Expected: the large task starts within seconds, on one of the two nodes that have only short tasks.
Got (0.4.0): it waits for the long task, beside 3 idle slots, while later tasks of priority 0 keep starting.
Cause: pilot/dispatch/placement.py:68-71 reserves the first node with a free slot, whatever runs there, and
    never moves the reservation.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, create_array, poll_until, require_control, run_reproduction, start_cluster

from nodelease import TaskSpec

TIMEOUT_S = 60
GATED_SCRIPT = "until [ -e released.$NODELEASE_TASK_ID ]; do sleep 0.05; done"
SHORT_SCRIPT = "sleep 0.$((2 + NODELEASE_TASK_ID % 7))$((NODELEASE_TASK_ID % 10))"


def run_queue(*, is_first_slot_beside_long_task):
    with start_cluster(3, slots=4) as cluster:
        client = cluster.client
        cluster.start_pilot("tomo", 3)
        cluster.start_tasks("tomo", [TaskSpec(command=("sleep", "900"), estimate_s=900)], 1)
        cluster.start_tasks("tomo", create_array(11, "sh", "-c", GATED_SCRIPT), 12)
        long_task, *gated_tasks = client.list_tasks("tomo")
        ((large_id, _),) = client.submit_tasks(
            "tomo", [TaskSpec(command=("true",), slots=4, priority=100)]
        ).id_ranges
        client.submit_tasks("tomo", create_array(10_000, "sh", "-c", SHORT_SCRIPT))
        time.sleep(1)
        for task in sorted(
            gated_tasks, key=lambda task: (task.node == long_task.node) != is_first_slot_beside_long_task
        ):
            Path(f"released.{task.id}").touch()
            time.sleep(0.5)
        is_started = poll_until(lambda: client.get_task("tomo", large_id).attempt_count > 0, TIMEOUT_S)
        success_count = cluster.count_tasks("tomo", "succeeded")
    return Result(
        is_started, f"priority 100: {is_started=} within {TIMEOUT_S} s; priority 0: {success_count=}"
    )


def check_priority():
    require_control(run_queue(is_first_slot_beside_long_task=False))
    return run_queue(is_first_slot_beside_long_task=True)


run_reproduction(check_priority)
