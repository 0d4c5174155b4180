"""Calls of an `Executor` succeed, and the rows that they wrote to a file object that is still open are lost.

Steps: a module opens its output file once, registers `close` with `atexit`, and writes a row in each of 10
    calls. The executor is shut down and the pilot is stopped. No fault is needed. The control runs the same
    calls in a task's `python -c`. `logging.handlers.MemoryHandler`, and a file in a reference cycle, lose
    their data in the same way.
Promise: LIM-13 (default settings give no data loss). docs/integrations.md says that modules and their globals
    persist, and does not say that a worker never flushes them.
Expected: 10 rows, at the latest when the pilot has ended, or an exception from a future.
Got (28bc089): every future has its value, and the file is empty.
Cause: functions/worker.py:57-61 runs the `atexit` handlers only if a call has left a thread or process. An
    idle worker is ended by SIGKILL (agent/containment/workers.py:38-41), or with its node's grant.
"""

import importlib
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, read_words, require_setup, run_cli, run_reproduction, start_cluster

from nodelease import Executor

ROW_COUNT = 10
MODULE_TEXT = """import atexit, functools
@functools.cache
def open_output(path):
    file = open(path, "a")
    atexit.register(file.close)
    return file
def append_row(path, row):
    print(row, file=open_output(path))
"""


def check_rows():
    with start_cluster(1) as cluster:
        cluster.start_pilot("tomo", 1)
        Path("row_writer.py").write_text(MODULE_TEXT)
        sys.path.append(str(Path.cwd()))
        script = f"import row_writer\nfor row in range({ROW_COUNT}): row_writer.append_row('control', row)"
        run_cli("task", "submit", "--pilot", "tomo", "--wait", "--", sys.executable, "-c", script, check=True)
        require_setup(len(read_words("control")) == ROW_COUNT, "the control has lost rows")
        append_row = importlib.import_module("row_writer").append_row
        with Executor("tomo") as executor:
            futures = [executor.submit(append_row, "rows", row) for row in range(ROW_COUNT)]
        cluster.client.stop_pilot("tomo")
        cluster.client.wait_for_pilot_end("tomo")
        success_count = sum(future.exception() is None for future in futures)
        row_count = len(read_words("rows"))
        return Result(row_count >= success_count, f"{success_count=}, and the file has {row_count=}")


run_reproduction(check_rows)
