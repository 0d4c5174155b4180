"""Through the SDK, `array=[]` runs one task without an index.

Steps: a program submits the missing slices as an array, and none is missing. The command clears its own
    slice first, with `rm -rf slices/$NODELEASE_ARRAY_INDEX`. No fault is needed. The control submits the same
    entry in a task file.
Promise: LIM-12, LIM-13, and docs/tasks.md, by which an `array` of `[]` is refused.
Expected: `InvalidInputError`, or no task.
Got (28bc089): one task runs with the variable unset, succeeds, and deletes every slice.
Cause: only `_parse_row` in client/task_file.py has the check. `TaskSpec.array` in protocol/tasks.py uses the
    empty tuple for "no array", so the SDK and the HTTP API take an empty list for that.
"""

import contextlib
import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_setup, run_cli, run_reproduction, start_cluster

from nodelease import InvalidInputError, TaskSpec

COMMAND = ("sh", "-c", "rm -rf slices/$NODELEASE_ARRAY_INDEX")


def check_array():
    with start_cluster(1) as cluster:
        cluster.start_pilot("tomo", 1)
        Path("slices/1").mkdir(parents=True)
        Path("tasks.jsonl").write_text(json.dumps({"command": COMMAND, "array": []}))
        process = run_cli("task", "submit", "--pilot", "tomo", "--file", "tasks.jsonl")
        require_setup(process.returncode == 2, f"the control has exit code {process.returncode}")
        with contextlib.suppress(InvalidInputError):
            cluster.client.submit_tasks("tomo", [TaskSpec(command=COMMAND, array=[])])
        counts = cluster.client.wait_for_tasks("tomo", timeout_s=30).counts
        has_slice = Path("slices/1").exists()
        return Result(has_slice, f"the queue has {counts=}, and {has_slice=}")


run_reproduction(check_array)
