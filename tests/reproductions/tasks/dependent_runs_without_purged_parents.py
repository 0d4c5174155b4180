"""A resubmitted task runs and succeeds although some tasks in its `after` have never run.

Steps: `merge` depends on the array `slices` of 10 tasks, which depends on `fetch`. `fetch` fails, so the
    others are cancelled. The user purges 4 of the cancelled slices, repairs the cause, and runs `task
    resubmit --dependents --wait`. The control run purges nothing.
Promise: TASK-10.
Expected: `merge` runs after all 10 slices, or not at all.
Got (0.4.0): `merge` runs after 6 slices, and the command has exit code 0.
Cause: pilot/queue/resubmissions.py:72 copies only the unpurged tasks of an abandoned array, and
    resubmissions.py:88-89 lets that copy stand for the whole array.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, read_words, require_setup, run_cli, run_reproduction, start_cluster

from nodelease import TaskSpec

SLICE_COUNT = 10


def count_merged_slices(cluster, pilot, purged_ids):
    """Return 0 if `merge` has not run."""
    cluster.start_pilot(pilot, 1)
    slice_command = ("sh", "-c", f"echo $NODELEASE_ARRAY_INDEX >> {pilot}.slices")
    tasks = [
        TaskSpec(command=("test", "-e", f"{pilot}.repaired"), key="fetch"),
        TaskSpec(command=slice_command, array=((1, SLICE_COUNT, 1),), key="slices", after=("fetch",)),
        TaskSpec(command=("cp", f"{pilot}.slices", f"{pilot}.merged"), after=("slices",)),
    ]
    cluster.client.submit_tasks(pilot, tasks)
    cluster.client.wait_for_tasks(pilot, timeout_s=30)
    cluster.client.purge_tasks(pilot, purged_ids)
    Path(f"{pilot}.repaired").touch()
    run_cli("task", "resubmit", "--pilot", pilot, "--dependents", "--wait")
    return len(read_words(f"{pilot}.merged"))


def check_dependency():
    with start_cluster(2) as cluster:
        require_setup(count_merged_slices(cluster, "control", []) == SLICE_COUNT, "the control run failed")
        slice_count = count_merged_slices(cluster, "tomo", [(8, 11)])
    return Result(slice_count in (0, SLICE_COUNT), f"`merge` has read {slice_count} of {SLICE_COUNT} slices")


run_reproduction(check_dependency)
