"""`--after 1-1,500` waits only for the tasks 1 and 500, although `--array` refuses that text as ambiguous.

Steps: task 2 of an array of 1,500 fails. A further task is submitted with `--after 1-1,500`. The control uses
    `--after 1-1500`.
Promise: LIM-10 and LIM-12 (a thousands separator is not silently misread), TASK-10.
Expected: the submission is refused, or the task is cancelled.
Got: the task runs and succeeds.
Cause: `_parse_dependencies` in cli/task_submit.py splits at commas before `parse_ranges` sees the text.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, create_array, require_control, run_reproduction, start_cluster
from usage._helpers import PILOT, run_task


def check_dependent(text):
    state = run_task("--after", text, "--", "true").state
    return Result(state in ("rejected", "cancelled"), f"task 2 has failed, and --after={text} has {state}")


def check_ranges():
    with start_cluster(2, slots=2) as cluster:
        cluster.start_pilot(PILOT, 2)
        cluster.client.submit_tasks(PILOT, create_array(1500, "sh", "-c", "test $NODELEASE_ARRAY_INDEX != 2"))
        cluster.client.wait_for_tasks(PILOT, timeout_s=60)
        require_control(check_dependent("1-1500"))
        return check_dependent("1-1,500")


run_reproduction(check_ranges)
