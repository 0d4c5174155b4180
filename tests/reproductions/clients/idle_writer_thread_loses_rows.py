"""A call succeeds, although its non-daemon writer thread is killed with all rows in its file's buffer.

Steps: a function puts 10 rows in the queue of a non-daemon thread that writes them inside `with open(...)`,
    and returns. No fault is needed. The control also sends the value that ends the thread.
Promise: LIM-13, and docs/integrations.md: a successful call "joins the non-daemon ones", and "raises
    `TimeoutError` if that takes over 30 s".
Expected: 10 rows, or that `TimeoutError`.
Got (28bc089): the future has its value at once, and the file is empty.
Cause: functions/thread_shutdown.py:37 abandons the join when each thread waits in `Queue.get`, and
    functions/worker.py:74 then calls `os._exit`, which flushes no file.
"""

import queue
import sys
import threading
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, read_words, require_control, run_reproduction, start_cluster

from nodelease import Executor

ROW_COUNT = 10


def save_rows(path, ends_thread):
    rows = queue.Queue()

    def write_rows():
        with open(path, "w") as file:
            for row in iter(rows.get, None):
                print(row, file=file)

    threading.Thread(target=write_rows).start()
    for row in range(ROW_COUNT):
        rows.put(row)
    if ends_thread:
        rows.put(None)
    return "saved"


def check_file(executor, path, *, ends_thread):
    future = executor.submit(save_rows, path, ends_thread)
    outcome = future.exception(45) or future.result()
    row_count = len(read_words(path))
    is_correct = row_count == ROW_COUNT or (not ends_thread and isinstance(outcome, TimeoutError))
    return Result(is_correct, f"{outcome=}, and the file has {row_count=} of {ROW_COUNT}")


def check_writer():
    with start_cluster(1) as cluster:
        cluster.start_pilot("tomo", 1)
        with Executor("tomo") as executor:
            require_control(check_file(executor, "control", ends_thread=True))
            return check_file(executor, "rows", ends_thread=False)


run_reproduction(check_writer)
