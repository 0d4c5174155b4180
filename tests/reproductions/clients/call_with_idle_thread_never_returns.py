"""A call that has returned its value never finishes if it leaves an idle thread that is no daemon.

Steps: a call starts a thread that serves a queue for the life of the process, as a cached loader does, and
    returns 42. The control is a call that starts no thread.
Promise: INT-1 (the future gets the value of the recorded attempt).
Expected: the future has 42, as in 0.4.0 and on a `ProcessPoolExecutor`, or an error with the cause.
Got: the task stays `running` and keeps its slot, with no message. Each reclaim starts it again.
Cause: functions/worker.py calls `threading._shutdown`, which joins the thread without a timeout, before it
    writes the result.
"""

import queue
import sys
import threading
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from clients._helpers import get_outcome
from support import Result, require_setup, run_reproduction, start_cluster

from nodelease import Executor


def compute_value(starts_thread):
    if starts_thread:
        threading.Thread(target=queue.Queue().get).start()
    return 42


def check_call():
    with start_cluster(1) as cluster:
        cluster.start_pilot("tomo", 1)
        executor = Executor("tomo")
        require_setup(executor.submit(compute_value, False).result(30) == 42, "the control has another value")
        outcome = get_outcome(future := executor.submit(compute_value, True), 40)
        result = Result(future.done(), f"the call has {outcome=}")
        executor.shutdown(cancel_futures=True)
        return result


run_reproduction(check_call)
