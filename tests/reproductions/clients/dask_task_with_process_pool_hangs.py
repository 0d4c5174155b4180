"""A Dask task that uses `multiprocessing` hangs on `NodeleaseCluster`. No fault is needed.

Steps: on a pilot with the default signal, 200 tasks each run `with multiprocessing.Pool(2) as pool:
    pool.map`, and one task calls `terminate` and `join` on a `Process`. The control is a pilot with the
    signal USR1.
Promise: INT-8, LIM-13.
Expected: every task finishes.
Got (0.4.0): `terminate` never ends the process. In most runs a few pools also hang at the end of their `with`
    block, and each holds a thread of its worker.
Cause: integrations/dask_worker.py:60 installs a handler for SIGTERM that only sets a flag. A forked child
    inherits it, and so ignores the SIGTERM of `Process.terminate` and `Pool.__exit__`.
Needs: the extra `dask`.
"""

import multiprocessing
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
import distributed
from support import Result, poll_until, require_control, run_reproduction, start_cluster

from nodelease.integrations.dask import NodeleaseCluster

POOL_TASK_COUNT = 200


def sum_in_pool(count):
    with multiprocessing.get_context("fork").Pool(2) as pool:
        return sum(pool.map(abs, range(count)))


def terminate_process():
    process = multiprocessing.get_context("fork").Process(target=time.sleep, args=(900,))
    process.start()
    process.join(0.5)
    process.terminate()
    process.join()


def check_tasks(signal_number):
    with start_cluster(2, slots=2) as cluster:
        cluster.start_pilot("tomo", 2, signal_number=int(signal_number))
        with (
            NodeleaseCluster("tomo", host="127.0.0.1") as dask_cluster,
            distributed.Client(dask_cluster) as client,
        ):
            client.wait_for_workers(2, timeout=60)
            process_future = client.submit(terminate_process)
            futures = client.map(sum_in_pool, range(POOL_TASK_COUNT))
            is_finished = poll_until(
                lambda: all(f.status == "finished" for f in [process_future, *futures]), 45
            )
            finished_count = sum(future.status == "finished" for future in futures)
            return Result(
                is_finished,
                f"the task with terminate is {process_future.status}, and "
                f"{finished_count} of {POOL_TASK_COUNT} "
                "tasks with a pool have finished",
            )


def check_multiprocessing():
    require_control(check_tasks(signal.SIGUSR1))
    return check_tasks(signal.SIGTERM)


if __name__ == "__main__":
    run_reproduction(check_multiprocessing)
