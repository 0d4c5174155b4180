"""After a reclaim, `to_hdf(path, "/part*", mode="w")` on `NodeleaseCluster` succeeds without some partitions.

Steps: 8 partitions are written to one file, and the last is slow to compute. When the others are written, an
    urgent request with `--grace 0` takes the node that holds the result of the first write. No write is
    running. The control has no request.
Promise: LIM-13, and docs/integrations.md: Dask recomputes lost results, and a task that appends "raises here
    too if it is repeated".
Expected: the file has all partitions, or the call raises.
Got (b94503e): the call returns, and the partitions that the other worker wrote are missing.
Cause: integrations/dask_appends.py:41-47 permits the repeat of the task that truncates the file, and assumes
    that its dependents run again. Dask repeats none whose result is still in memory.
Needs: the extra `dask`, dask[dataframe] and tables.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
import dask.dataframe
import distributed
import pandas
from support import Result, require_setup, run_reproduction, start_cluster, wait_until

from nodelease.integrations.dask import NodeleaseCluster

PARTITION_COUNT = 8


def create_partition(index):
    time.sleep(0.2)
    while index == PARTITION_COUNT - 1 and not Path("finish").exists():
        time.sleep(0.1)
    return pandas.DataFrame({"value": [index] * 100_000})


def find_first_result_node(dask_scheduler):
    """Return the node once the fast partitions are written and Dask has dropped the result's replicas."""
    writes = {
        key[1]: task.who_has
        for key, task in dask_scheduler.tasks.items()
        if "to-hdf" in key[0] and task.state == "memory"
    }
    if len(writes) == PARTITION_COUNT - 1 and len(writes[0]) == 1:
        return next(iter(writes[0])).name.rpartition("-")[0]
    return None


def write_partitions(cluster, client, path, *, is_reclaimed):
    """Return the number of partitions in the file, or None if the call raises."""
    Path("finish").unlink(missing_ok=True)
    table = dask.dataframe.from_map(create_partition, range(PARTITION_COUNT), meta={"value": "int64"})
    future = ThreadPoolExecutor().submit(table.to_hdf, path, "/part*", mode="w")
    node = wait_until(lambda: client.run_on_scheduler(find_first_result_node), "the partitions were written")
    if is_reclaimed:
        cluster.client.request_urgent(
            ["true"], nodes=1, deadline_s=10, walltime_s=5, grace_s=0, labels={"name": node}
        )
    Path("finish").touch()
    if future.exception(60):
        return None
    with pandas.HDFStore(path, "r") as store:
        return len(store.keys())


def check_partitions():
    with start_cluster(2, slots=2) as cluster:
        for name in ("node0001", "node0002"):
            cluster.replace_agent(name, "--slots", 2, "--label", f"name={name}")
        cluster.start_pilot("tomo", 2)
        with NodeleaseCluster("tomo", host="127.0.0.1") as workers, distributed.Client(workers) as client:
            client.wait_for_workers(2, 60)
            count = write_partitions(cluster, client, "control.h5", is_reclaimed=False)
            require_setup(count == PARTITION_COUNT, f"the control run has {count} partitions")
            count = write_partitions(cluster, client, "table.h5", is_reclaimed=True)
        return Result(
            count in (None, PARTITION_COUNT), f"the file has {count} of {PARTITION_COUNT} partitions"
        )


run_reproduction(check_partitions)
