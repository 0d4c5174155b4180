"""With `refuses_oversized_tasks = false`, a task that fits none of the pilot's nodes adds no demand.

Steps: a cluster has a plain node and a node with a GPU. A pilot with `--nodes 1 --min-nodes 1 --max-nodes 2`
    has the plain node, and its only task needs a GPU. The control run has the default policy. There is no
    fault.
Promise: LOAN-10, LOAN-11, TASK-28 (the setting only admits tasks for large nodes that register later).
Expected: the pilot gets the free GPU node, and the task succeeds.
Got: both nodes idle, and the task stays queued until the pilot's walltime ends.
Cause: with that setting, `apply_renewal` in scheduler/owners/pilots.py sends no `node_sizes`. So
    `_count_per_node` in pilot/dispatch/workload.py returns 0, and `get_node_demand` omits the task.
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
)

TIMEOUT_S = 60


def run_task(settings):
    with start_cluster(2, settings=settings) as cluster:
        client = cluster.client
        cluster.add_gpus(["node0002"])
        cluster.start_pilot("tomo", 1, min_nodes=1, max_nodes=2)
        require_setup(client.get_node("node0002").state == "free", "the pilot has started on the GPU node")
        client.submit_tasks("tomo", [TaskSpec(command=("true",), gpus=1)])
        is_finished = poll_until(lambda: cluster.count_tasks("tomo", "succeeded") == 1, TIMEOUT_S)
        return Result(
            is_finished,
            f"up to {TIMEOUT_S} s after its submission, the GPU node is {client.get_node('node0002').state}, "
            f"and the task: {client.get_task('tomo', 1).explanation}",
        )


def check_growth():
    require_control(run_task([]))
    return run_task(["policy.refuses_oversized_tasks=false"])


run_reproduction(check_growth)
