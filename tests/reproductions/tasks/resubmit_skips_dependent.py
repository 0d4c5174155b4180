"""`task resubmit --dependents --wait` exits with 0, but leaves out a task that the failures had cancelled.

Steps: `merge` depends on `align`, which depends on `fetch`, and on `calibrate`. `fetch` and `calibrate` fail.
    The user tries `task resubmit 1 --dependents` for `fetch`, which fails again. After the repair, the user
    runs `task resubmit --dependents --wait`. The control run omits the first resubmission.
Promise: TASK-26, and the option's help: "Also the tasks that the failures cancelled".
Expected: all four steps run.
Got (0.4.0): "3 succeeded" and exit code 0. `merge` has no copy, and has never run.
Cause: pilot/queue/resubmissions.py:36 makes one pass in the order of the ids. `merge` precedes the cancelled
    copy of `align`, so resubmissions.py:93-94 finds no live copy of that dependency yet, and drops `merge`
    silently.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, read_words, require_control, run_cli, run_reproduction, start_cluster

from nodelease import TaskSpec

DEPENDENCIES = {"fetch": (), "align": ("fetch",), "calibrate": (), "merge": ("align", "calibrate")}


def run_workflow(cluster, pilot, *, has_earlier_resubmission):
    cluster.start_pilot(pilot, 1)
    tasks = [
        TaskSpec(
            command=("sh", "-c", f"test -e {pilot}.repaired && echo {key} >> {pilot}.done"),
            key=key,
            after=after,
        )
        for key, after in DEPENDENCIES.items()
    ]
    cluster.client.submit_tasks(pilot, tasks)
    cluster.client.wait_for_tasks(pilot, timeout_s=30)
    if has_earlier_resubmission:
        run_cli("task", "resubmit", "--pilot", pilot, 1, "--dependents", "--wait")
    Path(f"{pilot}.repaired").touch()
    resubmission = run_cli("task", "resubmit", "--pilot", pilot, "--dependents", "--wait")
    missing_keys = sorted(DEPENDENCIES.keys() - read_words(f"{pilot}.done"))
    return Result(
        not missing_keys, f"{resubmission.stdout}, exit code {resubmission.returncode}, {missing_keys=}"
    )


def check_resubmission():
    with start_cluster(2) as cluster:
        require_control(run_workflow(cluster, "control", has_earlier_resubmission=False))
        return run_workflow(cluster, "tomo", has_earlier_resubmission=True)


run_reproduction(check_resubmission)
