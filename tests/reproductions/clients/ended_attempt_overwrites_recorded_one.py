"""An ended attempt of an `Executor` call runs on in a daemon thread, and overwrites the output of the
recorded one.

Steps: a call with `retries=1` computes in a daemon thread, and raises `TimeoutError` if `join(1)` expires,
    which is the usual timeout for a blocking function. The first attempt needs 4 s, and the second none. Each
    writes its number to one file. In the control, the thread is no daemon.
Promise: INT-1 and TASK-5 (no two attempts at once), TASK-2 (nothing of the task runs after its result).
Expected: the file keeps the number of the recorded attempt, 2.
Got (0.4.0): attempt 1 runs beside attempt 2, and writes its number 3 s after the task has succeeded.
Cause: functions/worker.py:48 ignores daemon threads when it decides whether the worker must exit.
"""

import os
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_control, run_reproduction, start_cluster

from nodelease import Executor


def compute_with_timeout(path, is_daemon):
    attempt = os.environ["NODELEASE_ATTEMPT"]

    def write_output():
        time.sleep(4 if attempt == "1" else 0)
        Path(path).write_text(attempt)

    (thread := threading.Thread(target=write_output, daemon=is_daemon)).start()
    thread.join(1)
    if thread.is_alive():
        raise TimeoutError(f"{attempt=} has exceeded 1 s")
    return attempt


def check_output(path, is_daemon):
    with Executor("tomo", retries=1) as executor:
        recorded_attempt = executor.submit(compute_with_timeout, path, is_daemon).result(60)
    time.sleep(5)
    last_writer = Path(path).read_text()
    return Result(last_writer == recorded_attempt, f"the output has {last_writer=}, with {recorded_attempt=}")


def check_attempts():
    with start_cluster(2) as cluster:
        cluster.start_pilot("tomo", 2)
        require_control(check_output("control", is_daemon=False))
        return check_output("output", is_daemon=True)


run_reproduction(check_attempts)
