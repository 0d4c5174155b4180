"""Successful calls of an `Executor` lose their writes to a `numpy.memmap` of the main script. No fault.

Steps: the main script has a writable `numpy.memmap` of a shared file as a global, and 4 calls each fill and
    flush one row. The control is the same code on a `ProcessPoolExecutor`.
Promise: INT-1, LIM-13. `dask.array.store` into such a target is refused for this reason.
Expected: the file has the rows, or the calls raise.
Got (0063adee): every call succeeds, and the file has only zeros. A `memmap` as an argument has the same
    effect.
Cause: `CallPickler` in functions/named_paths.py pickles the function's globals, and a `memmap` as a copy of
    its data without a file, whose `flush` does nothing. Only `_store_chunk` in dask_writes.py checks that.
Needs: NumPy.
"""

import sys
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
import numpy
from support import Result, require_control, run_reproduction, start_cluster

from nodelease import Executor

ROW_COUNT = 4
volume = None


def write_row(index):
    volume[index] = index + 1
    volume.flush()


def check_volume(executor, path):
    global volume
    volume = numpy.memmap(path, dtype="uint8", mode="w+", shape=(ROW_COUNT,))
    try:
        list(executor.map(write_row, range(ROW_COUNT), timeout=30))
    except TimeoutError:
        raise
    except Exception as error:
        return Result(True, f"a call has raised {error!r}")
    rows = list(Path(path).read_bytes())
    return Result(rows == [1, 2, 3, 4], f"{ROW_COUNT} successful calls have left {rows=}")


def check_rows():
    with ProcessPoolExecutor(2) as executor:
        require_control(result := check_volume(executor, "control.raw"))
        print(result.message)
    with start_cluster(1) as cluster:
        cluster.start_pilot("tomo", 1)
        with Executor("tomo") as executor:
            return check_volume(executor, "volume.raw")


if __name__ == "__main__":
    run_reproduction(check_rows)
