"""`task wait` reports success for the id of a task that does not exist.

Steps: a pilot has only task 1, which has succeeded. `task wait 1 2` is run. The control run is `task wait 1
    3`.
Promise: CLI-3, and the command's help: "The exit code is 0 only if each succeeded".
Expected: an exit code other than 0, as in the control run.
Got (0.4.0): exit code 0. The same holds for `1-1000`, as after a restore that has undone a submission.
Cause: client/tasks.py:313 joins consecutive ids, and pilot/queue/selections.py:125 clips each range to the
    known ids.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_setup, run_cli, run_reproduction, start_cluster


def get_exit_code(selection):
    return run_cli("task", "wait", "--pilot", "tomo", *selection.split()).returncode


def check_wait():
    with start_cluster(1) as cluster:
        cluster.start_pilot("tomo", 1)
        run_cli("task", "submit", "--pilot", "tomo", "--wait", "--", "true", check=True)
        require_setup(get_exit_code("1 3") != 0, "the control run has exit code 0")
        exit_codes = {selection: get_exit_code(selection) for selection in ("1 2", "1-1000")}
    return Result(exit_codes["1 2"] != 0, f"only task 1 exists, and the waits have {exit_codes=}")


run_reproduction(check_wait)
