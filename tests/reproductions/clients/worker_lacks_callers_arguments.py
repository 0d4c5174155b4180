"""A call computes with the defaults of a module that parses the program's options at its import.

Steps: a settings module calls `parse_known_args`, and the program runs with `--scale 5`. A function of that
    module multiplies 2 by the scale. No fault is needed. The control is a `ProcessPoolExecutor` with the
    `spawn` method, whose workers also import the module again.
Promise: LIM-13 (default settings give no wrong result). The manual does not mention `sys.argv`.
Expected: 10, or an exception.
Got (28bc089): 2.
Cause: functions/executor.py passes the caller's `sys.path` to a worker, but not its `sys.argv`.
"""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_setup, run_reproduction, start_cluster

MODULE_TEXT = """import argparse
parser = argparse.ArgumentParser()
parser.add_argument("--scale", type=int, default=1)
OPTIONS, _ = parser.parse_known_args()
def scale_value(value):
    return value * OPTIONS.scale
"""
PROGRAM_TEXT = """import concurrent.futures, multiprocessing, nodelease, settings
if __name__ == "__main__":
    with {executor} as executor:
        print(executor.submit(settings.scale_value, 2).result())
"""


def run_program(executor):
    Path("program.py").write_text(PROGRAM_TEXT.format(executor=executor))
    command = [sys.executable, "program.py", "--scale", "5"]
    return subprocess.run(command, capture_output=True, text=True, timeout=30).stdout.strip() or "failed"


def check_value():
    with start_cluster(1) as cluster:
        cluster.start_pilot("tomo", 1)
        Path("settings.py").write_text(MODULE_TEXT)
        value = run_program("concurrent.futures.ProcessPoolExecutor(1, multiprocessing.get_context('spawn'))")
        require_setup(value == "10", f"the control has {value=}")
        value = run_program("nodelease.Executor('tomo')")
        return Result(value in ("10", "failed"), f"the call has {value=}, expected 10")


run_reproduction(check_value)
