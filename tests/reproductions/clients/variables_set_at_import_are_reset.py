"""A variable that a module sets at its import exists only in a worker's first call, so equal calls differ.

Steps: the module `detector` sets `DETECTOR_GAIN` in `os.environ` when it is imported, as `load_dotenv()` or a
    library's set-up of PATH does. Its function starts a program that reads the variable. A function imports
    the module in its body, as Parsl apps do, and is called 4 times with the same argument. No fault is
    needed. The controls are `ProcessPoolExecutor`, and a new `Executor` for each call.
Promise: INT-1, LIM-13. docs/integrations.md: "imported modules and their globals persist".
Expected: [30, 30, 30, 30].
Got (0.4.0): [30, 10, 10, 10], and every call succeeds.
Cause: functions/worker.py:41 resets the environment before each call, but the module stays in `sys.modules`,
    so it never sets the variable again. Neither a new process nor a persistent one has that state.
"""

import sys
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_control, run_reproduction, start_cluster

from nodelease import Executor

CALL_COUNT = 4
MODULE_TEXT = """import os, subprocess
os.environ.setdefault("DETECTOR_GAIN", "3")
def apply_gain(count):
    return int(subprocess.check_output(["sh", "-c", f"echo $(({count} * ${{DETECTOR_GAIN:-1}}))"]))
"""


def calibrate_count(count):
    import detector

    return detector.apply_gain(count)


def run_calls(executor, call_count):
    with executor:
        return [executor.submit(calibrate_count, 10).result(60) for _ in range(call_count)]


def check_values(values):
    expected_values = [30] * CALL_COUNT
    return Result(values == expected_values, f"{values=}, {expected_values=}")


def check_variables():
    with start_cluster(1) as cluster:
        cluster.start_pilot("tomo", 1)
        Path("detector.py").write_text(MODULE_TEXT)
        sys.path.append(str(Path.cwd()))
        require_control(check_values(run_calls(ProcessPoolExecutor(1), CALL_COUNT)))
        require_control(check_values([run_calls(Executor("tomo"), 1)[0] for _ in range(CALL_COUNT)]))
        return check_values(run_calls(Executor("tomo"), CALL_COUNT))


run_reproduction(check_variables)
