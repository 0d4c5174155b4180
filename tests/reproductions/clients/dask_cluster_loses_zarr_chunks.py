"""`to_zarr` on `NodeleaseCluster` returns, and an array in an existing directory of /dev/shm reads as zeros.

Steps: an array of ones is written to /dev/shm/X/volume.zarr on a local cluster. No fault is needed. The
    control writes it there on an `Executor`.
Promise: LIM-13, NODE-2, and docs/containment.md: a command fails if a private entry hides one of its user's.
Expected: the array has its ones, or the call raises.
Got (28bc089): the call returns, and the sum is 0. The client has written the metadata, and the chunks are in
    the node's private /dev/shm.
Cause: the paths of Dask's tasks are no part of the worker's command (integrations/dask.py:68), and the check
    for a hidden entry runs only at a command's exit, which for a worker is after its results were reported.
Needs: the extra `dask`, and zarr.
"""

import sys
import tempfile
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
import dask.array
import distributed
import zarr
from support import (
    Result,
    require_setup,
    run_reproduction,
    start_cluster,
)

from nodelease import Executor
from nodelease.integrations.dask import NodeleaseCluster

ELEMENT_COUNT = 100


def get_stored_sum(scheduler):
    """Return None if the write raises."""
    with tempfile.TemporaryDirectory(prefix="nodelease-scan-", dir="/dev/shm") as directory:
        try:
            with dask.config.set(scheduler=scheduler):
                dask.array.ones(ELEMENT_COUNT, chunks=25).to_zarr(f"{directory}/volume.zarr")
        except Exception:
            return None
        return int(zarr.open_array(f"{directory}/volume.zarr", mode="r")[:].sum())


def check_array():
    with start_cluster(1) as cluster:
        cluster.start_pilot("tomo", 1)
        with Executor("tomo") as executor:
            require_setup(get_stored_sum(executor) == ELEMENT_COUNT, "the control has another sum")
        with NodeleaseCluster("tomo", host="127.0.0.1") as workers, distributed.Client(workers) as client:
            client.wait_for_workers(1, 60)
            total = get_stored_sum(client)
        return Result(total in (None, ELEMENT_COUNT), f"the array has {total=}, expected {ELEMENT_COUNT}")


run_reproduction(check_array)
