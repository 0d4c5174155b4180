"""`--after 0002` waits for task 2 instead of the task with the key "0002", so a dependent runs too early.

Steps: tasks 1 to 3 have succeeded. A task file adds a task with the scan number "0002" as its key, which
    writes a file after 4 s. A dependent is submitted with `--after 0002`, and lists that file. The control
    run uses the key "scan-0002".
Promise: TASK-10 and LIM-10 (an ambiguous value gets a message). In a task file, "after": ["0002"] names the
    key.
Expected: the dependent starts after the keyed task, or one of the two submissions is rejected with exit code
    2.
Got (0.4.0): the dependent starts at once, and succeeds without its input.
Cause: cli/task_submit.py:141 turns any digits into ids, even with leading zeros, and never looks for such a
    key.
"""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_control, run_cli, run_reproduction, start_cluster
from usage._helpers import INVALID_INPUT_EXIT_CODE, PILOT, run_task


def check_dependent(key):
    row = {"command": ["sh", "-c", f"sleep 4; touch {key}.out"], "key": key}
    Path("tasks.jsonl").write_text(json.dumps(row))
    submission = run_cli("task", "submit", "--pilot", PILOT, "--file", "tasks.jsonl")
    if submission.returncode == INVALID_INPUT_EXIT_CODE:
        return Result(key.isdecimal(), f"{key=} is rejected")
    outcome = run_task("--after", key, "--", "find", ".", "-maxdepth", "1", "-name", f"{key}.out")
    is_rejected = outcome.state == "rejected" and key.isdecimal()
    return Result(
        is_rejected or outcome.stdout == f"./{key}.out\n", f"with {key=}, the dependent has {outcome}"
    )


def check_dependencies():
    with start_cluster(2, slots=2) as cluster:
        cluster.start_pilot(PILOT, 1)
        run_cli("task", "submit", "--pilot", PILOT, "--array", "1-3", "--wait", "--", "true", check=True)
        require_control(check_dependent("scan-0002"))
        return check_dependent("0002")


run_reproduction(check_dependencies)
