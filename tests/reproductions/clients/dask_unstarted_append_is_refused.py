"""The death of a pilot's process fails a Dask task that appends on an `Executor`, though it had not started.

Steps: a task that appends to a file is queued behind a call. The pilot's process is killed, and the call then
    ends. No task is interrupted. The control has no kill.
Promise: OWN-11, OWN-14. By docs/integrations.md, such a task "raises if it is interrupted".
Expected: the file has its row.
Got: the computation raises, and the file does not exist.
Cause: the next process of the pilot skips an attempt number for the tasks that were ready to start, and
    `_run_first_attempt` in functions/dask_writes.py takes a `NODELEASE_ATTEMPT` above 1 for a repeat.
Needs: the extra `dask`.
"""

import os
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
import dask
import fsspec
from support import Result, read_words, require_control, run_reproduction, start_cluster, wait_until

from nodelease import Executor


def append_row(open_file):
    with open_file as file:
        file.write("row\n")


def check_append(cluster, name, *, is_killed):
    with Executor("tomo") as executor, ThreadPoolExecutor() as threads:
        executor.submit(os.system, f"touch {name}.busy; while test -e {name}.busy; do sleep 0.1; done")
        wait_until(Path(f"{name}.busy").exists, "the first call ran")
        future = threads.submit(dask.delayed(append_row)(fsspec.open(name, "at")).compute, scheduler=executor)
        wait_until(lambda: cluster.count_tasks("tomo", "queued"), "the append was queued")
        if is_killed:
            time.sleep(1)
            os.kill(cluster.get_pid("tomo"), signal.SIGKILL)
            time.sleep(3)
        Path(f"{name}.busy").unlink()
        error, rows = future.exception(90), read_words(name)
    return Result(rows == ["row"], f"the computation has {error=}, and the file has {rows=}")


def check_failover():
    with start_cluster(1) as cluster:
        cluster.start_pilot("tomo", 1)
        require_control(check_append(cluster, "control", is_killed=False))
        return check_append(cluster, "rows", is_killed=True)


run_reproduction(check_failover)
