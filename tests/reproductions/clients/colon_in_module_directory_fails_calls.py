"""Every call fails if its module is in a directory whose name has a colon, as a timestamp has.

Steps: a module in `scan-2027-01-08T14:30` is on `sys.path`, and its function is submitted. No fault is
    needed. The control's directory has no colon.
Promise: INT-1, and docs/integrations.md: "The worker imports from your `sys.path`".
Expected: the function's value.
Got (28bc089): `ModuleNotFoundError`, which does not name the cause.
Cause: functions/module_path.py:21 joins `sys.path` with colons into PYTHONPATH.
"""

import importlib
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import get_outcome
from support import Result, require_control, run_reproduction, start_cluster

from nodelease import Executor


def check_import(directory, module_name):
    Path(directory).mkdir()
    Path(directory, f"{module_name}.py").write_text("def get_value():\n    return 7\n")
    sys.path.append(str(Path(directory).absolute()))
    with Executor("tomo") as executor:
        outcome = get_outcome(executor.submit(importlib.import_module(module_name).get_value), 30)
    return Result(outcome == 7, f"the call from {directory=} has {outcome=}, expected 7")


def check_directories():
    with start_cluster(1) as cluster:
        cluster.start_pilot("tomo", 1)
        require_control(check_import("scan-2027-01-08T1430", "control"))
        return check_import("scan-2027-01-08T14:30", "analysis")


run_reproduction(check_directories)
