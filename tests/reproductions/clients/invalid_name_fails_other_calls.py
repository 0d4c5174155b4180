"""One call whose `name` is not UTF-8 fails the valid calls that are sent in its batch.

Steps: 200 calls are named after files, and one file's name is Latin-1, as `os.listdir` returns it. No fault
    is needed. In the control, that name is UTF-8.
Promise: INT-1, INT-2 (a call that is refused fails no other call).
Expected: only that call fails.
Got (28bc089): other futures raise its `InvalidInputError`, and their calls never run.
Cause: `_submit_calls` in functions/executor.py splits a refused batch only by slots, memory and GPUs, and
    `submit_with_options` does not check the encoding.
"""

import contextlib
import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_control, run_reproduction, start_cluster

from nodelease import Executor, InvalidInputError


def check_calls(encoding):
    futures = []
    with Executor("tomo") as executor:
        for index in range(200):
            futures.append(executor.submit_with_options({"name": f"{index}.tif"}, abs, index))
            if index == 100:
                name = os.fsdecode("5\N{MICRO SIGN}m.tif".encode(encoding))
                with contextlib.suppress(InvalidInputError):
                    executor.submit_with_options({"name": name}, abs, 0)
    failure_count = sum(future.exception() is not None for future in futures)
    return Result(failure_count == 0, f"{len(futures)} valid calls have {failure_count=}")


def check_names():
    with start_cluster(1) as cluster:
        cluster.start_pilot("tomo", 1)
        require_control(check_calls("utf-8"))
        return check_calls("latin-1")


run_reproduction(check_names)
