"""One Parsl app that calls `sys.exit` fails every other app of a `NodeleaseExecutor`. No fault is needed.

Steps: one app sleeps for 3 s, and another calls `sys.exit(2)`, as `argparse` or a script's `main` does. A
    third is submitted afterwards. In the control the second app raises `ValueError`.
Promise: INT-1 (a future gets the value of its recorded attempt), INT-5.
Expected: the first and the third app return their values, as on `HighThroughputExecutor`.
Got (0063adee): both raise `BrokenExecutor`, although the first is recorded as succeeded. The second never
    finishes.
Cause: `_fail_call` in functions/executor.py sets `SystemExit` on the future. Parsl's callback calls `result`
    and catches only `Exception`, so `SystemExit` ends the thread of `_receive_results`. Any callback of a
    plain `Executor` that calls `result` has that effect.
Needs: the extra `parsl`.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
import parsl
from _helpers import get_outcome
from support import Result, require_control, run_reproduction, start_cluster

from nodelease.integrations.parsl import NodeleaseExecutor


@parsl.python_app
def return_after_delay(delay_s):
    import time

    time.sleep(delay_s)
    return "value"


@parsl.python_app
def raise_error(error):
    raise error


def check_other_apps(error):
    running_app = return_after_delay(3)
    failing_app = raise_error(error)
    outcomes = [get_outcome(running_app, 20), get_outcome(return_after_delay(0), 20)]
    message = f"after {error!r} in one app, the others have {outcomes=}, and {failing_app.done()=}"
    return Result(outcomes == ["value", "value"] and failing_app.done(), message)


def check_apps():
    with start_cluster(2) as cluster:
        cluster.start_pilot("tomo", 2)
        parsl.load(parsl.Config(executors=[NodeleaseExecutor("tomo")], initialize_logging=False))
        require_control(check_other_apps(ValueError("control")))
        return check_other_apps(SystemExit(2))


run_reproduction(check_apps)
