"""A Dask shuffle on an `Executor` gives a wrong result, because each worker has its own hash seed.

Steps: Dask is imported first. A dataframe has a column of unordered pairs of names, as `frozenset`s.
    `drop_duplicates`, `groupby` and `merge` run on an `Executor` with 4 slots. No fault is needed. The
    controls are the same graphs on Dask's own process pool, and on an `Executor` with PYTHONHASHSEED set.
Promise: INT-7 (the right result, shuffles included), LIM-13.
Expected: the row counts of pandas.
Got (0.4.0): duplicates remain, groups are split, and the merge loses rows. Nothing raises.
Cause: functions/executor.py:78 sets no PYTHONHASHSEED, so equal keys go to different partitions on different
    workers. Dask's process pool (dask/multiprocessing.py), its nanny and integrations/dask.py:20 all set it.
Needs: dask[dataframe].
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
import dask.dataframe
import pandas
from support import Result, require_control, run_reproduction, start_cluster

from nodelease import Executor

PAIR_COUNT, ROW_COUNT = 40, 800


def add_pair(frame):
    pairs = [frozenset((f"detector{number}", f"sample{number}")) for number in frame.number]
    return frame.assign(pair=pandas.Series(pairs, frame.index, object))[["pair", "weight"]]


def create_frame(row_count):
    frame = pandas.DataFrame({"number": [index % PAIR_COUNT for index in range(row_count)], "weight": 1})
    return dask.dataframe.from_pandas(frame, npartitions=8).map_partitions(add_pair, meta=add_pair(frame[:0]))


def check_row_counts(scheduler):
    events, pairs = create_frame(ROW_COUNT), create_frame(PAIR_COUNT)
    graphs = {
        "drop_duplicates": events.drop_duplicates(),
        "groupby": events.groupby("pair").weight.sum(split_out=4),
        "merge": events.merge(pairs, on="pair", broadcast=False),
    }
    expected_counts = {"drop_duplicates": PAIR_COUNT, "groupby": PAIR_COUNT, "merge": ROW_COUNT}
    row_counts = {name: len(graph.compute(scheduler=scheduler)) for name, graph in graphs.items()}
    return Result(row_counts == expected_counts, f"{row_counts=}, {expected_counts=}")


def check_shuffles():
    os.environ.pop("PYTHONHASHSEED", None)
    dask.config.set({"dataframe.convert-string": False})  # Dask's setting for columns of Python objects.
    with start_cluster(4) as cluster:
        cluster.start_pilot("tomo", 4)
        with Executor("tomo", environment={"PYTHONHASHSEED": "6640"}) as executor:
            require_control(check_row_counts(executor))
        with Executor("tomo") as executor:
            result = check_row_counts(executor)
    with dask.config.set({"num_workers": 2, "dataframe.shuffle.method": "tasks"}):
        require_control(check_row_counts("processes"))
    return result


if __name__ == "__main__":
    run_reproduction(check_shuffles)
