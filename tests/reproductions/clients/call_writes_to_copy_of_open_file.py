"""Successful calls of an `Executor` lose their rows if they write to a file that the caller has opened.

Steps: the caller opens a text file with the mode "a+" and passes it to 4 calls, which each write and flush a
    row. A global of the main script, and the modes "w+" and "r+", have the same effect. The control has the
    mode "a". No fault is needed.
Promise: INT-1, LIM-13.
Expected: the file has the rows, or `submit` raises, as it does for the mode "a". A `ProcessPoolExecutor`
    raises for such an argument, and writes to such a global.
Got (0063adee): every call succeeds, and the file is empty.
Cause: `CallPickler` in functions/named_paths.py inherits cloudpickle's `_file_reduce`, which replaces each
    text file whose mode has "r" or "+" by a `StringIO` with its content.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, read_words, require_control, run_reproduction, start_cluster

from nodelease import Executor

CALL_COUNT = 4


def write_row(file, index):
    print(index, file=file, flush=True)


def check_file(executor, path, mode):
    with open(path, mode) as file:
        try:
            for index in range(CALL_COUNT):
                executor.submit(write_row, file, index).result(30)
        except TimeoutError:
            raise
        except Exception as error:
            return Result(True, f"a call with {mode=} has raised {error!r}")
    rows = read_words(path)
    return Result(len(rows) == CALL_COUNT, f"{CALL_COUNT} successful calls with {mode=} have left {rows=}")


def check_rows():
    with start_cluster(1) as cluster:
        cluster.start_pilot("tomo", 1)
        with Executor("tomo") as executor:
            require_control(check_file(executor, "control.csv", "a"))
            return check_file(executor, "results.csv", "a+")


run_reproduction(check_rows)
