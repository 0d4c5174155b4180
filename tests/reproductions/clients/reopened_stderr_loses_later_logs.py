"""A logger with `filename="/dev/stderr"` logs only in a worker's first call.

Steps: a function calls `logging.basicConfig(filename="/dev/stderr")` and logs a line, twice on one worker. No
    fault is needed. The control has no `filename`. A `print` to such a file fails the call instead.
Promise: INT-4 (printed text is in `task logs ID --stderr`), and modules' globals persist.
Expected: each task's log has its line.
Got (28bc089): the second call succeeds, and its log has a `BrokenPipeError` in place of the line.
Cause: functions/worker.py:49 replaces only the descriptors 1 and 2. A file that was opened from them still
    refers to the first attempt's pipe.
"""

import logging
import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_control, run_reproduction, start_cluster

from nodelease import Executor


def log_line(filename):
    logging.basicConfig(filename=filename, format="%(message)s")
    logging.warning("rows=%d", 7)
    return int(os.environ["NODELEASE_TASK_ID"])


def check_logs(cluster, filename):
    with Executor("tomo") as executor:
        task_ids = [executor.submit(log_line, filename).result(30) for _ in range(2)]
    logs = [cluster.client.read_task_logs("tomo", task_id, stream="stderr") for task_id in task_ids]
    line_counts = [log.count(b"rows=7") for log in logs]
    return Result(line_counts == [1, 1], f"the logs have {line_counts=}, expected 1 each")


def check_logger():
    with start_cluster(1) as cluster:
        cluster.start_pilot("tomo", 1)
        require_control(check_logs(cluster, None))
        return check_logs(cluster, "/dev/stderr")


run_reproduction(check_logger)
