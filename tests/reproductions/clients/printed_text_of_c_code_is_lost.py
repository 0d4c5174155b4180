"""What a call prints through C's `stdout` is lost, or appears in the log of another task.

Steps: 30 calls of an `Executor` each print one line of 200 bytes with `printf`, as a compiled library does.
    No fault is needed. The control prints the lines with Python's `print`.
Promise: INT-4 (printed text is in `task logs ID --stderr`), TASK-24.
Expected: the log of each task is its own line.
Got (0.4.0): 29 logs are empty, and one has the lines of the first 20 calls. The other lines are in no log,
    also after the pilot's end, and no loss is reported.
Cause: functions/worker.py:62 flushes only Python's streams before it redirects the descriptors. It does not
    call `fflush(NULL)`, and the worker ends by SIGKILL or `os._exit`.
"""

import ctypes
import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_control, run_reproduction, start_cluster

from nodelease import Executor

CALL_COUNT = 30


def print_line(line, uses_printf):
    if uses_printf:
        ctypes.CDLL(None).printf(b"%s", line.encode())
    else:
        print(line, end="")
    return int(os.environ["NODELEASE_TASK_ID"])


def check_logs(cluster, pilot, uses_printf):
    client, lines = cluster.client, [f"fit {index}".ljust(199, ".") + "\n" for index in range(CALL_COUNT)]
    cluster.start_pilot(pilot, 1)
    with Executor(pilot) as executor:
        task_ids = list(executor.map(print_line, lines, [uses_printf] * CALL_COUNT))
    client.stop_pilot(pilot)
    client.wait_for_pilot_end(pilot, timeout_s=30)
    logs = [client.read_task_logs(pilot, task_id, stream="stderr").decode() for task_id in task_ids]
    foreign_count = sum(log not in ("", line) for log, line in zip(logs, lines, strict=False))
    lost_count = sum(line not in "".join(logs) for line in lines)
    return Result(
        logs == lines,
        f"of {CALL_COUNT} logs, {logs.count('')} are empty and {foreign_count} have the text of other calls; "
        f"{lost_count} lines are in no log",
    )


def check_printed_text():
    os.environ.pop("PYTHONUNBUFFERED", None)  # It also turns off the buffer of C's stdout.
    with start_cluster(1) as cluster:
        require_control(check_logs(cluster, "control", uses_printf=False))
        return check_logs(cluster, "tomo", uses_printf=True)


run_reproduction(check_printed_text)
