"""`NodeleaseCluster.scale(1)` and `adapt(maximum=1)` leave a worker on every node.

Steps: on a pilot of 3 nodes, the program creates the cluster. While the workers start, it calls `scale(1)` or
    `adapt(minimum=1, maximum=1)`. No fault is needed. The control calls `scale(1)` after all
    workers have connected.
Promise: INT-8 (`scale` and `adapt` "work as usual"). `help(NodeleaseCluster.scale)`: surplus workers are
    retired.
Expected: 1 worker within 40 s.
Got (0.4.0): 3 workers in both cases.
Cause: the constructor starts a worker on each node. integrations/dask.py:103 counts the surplus once, among
    the workers that have connected by then, and line 116 never retires one.
Needs: the extra `dask`.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
import distributed
from support import Result, poll_until, require_setup, run_reproduction, start_cluster

from nodelease.integrations.dask import NodeleaseCluster


def count_workers(resize, connected_count=0):
    with (
        NodeleaseCluster("tomo", host="127.0.0.1") as dask_cluster,
        distributed.Client(dask_cluster) as client,
    ):
        dask_cluster.scale(3)
        dask_cluster.allocation.wait_for_workers(3, timeout_s=60)
        if connected_count:
            client.wait_for_workers(connected_count, timeout=60)
        resize(dask_cluster)
        client.wait_for_workers(1, timeout=60)
        time.sleep(10)
        poll_until(lambda: len(client.nthreads()) == 1, 30)
        return len(client.nthreads())


def check_worker_counts():
    with start_cluster(3) as cluster:
        cluster.start_pilot("tomo", 3)
        control_count = count_workers(lambda dask_cluster: dask_cluster.scale(1), connected_count=3)
        require_setup(control_count == 1, f"the control has {control_count=}")
        scale_count = count_workers(lambda dask_cluster: dask_cluster.scale(1))
        adapt_count = count_workers(lambda dask_cluster: dask_cluster.adapt(minimum=1, maximum=1))
        message = f"scale(1) left {scale_count} workers, and adapt(maximum=1) left {adapt_count}"
        return Result(scale_count == adapt_count == 1, message)


if __name__ == "__main__":
    run_reproduction(check_worker_counts)
