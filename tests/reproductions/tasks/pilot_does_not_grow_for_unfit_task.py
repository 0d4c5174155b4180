"""A pilot does not grow for a task that fits none of its nodes, so a driver task and its subtask deadlock.

Steps: a cluster has a plain node and a node with 2 GPUs, each with 4 slots. A pilot with `--nodes 1
    --max-nodes 2` has the plain node. A driver task there submits a subtask with `--gpus 1 --wait`. In the
    control run the subtask has `--gpus 2`. There is no fault.
Promise: LOAN-10, LOAN-11 (a pilot grows to `max_nodes` for its backlog). The brief: a task completes.
Expected: the pilot gets the free GPU node, and both tasks succeed.
Got: the GPU node stays free, and the subtask stays queued until the pilot's walltime ends.
Cause: `get_node_demand` in pilot/dispatch/workload.py adds fractions of nodes over all shapes, here 1/4 and
    1/2, as if the subtask could use the driver's node. Only an empty node counts as unfit.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import (
    CLI,
    Result,
    poll_until,
    require_control,
    require_setup,
    run_reproduction,
    start_cluster,
    wait_until,
)

SLOTS = 4
TIMEOUT_S = 60


def run_driver(gpu_count):
    with start_cluster(2, slots=SLOTS) as cluster:
        client = cluster.client
        cluster.replace_agent("node0002", "--slots", SLOTS, "--gpus", 2)
        cluster.start_pilot("tomo", 1, max_nodes=2)
        require_setup(client.get_node("node0002").state == "free", "the pilot has started on the GPU node")
        options = ("--pilot", "tomo", "--gpus", str(gpu_count), "--wait")
        client.submit_tasks("tomo", [[*CLI, "task", "submit", *options, "--", "true"]])
        wait_until(lambda: len(client.list_tasks("tomo")) == 2, "the driver submitted its subtask")
        is_finished = poll_until(lambda: cluster.count_tasks("tomo", "succeeded") == 2, TIMEOUT_S)
        return Result(
            is_finished,
            f"up to {TIMEOUT_S} s after its submission, the GPU node is {client.get_node('node0002').state}, "
            f"and the subtask: {client.get_task('tomo', 2).explanation}",
        )


def check_growth():
    require_control(run_driver(2))
    return run_driver(1)


run_reproduction(check_growth)
