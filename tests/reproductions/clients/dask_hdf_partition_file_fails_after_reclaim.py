"""A reclaim fails Dask's `to_hdf("part-*.h5", mode="w")`, which writes one file for each partition.

Steps: A dataframe of 2 partitions is written on an `Executor`. An urgent request takes the node while the
    first file is written. The control has no request.
Promise: INT-7. docs/integrations.md: an append "raises if it is interrupted, so write one file for each
    partition".
Expected: the second attempt rewrites its file, as in 0.4.0.
Got: the graph raises, and the message advises one file for each partition.
Cause: `_TaskPickler` in functions/dask_writes.py takes every `_pd_to_hdf` for an append, whatever its mode.
Needs: dask[dataframe], tables.
"""

import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
import dask.dataframe
import numpy
import pandas
from support import Result, require_control, require_setup, run_reproduction, start_cluster, wait_until

from nodelease import Executor

ROW_COUNT = 2_000_000


def check_rows(cluster, name, reclaims_node):
    frame = dask.dataframe.from_pandas(pandas.DataFrame({"a": numpy.random.rand(ROW_COUNT)}), npartitions=2)
    pattern = str(Path(f"{name}-*.h5").absolute())
    with Executor("tomo") as executor, ThreadPoolExecutor() as pool:
        options = {"key": "/data", "mode": "w", "complib": "bzip2", "complevel": 9, "scheduler": executor}
        future = pool.submit(frame.to_hdf, pattern, **options)
        if reclaims_node:
            wait_until(lambda: future.done() or list(Path().glob(f"{name}-*")), "the first file existed")
            cluster.client.request_urgent(["true"], nodes=1, deadline_s=10, walltime_s=5, grace_s=0)
        if error := future.exception():
            return Result(False, f"the graph raised {error!r}")
    require_setup(cluster.count_killed_attempts("tomo") == reclaims_node, "the request killed no attempt")
    row_count = len(dask.dataframe.read_hdf(pattern, "/data").compute(scheduler="sync"))
    return Result(row_count == ROW_COUNT, f"the files have {row_count=} for {ROW_COUNT=}")


def check_files():
    with start_cluster(1) as cluster:
        cluster.start_pilot("tomo", 1)
        require_control(check_rows(cluster, "control", reclaims_node=False))
        return check_rows(cluster, "part", reclaims_node=True)


run_reproduction(check_files)
