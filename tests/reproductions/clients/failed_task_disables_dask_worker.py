"""One failed shell task of a pilot makes each later Dask task of that node raise, even `abs(-1)`.

Steps: a `NodeleaseCluster` has one of a node's two slots. A shell task of the same pilot writes to an
    existing directory of /dev/shm that only its script names, and fails with exit code 74, as documented.
    After its end, Dask computes `abs` 5 times with retries. The control's shell task writes nothing.
Promise: INT-8. No Dask task ran during the conflict, and the worker has no file in that directory.
Expected: the 5 results, as at 0063adee.
Got (f5d865fd): each raises NodeleaseError, for as long as the worker lives.
Cause: integrations/dask_hidden_entries.py compares with the grant's conflict count at the worker's start.
Needs: the extra `dask`.
"""

import sys
import tempfile
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
import distributed
from support import Result, require_control, run_reproduction, start_cluster, wait_until

from nodelease import TaskSpec
from nodelease.integrations.dask import NodeleaseCluster


def compute_after_script(cluster, client, script, ended_count):
    Path("script.sh").write_text(script)
    cluster.client.submit_tasks("pilot", [TaskSpec(command=("sh", "script.sh"))])
    wait_until(
        lambda: sum(each.outcome == "exited" for each in cluster.list_attempts("pilot")) >= ended_count,
        "the shell task ended",
    )
    futures = [client.submit(abs, -index, pure=False, retries=3) for index in range(5)]
    errors = [error for future in futures if (error := future.exception(30))]
    return Result(not errors, f"{len(errors)} of 5 calls of abs raised: {errors[:1]}")


def check_worker():
    with start_cluster(1, slots=2) as cluster, tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        cluster.start_pilot("pilot", 1)
        with (
            NodeleaseCluster("pilot", host="127.0.0.1", slots=1, worker_count=1) as workers,
            distributed.Client(workers) as client,
        ):
            client.wait_for_workers(1, 60)
            require_control(compute_after_script(cluster, client, "true", 1))
            script = f"mkdir -p {directory}; echo row > {directory}/rows"
            return compute_after_script(cluster, client, script, 2)


run_reproduction(check_worker)
