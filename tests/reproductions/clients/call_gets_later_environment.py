"""A call of an `Executor` runs with the environment that its caller has some time after `submit`.

Steps: a loop sets `os.environ["SAMPLE"]`, and submits a call that reads it, for 20 samples. No fault is
    needed. In the control, the loop waits for each result before it changes the variable.
Promise: CLI-6 (a command starts with the submitter's umask and environment), INT-1, LIM-13.
Expected: each call has the value from its `submit`, as in the control and with `Client.submit_tasks`. The
    value from the executor's creation, in both runs, would be consistent too.
Got (0.4.0): most calls get a later sample's value, usually the last, and succeed.
Cause: functions/executor.py:118 captures nothing in `submit`. The sending thread calls `submit_tasks` later
    (line 200), which reads `os.environ` and the umask then, once for a whole batch.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_setup, run_reproduction, start_cluster

from nodelease import Executor

SAMPLES = [str(index) for index in range(20)]
INITIAL_VALUE = "initial"


def run_sweep(waits_for_each_call):
    os.environ["SAMPLE"] = INITIAL_VALUE
    futures = []
    with Executor("tomo") as executor:
        for sample in SAMPLES:
            os.environ["SAMPLE"] = sample
            futures.append(executor.submit(os.getenv, "SAMPLE"))
            if waits_for_each_call:
                futures[-1].result(60)
        return [future.result(60) for future in futures]


def check_environment():
    with start_cluster(1) as cluster:
        cluster.start_pilot("tomo", 1)
        expected_values = run_sweep(waits_for_each_call=True)
        is_consistent = expected_values in (SAMPLES, [INITIAL_VALUE] * len(SAMPLES))
        require_setup(is_consistent, f"the control run failed: {expected_values=}")
        values = run_sweep(waits_for_each_call=False)
        return Result(values == expected_values, f"{values=}, {expected_values=}")


run_reproduction(check_environment)
