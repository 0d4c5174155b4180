"""`task submit --file A --file B --wait` exits with 0, and never runs the tasks of A.

Steps: two task files have one task each. No fault is needed. `--array`, `--each-line` and `--each-row` are
    parsed in the same way. The control has both lines in one file.
Promise: TASK-9 (a submission is accepted completely or not at all), LIM-12 (a repeated key is not silently
    misread), LIM-13.
Expected: both tasks run, or exit code 2.
Got (28bc089): exit code 0, and only the task of B has run.
Cause: cli/task_submit.py declares these options with one value, of which Typer keeps the last, while
    `--after` and `--env` accumulate.
"""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_control, run_cli, run_reproduction, start_cluster


def write_task_file(path, *names):
    Path(path).write_text("".join(json.dumps({"command": ["touch", name]}) + "\n" for name in names))
    return ("--file", path)


def check_submission(options, names):
    exit_code = run_cli("task", "submit", "--pilot", "tomo", "--wait", *options).returncode
    created = [name for name in names if Path(name).exists()]
    return Result((exit_code, created) in ((0, names), (2, [])), f"{exit_code=}, and {created=} of {names}")


def check_files():
    with start_cluster(1) as cluster:
        cluster.start_pilot("tomo", 1)
        require_control(check_submission(write_task_file("both.jsonl", "c", "d"), ["c", "d"]))
        return check_submission(write_task_file("a.jsonl", "a") + write_task_file("b.jsonl", "b"), ["a", "b"])


run_reproduction(check_files)
