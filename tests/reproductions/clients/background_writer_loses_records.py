"""A call succeeds, and the records that it gave to a daemon thread with an `atexit` flush are lost.

Steps: a call logs 20,000 records through the standard `QueueHandler` and `QueueListener`, with
    `atexit.register(listener.stop)` as the logging cookbook recommends. The controls are the same function
    as a plain Python program, and a call that stops the listener itself.
Promise: INT-1 and LIM-13.
Expected: the file has every record, as in 0.4.0 and in a plain program, or the call fails.
Got: the call succeeds, and the end of the file is missing.
Cause: functions/worker.py now ends with `os._exit` if a daemon thread remains. It imitates the interpreter's
    exit with `threading._shutdown`, but omits the `atexit` handlers, which flush such threads.
"""

import inspect
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, poll_until, read_words, require_control, run_reproduction, start_cluster

from nodelease import Executor

RECORD_COUNT = 20_000


def write_records(path, record_count, stops_listener):
    import atexit
    import logging.handlers
    import queue
    import time

    class SlowHandler(logging.FileHandler):
        def emit(self, record):
            time.sleep(0.0001)  # A write to a network file system.
            super().emit(record)

    listener = logging.handlers.QueueListener(records := queue.SimpleQueue(), SlowHandler(path))
    listener.start()
    (logger := logging.getLogger(path)).addHandler(logging.handlers.QueueHandler(records))
    for index in range(record_count):
        logger.warning("%d", index)
    listener.stop() if stops_listener else atexit.register(listener.stop)


def check_file(path):
    is_complete = poll_until(lambda: len(read_words(path)) == RECORD_COUNT, 15)
    return Result(is_complete, f"{path} has {len(read_words(path))} of {RECORD_COUNT} records")


def check_records():
    program = f"{inspect.getsource(write_records)}\nwrite_records('program.log', {RECORD_COUNT}, False)"
    subprocess.run([sys.executable, "-c", program], check=True)
    require_control(check_file("program.log"))
    with start_cluster(1) as cluster:
        cluster.start_pilot("tomo", 1)
        with Executor("tomo") as executor:
            executor.submit(write_records, "control.log", RECORD_COUNT, True).result(30)
            require_control(check_file("control.log"))
            if error := executor.submit(write_records, "call.log", RECORD_COUNT, False).exception(30):
                return Result(True, f"the call raised {error!r}")
            return check_file("call.log")


run_reproduction(check_records)
