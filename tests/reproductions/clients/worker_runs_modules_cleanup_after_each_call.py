"""A module's `atexit` cleanup runs in the worker after each call, and deletes the calls' files.

Steps: an own module creates `scratch/` and registers its deletion. Three calls write a file each there,
    which the caller lists. The control is `ProcessPoolExecutor`.
Promise: a program of 0.5.0 keeps working.
Cause: functions/worker_exit.py ends the worker normally after a call whose import has registered a handler.
"""

import importlib
import os
import sys
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_control, run_reproduction, start_cluster

from nodelease import Executor

MODULE = """
import atexit, pathlib, shutil
(SCRATCH := pathlib.Path("scratch").absolute()).mkdir(exist_ok=True)
atexit.register(shutil.rmtree, SCRATCH, ignore_errors=True)
def write_part(name):
    (SCRATCH / name).touch()
"""


def check_calls(executor, module, prefix):
    with executor:
        list(executor.map(module.write_part, [f"{prefix}{index}" for index in range(3)]))
    count = len(list(module.SCRATCH.glob(f"{prefix}*")))
    return Result(count == 3, f"3 calls have succeeded, and {count} files remain")


def check_behavior():
    with start_cluster(1) as cluster:
        cluster.start_pilot("tomo", 1)
        Path("lab.py").write_text(MODULE)
        sys.path.insert(0, os.getcwd())
        module = importlib.import_module("lab")
        require_control(check_calls(ProcessPoolExecutor(1), module, "control"))
        return check_calls(Executor("tomo"), module, "part")


if __name__ == "__main__":
    run_reproduction(check_behavior)
