"""A pilot takes a node for each task that fits no node, which kills another pilot's tasks for nothing.

Steps: with `refuses_oversized_tasks = false`, pilot `busy` has grown to 7 of 8 nodes with long tasks. Pilot
    `tomo` has one node, and 20 queued tasks that fit no node. It gets two long 1-slot tasks, so it needs one
    more node. The control run has no oversized tasks.
Promise: LOAN-10, LOAN-11 (a pilot grows for its backlog).
Expected: one node moves to `tomo`, and one task of `busy` is killed, as in the control run.
Got: three nodes are reclaimed and three tasks killed. Two of the nodes run nothing for `tomo`.
Cause: `get_node_demand` in pilot/dispatch/workload.py counts one node for each oversized task, while
    `required_sizes` names only the smallest waiting task, so the scheduler reclaims nodes of any size.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import (
    NO_HEADROOM,
    Result,
    create_array,
    require_control,
    run_reproduction,
    start_cluster,
    wait_until,
)

NODE_COUNT = 8
LONG_COMMAND = ("sleep", "900")
SETTINGS = (
    NO_HEADROOM,
    "policy.refuses_oversized_tasks=false",
    "policy.reclaim_grace_s=2",
    "policy.idle_release_s=3",
)


def run_tasks(oversized_count):
    with start_cluster(NODE_COUNT, settings=SETTINGS) as cluster:
        client = cluster.client
        cluster.start_pilot("tomo", 1, min_nodes=1, max_nodes=NODE_COUNT)
        cluster.start_pilot("busy", 1, max_nodes=NODE_COUNT)
        cluster.start_tasks("busy", create_array(NODE_COUNT - 1, *LONG_COMMAND), NODE_COUNT - 1)
        if oversized_count:
            client.submit_tasks("tomo", create_array(oversized_count, "true", slots=64))
        client.submit_tasks("tomo", create_array(2, *LONG_COMMAND))
        wait_until(lambda: cluster.count_tasks("tomo", "running") == 2, "both tasks of tomo ran")
        time.sleep(8)
        killed_count = cluster.count_killed_attempts("busy")
        return Result(killed_count <= 1, f"tomo needed 1 node, and {killed_count} tasks of busy were killed")


def check_growth():
    require_control(run_tasks(0))
    return run_tasks(20)


run_reproduction(check_growth)
