"""`task resubmit --dependents` is refused below its documented limit, after it has added 10,000 tasks.

Steps: `merge` depends on an array of 120,000 tasks. The first 10,000 fail, which cancels `merge`, and the
    others are unfinished. The user runs `task resubmit --dependents`. The control run has an array of 90,000.
Promise: LIM-6 (1 million dependencies of a resubmission), LIM-1 (a refused call changes nothing), TASK-9.
Expected: it adds 10,001 copies. At least, a refusal adds none.
Got (0.4.0): exit code 3, "after has 120000 items ...; name the key of an array", which the user has done. The
    10,000 copies are in the queue, unreported, and no repeat can copy `merge` while the array is unfinished.
Cause: pilot/queue/resubmissions.py:84 expands the array into single ids, to which the limit of one entry
    applies (pilot/queue/validation.py:192). client/tasks.py:124 sends each 10,000 ids as a submission of
    their own.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import (
    Result,
    create_array,
    require_control,
    run_cli,
    run_reproduction,
    start_cluster,
    wait_until,
)

from nodelease import TaskSpec

FAILURE_COUNT = 10_000
SCRIPT = f"[ $NODELEASE_ARRAY_INDEX -gt {FAILURE_COUNT} ] && exec sleep 900"


def resubmit_failures(task_count):
    with start_cluster(1, slots=4) as cluster:
        cluster.start_pilot("tomo", 1)
        merge = TaskSpec(command=("true",), after=("slices",))
        cluster.client.submit_tasks(
            "tomo", [*create_array(task_count, "sh", "-c", SCRIPT, key="slices"), merge]
        )
        wait_until(lambda: cluster.count_tasks("tomo", "failed") == FAILURE_COUNT, "the tasks failed", 120)
        resubmission = run_cli("task", "resubmit", "--pilot", "tomo", "--dependents")
        copy_count = sum(cluster.client.get_task_summary("tomo").counts.values()) - task_count - 1
    return Result(
        (resubmission.returncode, copy_count) == (0, FAILURE_COUNT + 1),
        f"exit code {resubmission.returncode}, {copy_count=}: {resubmission.stderr}",
    )


def check_resubmission():
    require_control(resubmit_failures(90_000))
    return resubmit_failures(120_000)


run_reproduction(check_resubmission)
