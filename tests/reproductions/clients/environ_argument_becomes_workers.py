"""`os.environ` as an argument of a call is silently replaced by the worker's environment.

Steps: the caller passes `os.environ` as a mapping of settings, and the call reads `SLURM_ARRAY_TASK_ID` with
    a default. A call does not inherit that variable. The control passes `dict(os.environ)`.
Promise: docs/integrations.md: "A call gets copies of its arguments". It did at 0063adee.
Expected: the call reads the caller's value, or `submit` raises.
Cause: `CallPickler.reducer_override` in functions/named_paths.py pickles `os.environ` by reference wherever
    it occurs, and not only among a function's globals.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_control, run_reproduction, start_cluster

from nodelease import Executor


def get_scan_index(settings):
    return int(settings.get("SLURM_ARRAY_TASK_ID", 0))


def check_argument(settings):
    with Executor("calls") as executor:
        index = executor.submit(get_scan_index, settings).result()
    return Result(index == 7, f"the call reads {index=} from its {type(settings).__name__}; expected 7")


def check_environ():
    with start_cluster(1) as cluster:
        cluster.start_pilot("calls", 1)
        os.environ["SLURM_ARRAY_TASK_ID"] = "7"
        require_control(check_argument(dict(os.environ)))
        return check_argument(os.environ)


run_reproduction(check_environ)
