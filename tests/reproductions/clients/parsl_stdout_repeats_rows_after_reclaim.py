"""After a reclaim, a Parsl `bash_app` succeeds with the killed attempt's rows in its `stdout` file.

Steps: on `NodeleaseExecutor`, without retries, an app prints 1 to 6 to `stdout="rows.txt"`, as in Parsl's
    tutorial. Its command has no side effect that a repeat would change. An urgent request takes the node
    after the third row. The control has no request.
Promise: INT-1, INT-5, TASK-3 (the result comes from one attempt), LIM-13.
Expected: the file has each row once, or the app raises, as a Dask task that appends does.
Got (747385b): the app succeeds in Parsl's first try, and the file has 1 2 3 1 2 3 4 5 6.
Cause: Parsl opens `stdout` for appending by default. integrations/parsl.py:33-39 runs the app again without
    truncating the file to its length before the first attempt.
Needs: the extra `parsl`.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
import parsl
from support import Result, read_words, require_setup, run_reproduction, start_cluster, wait_until

from nodelease.integrations.parsl import NodeleaseExecutor

EXPECTED_ROWS = list("123456")


@parsl.bash_app
def print_rows(stdout=None):
    return "seq 1 3; sleep 5; seq 4 6"


def check_rows():
    with start_cluster(1) as cluster:
        cluster.start_pilot("tomo", 1)
        with parsl.load(parsl.Config(executors=[NodeleaseExecutor("tomo")])):
            print_rows(stdout="control.txt").result(60)
            require_setup(read_words("control.txt") == EXPECTED_ROWS, "the control run has wrong rows")
            future = print_rows(stdout="rows.txt")
            wait_until(lambda: read_words("rows.txt"), "the app printed")
            cluster.client.request_urgent(["true"], nodes=1, deadline_s=10, walltime_s=5, grace_s=0)
            error, rows = future.exception(60), read_words("rows.txt")
        require_setup(cluster.count_killed_attempts("tomo") == 1, "the app was not reclaimed")
        return Result(error is not None or rows == EXPECTED_ROWS, f"the app has {error=} and {rows=}")


run_reproduction(check_rows)
