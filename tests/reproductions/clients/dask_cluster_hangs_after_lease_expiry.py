"""After a pause of its program above `lease_s`, a `NodeleaseCluster` never gets a worker again.

Steps: a program with `NodeleaseCluster(lease_s=5)` is stopped for 9 s, as by Ctrl-Z. The default lease is
    60 s. It then submits a task. The control is a pause of 1 s.
Promise: INT-8 ("runs one worker on each node"), OWN-14. docs/integrations.md says only that the workers are
    killed.
Expected: new workers start, or the future raises.
Got (0063adee): one line is logged, and the future waits forever beside the pilot's idle nodes. `scale` has no
    effect.
Cause: integrations/dask.py creates its `Allocation` once, and never reads `allocation.error`.
Needs: the extra `dask`.
"""

import signal
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_control, require_setup, run_reproduction, start_cluster

PROGRAM = """
import os, sys, distributed
from nodelease.integrations.dask import NodeleaseCluster

client = distributed.Client(NodeleaseCluster("tomo", host="127.0.0.1", lease_s=5))
for line in sys.stdin:
    try:
        print(client.submit(abs, int(line)).result(20), flush=True)
    except Exception as error:
        print(type(error).__name__, flush=True)
os._exit(0)
"""


def compute_value(process, number):
    print(number, file=process.stdin, flush=True)
    return process.stdout.readline().strip()


def check_pause(process, pause_s):
    process.send_signal(signal.SIGSTOP)
    time.sleep(pause_s)
    process.send_signal(signal.SIGCONT)
    outcome = compute_value(process, -pause_s)
    return Result(outcome != "TimeoutError", f"20 s after a pause of {pause_s} s, a task has {outcome=}")


def check_cluster():
    with start_cluster(1) as cluster:
        cluster.start_pilot("tomo", 1)
        options = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL}
        process = subprocess.Popen([sys.executable, "-c", PROGRAM], text=True, **options)
        cluster.child_processes.append(process)
        require_setup(compute_value(process, 0) == "0", "the first task has no result")
        require_control(check_pause(process, 1))
        return check_pause(process, 9)


run_reproduction(check_cluster)
