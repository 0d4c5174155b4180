"""After a reclaim, `to_csv(single_file=True)` on `NodeleaseCluster` succeeds with repeated rows.

Steps: 3 partitions are written to one file, on a pilot with the default notice. An urgent request takes the
    node that is appending the last partition. The control has no request.
Promise: LIM-13. docs/integrations.md says under "Dask" that a task that appends "raises if it is
    interrupted", but W-25 limits the guarantees of `NodeleaseCluster`.
Expected: each row once, or an exception as on an `Executor`.
Got (747385b): the call returns, and the file has rows of the last partition twice.
Cause: integrations/dask_worker.py:43 reschedules a task that has appended. Only the `Executor` has the guard
    of functions/dask_writes.py.
Needs: the extra `dask`, and dask[dataframe].
"""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
import dask.dataframe
import distributed
import pandas
from support import Result, read_words, require_setup, run_reproduction, start_cluster, wait_until

from nodelease.integrations.dask import NodeleaseCluster

ROW_COUNT = 30_000


class SlowValue:
    """Makes the last partition take as long to write as a large one."""

    def __str__(self):
        Path("writing").write_text(os.environ.get("NODELEASE_NODE", ""))
        time.sleep(3)
        return "last"


def write_rows(cluster, client, path, *, is_reclaimed):
    """Return the number of rows in the file, or None if the call raises."""
    Path("writing").unlink(missing_ok=True)
    table = pandas.DataFrame({"value": [*range(ROW_COUNT - 1), SlowValue()]})
    with dask.config.set({"dataframe.convert-string": False}):
        writes = dask.dataframe.from_pandas(table, npartitions=3).to_csv(
            path, single_file=True, index=False, header=False, chunksize=1000, compute=False
        )
    (future,) = client.compute(writes)
    if is_reclaimed:
        (node,) = wait_until(lambda: read_words("writing"), "the last partition was being written")
        cluster.client.request_urgent(
            ["true"], nodes=1, deadline_s=10, walltime_s=5, grace_s=2, labels={"name": node}
        )
    return None if future.exception(60) else len(read_words(path))


def check_rows():
    with start_cluster(2) as cluster:
        for name in ("node0001", "node0002"):
            cluster.replace_agent(name, "--slots", 1, "--label", f"name={name}")
        cluster.start_pilot("tomo", 2)
        with NodeleaseCluster("tomo", host="127.0.0.1") as workers, distributed.Client(workers) as client:
            client.wait_for_workers(2, 60)
            row_count = write_rows(cluster, client, "control.csv", is_reclaimed=False)
            require_setup(row_count == ROW_COUNT, f"the control run has {row_count=}")
            row_count = write_rows(cluster, client, "rows.csv", is_reclaimed=True)
        return Result(row_count in (None, ROW_COUNT), f"the file has {row_count=}, expected {ROW_COUNT}")


run_reproduction(check_rows)
