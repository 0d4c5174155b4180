"""A pilot never again starts a task on idle nodes whose release the scheduler has withheld for a reservation.

Steps: a pilot with `min_nodes=3` has 3 plain nodes and 3 GPU nodes, and the GPU nodes are reserved. Its queue
    has only GPU tasks for a while, so it releases the plain nodes as idle. The user then submits 20 tasks
    without a GPU. The control run has no reservation.
Promise: LOAN-11 (a pilot uses as many nodes as its backlog fills), TASK-28 (`pilot show` says why the queue
    waits), URG-19 (pilots use the nodes meanwhile).
Expected: the pilot runs tasks on all of its nodes.
Got: the pilot owns 6 nodes, and 3 of them stay empty beside the queue while the reservation lasts.
Cause: scheduler/owners/pilots.py:294 ignores the release, and does not tell the pilot. That has removed the
    nodes from its grants until their epoch ends (allocation/negotiator.py:147-155,313).
"""

import getpass
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import (
    NO_HEADROOM,
    Result,
    create_array,
    poll_until,
    require_control,
    run_reproduction,
    start_cluster,
)

RELEASE_DELAY_S = 10  # Above the time after which a pilot releases a node that fits no waiting task.
TIMEOUT_S = 25


def run_queue(*, has_reservation):
    with start_cluster(6, settings=[NO_HEADROOM]) as cluster:
        client = cluster.client
        gpu_nodes = [node.name for node in client.list_nodes()[-3:]]
        cluster.add_gpus(gpu_nodes)
        cluster.start_pilot("tomo", 6, min_nodes=3)
        if has_reservation:
            period = {"start_time": time.time(), "duration_s": 3600}
            client.create_reservation("gpu", user=getpass.getuser(), nodes=3, gpus=1, **period)
        cluster.start_tasks("tomo", create_array(6, "sleep", "900", gpus=1), 3)
        time.sleep(RELEASE_DELAY_S)
        client.submit_tasks("tomo", create_array(20, "sleep", "900"))
        is_full = poll_until(lambda: cluster.count_tasks("tomo", "running") == 6, TIMEOUT_S)
        summary = client.get_task_summary("tomo")
        return Result(
            is_full,
            f"after {TIMEOUT_S} s the pilot has {client.get_pilot('tomo').node_count} nodes and "
            f"{summary.counts}: {summary.wait_reason}",
        )


def check_queue():
    require_control(run_queue(has_reservation=False))
    return run_queue(has_reservation=True)


run_reproduction(check_queue)
