"""After a reclaim, Dask's `to_csv(single_file=True)` on an `Executor` succeeds with repeated rows.

Steps: Dask is imported first. A dataframe of 3 partitions is written to one CSV file. An urgent request takes
    the node while the second partition is written. The control has no request.
Promise: INT-7 (a Dask graph gives the right result despite repeated attempts). ASM-8 asks for side effects
    that tolerate a repeat, but this append is Dask's own, as that of its shuffle on disk is.
Expected: the file has each row once, or the graph raises.
Got (0.4.0): `to_csv` returns normally, and the file has the killed attempt's rows twice.
Cause: each later partition opens the file for appending, and functions/dask_shuffles.py:27 refuses only the
    shuffle.
Needs: dask[dataframe].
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

ROW_COUNT, ROW_BYTES = 3_000_000, 18


def check_rows(cluster, path, reclaims_node):
    numbers = numpy.arange(ROW_COUNT) + 1_000_000
    frame = dask.dataframe.from_pandas(
        pandas.DataFrame({"event": numbers, "energy": numbers + 0.5}), npartitions=3
    )

    def is_second_partition_started():
        return path.exists() and path.stat().st_size > 0.36 * ROW_COUNT * ROW_BYTES

    with Executor("tomo") as executor, ThreadPoolExecutor() as pool:
        options = {
            "single_file": True,
            "index": False,
            "header": False,
            "compute_kwargs": {"scheduler": executor},
        }
        future = pool.submit(frame.to_csv, str(path), **options)
        if reclaims_node:
            wait_until(
                lambda: future.done() or is_second_partition_started(), "the second partition started", 90
            )
            cluster.client.request_urgent(["true"], nodes=1, deadline_s=10, walltime_s=5, grace_s=0)
        if error := future.exception():
            return Result(True, f"the graph raised {error!r}")
    require_setup(cluster.count_killed_attempts("tomo") == reclaims_node, "the request killed no attempt")
    row_count = path.read_bytes().count(b"\n")
    return Result(row_count == ROW_COUNT, f"to_csv returned, and the file has {row_count=} for {ROW_COUNT=}")


def check_file():
    with start_cluster(1) as cluster:
        cluster.start_pilot("tomo", 1)
        require_control(check_rows(cluster, Path("control.csv"), reclaims_node=False))
        return check_rows(cluster, Path("events.csv"), reclaims_node=True)


run_reproduction(check_file)
