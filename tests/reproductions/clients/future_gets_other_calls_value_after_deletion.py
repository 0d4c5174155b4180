"""A future gets the value of another program's call if its pilot was deleted and started again.

Steps: a program's calls wait in the queue of a pilot, and the program is suspended, as with Ctrl-Z. The
    pilot is stopped, deleted with `--force` and started again, and another program runs calls on it. The
    first program then continues. The control has no deletion.
Promise: INT-1 (a future gets the value of its call's recorded attempt).
Expected: the first program's futures have their own values, or raise.
Got (0.4.0): they have the second program's values.
Cause: the new queue repeats the task ids and cursors of the deleted one, so `list_results` in pilot/views.py
    accepts the old cursor, and functions/executor.py matches results to calls by task id alone.
"""

import signal
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_control, run_cli, run_reproduction, start_cluster, wait_until

from nodelease import Executor

PROGRAM = """
from nodelease import Executor
executor = Executor("tomo")
futures = [executor.submit(str, f"first-{index}") for index in range(3)]
print(*(type(f.exception()).__name__ if f.exception(20) else f.result() for f in futures))
"""


def check_values(deletes_pilot):
    with start_cluster(1) as cluster:
        cluster.start_pilot("tomo", 1)
        cluster.client.stop_pilot("tomo")
        wait_until(lambda: cluster.client.get_pilot("tomo").state == "ended", "the pilot ended")
        program = subprocess.Popen([sys.executable, "-c", PROGRAM], stdout=subprocess.PIPE, text=True)
        cluster.child_processes.append(program)
        wait_until(lambda: cluster.count_tasks("tomo", "queued") == 3, "the calls were queued")
        program.send_signal(signal.SIGSTOP)
        if deletes_pilot:
            time.sleep(2)  # The program's long poll ends before the deletion.
            run_cli("pilot", "delete", "tomo", "--force", check=True)
        cluster.start_pilot("tomo", 1)
        with Executor("tomo") as executor:
            list(executor.map(str, [f"second-{index}" for index in range(20)]))
        program.send_signal(signal.SIGCONT)
        output = program.communicate(timeout=40)[0]
        return Result("second" not in output and bool(output), f"the first program's futures have {output=}")


def check_futures():
    require_control(check_values(deletes_pilot=False))
    return check_values(deletes_pilot=True)


run_reproduction(check_futures)
