"""A call of an `Executor` succeeds, but the file that its non-daemon thread is writing is truncated.

Steps: a function passes 20 rows to a `ThreadPoolExecutor` that appends them to a file, and returns without
    waiting, as an asynchronous checkpoint writer does. Python joins such threads before it exits. No fault is
    needed. The controls run the same function on `ProcessPoolExecutor`, and as a task's `python -c`.
Promise: LIM-13 (default settings give no data loss), INT-1. By TASK-2 nothing runs after the result, so the
    attempt must either wait for the thread or fail.
Expected: 20 rows after `shutdown`, or an exception from the future.
Got (0.4.0): the future has its value, the task has `succeeded`, and the file has 0 or 1 rows.
Cause: functions/worker.py:48-54 calls `os._exit` with the call's exit code when it finds a non-daemon thread.
"""

import importlib
import sys
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import get_outcome
from support import Result, read_words, require_control, run_cli, run_reproduction, start_cluster

from nodelease import Executor

ROW_COUNT = 20
MODULE_TEXT = """import concurrent.futures, time
WRITER = concurrent.futures.ThreadPoolExecutor(1)
def append_row(path, row):
    with open(path, "a") as file:
        print(row, file=file)
    time.sleep(0.05)
def save_rows(path, row_count):
    for row in range(row_count):
        WRITER.submit(append_row, path, row)
    return path
"""


def check_file(path, outcome):
    row_count = len(read_words(path))
    is_correct = row_count == ROW_COUNT or isinstance(outcome, Exception)
    return Result(is_correct, f"{outcome=}, and the file has {row_count=} of {ROW_COUNT}")


def check_executor(executor, path):
    with executor:
        future = executor.submit(importlib.import_module("row_writer").save_rows, path, ROW_COUNT)
    return check_file(path, get_outcome(future, 0))


def check_writer():
    with start_cluster(1) as cluster:
        cluster.start_pilot("tomo", 1)
        Path("row_writer.py").write_text(MODULE_TEXT)
        sys.path.append(str(Path.cwd()))
        command = (sys.executable, "-c", f"import row_writer; row_writer.save_rows('task.txt', {ROW_COUNT})")
        run_cli("task", "submit", "--pilot", "tomo", "--wait", "--", *command, check=True)
        require_control(check_file("task.txt", "succeeded"))
        require_control(check_executor(ProcessPoolExecutor(1), "pool.txt"))
        return check_executor(Executor("tomo"), "executor.txt")


run_reproduction(check_writer)
