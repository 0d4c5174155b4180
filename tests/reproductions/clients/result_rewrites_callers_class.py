"""A result of an `Executor` overwrites the caller's own class, so later calls compute with stale globals.

Steps: a script defines the class `Spectrum`, whose method reads the global `THRESHOLD`. One call returns a
    `Spectrum`. The script then sweeps `THRESHOLD`, and counts the peaks for each value, in a call and in its
    own process. No fault is needed. In the control, the first call returns a list instead.
Promise: INT-1, LIM-13. `ProcessPoolExecutor` leaves the caller's classes alone.
Expected: the counts [7, 4, 1], in the calls and in the caller.
Got (0.4.0): [9, 9, 9] in both. Every `Spectrum`, also one that never left the caller, uses the `THRESHOLD`
    of the first call from then on.
Cause: functions/payloads.py:54 pickles a class of `__main__` by value in the result too. When line 70 loads
    it, cloudpickle finds the caller's class by its tracking id, and replaces its attributes and methods by
    the worker's copies, whose globals are a snapshot.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_control, run_reproduction, start_cluster

from nodelease import Executor

THRESHOLD = 0


class Spectrum:
    def __init__(self, values):
        self.values = list(values)

    def count_peaks(self):
        return sum(value > THRESHOLD for value in self.values)


def check_sweep(executor, result_type):
    global THRESHOLD
    THRESHOLD = 0
    executor.submit(result_type, range(10)).result(60)
    spectrum, call_counts, local_counts = Spectrum(range(10)), [], []
    for THRESHOLD in (2, 5, 8):  # noqa: B007
        call_counts.append(executor.submit(spectrum.count_peaks).result(60))
        local_counts.append(spectrum.count_peaks())
    expected_counts = [7, 4, 1]
    message = f"{call_counts=}, {local_counts=}, {expected_counts=}"
    return Result(call_counts == local_counts == expected_counts, message)


def check_class():
    with start_cluster(1) as cluster:
        cluster.start_pilot("tomo", 1)
        with Executor("tomo") as executor:
            require_control(check_sweep(executor, list))
            return check_sweep(executor, Spectrum)


run_reproduction(check_class)
