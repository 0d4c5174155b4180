"""After `from os import environ`, a call of an `Executor` reads a copy of its caller's variables. No fault.

Steps: the main script has `from os import environ`, and the variable MODE=caller. It creates
    `Executor(environment={"MODE": "executor"})`, and a call reads MODE and NODELEASE_TASK_ID from `environ`.
    The control reads `os.environ`.
Promise: CLI-6, CLI-7, LIM-13.
Expected: "executor", and the task's id.
Got (0063adee): "caller" and None, in a successful call. `CUDA_VISIBLE_DEVICES` is the submitter's too, a
    write to `environ` does not reach `os.environ`, and the request has all variables even with
    `export="NONE"`.
Cause: `CallPickler` in functions/named_paths.py pickles a function of `__main__` with its globals, and so
    pickles the object `os.environ` by value.
"""

import os
import sys
from os import environ
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_control, run_reproduction, start_cluster

from nodelease import Executor


def read_imported_environ():
    return environ.get("MODE"), environ.get("NODELEASE_TASK_ID")


def read_module_environ():
    return os.environ.get("MODE"), os.environ.get("NODELEASE_TASK_ID")


def check_call(executor, function):
    mode, task_id = executor.submit(function).result(30)
    return Result(mode == "executor" and task_id is not None, f"the call has {mode=} and {task_id=}")


def check_variables():
    with start_cluster(1) as cluster:
        cluster.start_pilot("tomo", 1)
        os.environ["MODE"] = "caller"
        with Executor("tomo", environment={"MODE": "executor"}) as executor:
            require_control(check_call(executor, read_module_environ))
            return check_call(executor, read_imported_environ)


run_reproduction(check_variables)
