"""Dask's `to_hdf` with one key for each partition returns on an `Executor`, and leaves a corrupt file.

Steps: Dask is imported first. `to_hdf(FILE, "/part-*")` runs on an `Executor` with 3 slots, under
    HDF5_USE_FILE_LOCKING=FALSE, which sites set for Lustre and NFS. The control uses Dask's threads.
Promise: INT-7 and LIM-13.
Expected: the file has every row, or the graph raises.
Got: `to_hdf` returns normally, and the file cannot be read or lacks rows.
Cause: the partitions are written at once under a `SerializableLock`, which excludes no other worker.
    `_refuse_process_local_lock` in functions/dask_writes.py refuses that lock only in `load_store_chunk`.
Needs: dask[dataframe] and tables.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
import dask.dataframe
import pandas
from support import Result, require_control, require_setup, run_reproduction, start_cluster

from nodelease import Executor, InvalidInputError

ROW_COUNT, PARTITION_COUNT = 3_000_000, 3


def check_file(path, scheduler):
    """Return None if `to_hdf` raises."""
    frame = dask.dataframe.from_pandas(pandas.DataFrame({"event": range(ROW_COUNT)}), PARTITION_COUNT)
    try:
        frame.to_hdf(path, "/part-*", scheduler=scheduler)
    except InvalidInputError as error:
        return Result(True, f"the graph was refused: {error}")
    except Exception:
        return None
    try:
        with pandas.HDFStore(path, "r") as store:
            row_count = sum(len(store[key]) for key in store)
    except Exception as error:
        return Result(False, f"to_hdf returned, and reading its file raises {type(error).__name__}")
    return Result(row_count == ROW_COUNT, f"to_hdf returned, and the file has {row_count=} for {ROW_COUNT=}")


def check_files():
    os.environ["HDF5_USE_FILE_LOCKING"] = "FALSE"
    require_setup(control := check_file("control.h5", "threads"), "the control raised; install tables")
    require_control(control)
    with start_cluster(3) as cluster:
        cluster.start_pilot("tomo", 3)
        with Executor("tomo") as executor:
            results = [check_file(f"events{index}.h5", executor) for index in range(5)]
    return min(filter(None, results), default=Result(True, "each graph raised"))


run_reproduction(check_files)
