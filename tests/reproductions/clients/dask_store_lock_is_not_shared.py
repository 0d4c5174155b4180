"""`dask.array.store` on an `Executor` loses data, because its default lock excludes nothing between workers.

Steps: Dask is imported first. An array of 64 chunks is stored in a Zarr array with larger chunks, by
    `volume.store(target, scheduler=executor)` with the default `lock=True`. No fault is needed, and no
    attempt is repeated. The controls are the same call on Dask's threads and on its own process pool.
Promise: INT-7 (a Dask graph on an `Executor` gives the right result), LIM-13.
Expected: the target equals the array, or the graph is refused as one that shuffles on disk is.
Got (0.4.0): `store` returns normally, and a large part of the target still has the fill value.
Cause: for a scheduler that it does not know, `dask.utils.get_scheduler_lock` returns a `SerializableLock`,
    which is a separate `threading.Lock` in each process. functions/dask_shuffles.py:27 guards only against
    the other assumption of one machine, the shuffle on disk.
Needs: dask[array] and zarr.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
import dask.array
import numpy
import zarr
from support import Result, require_control, run_reproduction, start_cluster

from nodelease import Executor, InvalidInputError

SHAPE = (64, 256, 256)


def check_stored_array(name, scheduler):
    volume = dask.array.random.default_rng(1).random(SHAPE, chunks=(1, *SHAPE[1:])) + 1
    path = str(Path(f"{name}.zarr").resolve())
    target = zarr.open(path, mode="w", shape=SHAPE, chunks=(8, *SHAPE[1:]), dtype=volume.dtype)
    try:
        volume.store(target, scheduler=scheduler)
    except InvalidInputError as error:
        return Result(True, f"the graph is refused: {error}")
    lost_count = int(numpy.any(target[:] != volume.compute(scheduler="sync"), axis=(1, 2)).sum())
    return Result(lost_count == 0, f"store returned, and {lost_count} of {SHAPE[0]} slices are missing")


def check_store():
    with dask.config.set(num_workers=3):
        for scheduler in ("threads", "processes"):
            require_control(check_stored_array(scheduler, scheduler))
    with start_cluster(4) as cluster:
        cluster.start_pilot("tomo", 4)
        with Executor("tomo") as executor:
            return check_stored_array("executor", executor)


if __name__ == "__main__":
    run_reproduction(check_store)
