"""An existing directory under /tmp is invisible to a task that names it, if an earlier task has used the
name.

Steps: a task runs `mkdir -p DIR` for a DIR under /tmp that does not exist, and writes DIR/value. The user
    then creates DIR, as the manual requires, and puts another value in it. A second task has DIR as its
    argument, prints DIR/value and writes DIR/result. The control run leaves out the first task.
Promise: NODE-2 (an existing entry stays visible if the command names it) and LIM-13.
Expected: the second task reads the user's value, and its result is in DIR.
Got (0.4.0): it succeeds, prints the first task's stale value, and its result never appears in DIR. That lasts
    as long as the pilot holds the node.
Cause: agent/containment/private_directories.py:156 suppresses the FileExistsError of the mount point.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_control, run_reproduction, start_cluster
from usage._helpers import PILOT, reserve_tmp_prefix, run_task


def check_second_task(directory):
    directory.mkdir(exist_ok=True)
    (directory / "value").write_text("current\n")
    outcome = run_task("--", "sh", "-c", 'cat "$1/value" && echo done > "$1/result"', "sh", directory)
    has_result = (directory / "result").exists()
    return Result(outcome.stdout == "current\n" and has_result, f"{outcome}, {has_result=}")


def check_visibility():
    with reserve_tmp_prefix() as prefix, start_cluster(2) as cluster:
        cluster.start_pilot(PILOT, 1)
        require_control(check_second_task(Path(f"{prefix}-control")))
        directory = Path(f"{prefix}-results")
        run_task("--", "sh", "-c", 'mkdir -p "$1" && echo stale > "$1/value"', "sh", directory)
        return check_second_task(directory)


run_reproduction(check_visibility)
