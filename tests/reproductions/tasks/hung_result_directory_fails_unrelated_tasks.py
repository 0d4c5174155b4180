"""One hung result directory blocks the start of every task of the pilot, and fails those with a time limit.

Steps: one task publishes its result on a file system, whose server then stops. Afterwards 4 tasks are
    submitted that have no result directory and no dependency, and never touch that file system. Each runs
    `touch`, and two have `time_limit_s=10`. In the control run, the first task writes to that file system
    without `result_directory`.
Promise: TASK-14 ("Neither does a hung output_directory or result directory"), TASK-6.
Expected: all 4 succeed at once.
Got (0.4.0): none starts. Two stay `running` without a process, and two end as `failed`, "killed at its time
    limit".
Cause: pilot/dispatch/free_slots.py:78 puts the latest 8 result directories into every `Launch`, and
    agent/containment/spawner.py:162 opens each of them, without a timeout, before it starts the command.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from slow_filesystem import mount_slow_filesystem
from support import Result, poll_until, require_control, run_reproduction, start_cluster

from nodelease import TaskSpec

TIME_LIMITS_S = (None, None, 10, 10)
TIMEOUT_S = 30


def run_unrelated_tasks(result_directory):
    with start_cluster(2, slots=2) as cluster, mount_slow_filesystem(cluster) as filesystem:
        client = cluster.client
        cluster.start_pilot("tomo", 2)
        client.submit_tasks("tomo", [["mkdir", "shared/scan"]], result_directory=result_directory)
        client.wait_for_tasks("tomo", timeout_s=30)
        filesystem.pause_server()
        tasks = [
            TaskSpec(command=("touch", f"started.{index}"), time_limit_s=time_limit_s)
            for index, time_limit_s in enumerate(TIME_LIMITS_S)
        ]
        client.submit_tasks("tomo", tasks)
        is_finished = poll_until(
            lambda: cluster.count_tasks("tomo", "succeeded") == 1 + len(tasks), TIMEOUT_S
        )
        states = [(task.state, task.reason) for task in client.list_tasks("tomo")[1:]]
        start_count = len(list(Path.cwd().glob("started.*")))
    return Result(
        is_finished, f"{start_count} of {len(tasks)} unrelated tasks started in {TIMEOUT_S} s: {states}"
    )


def check_tasks():
    require_control(run_unrelated_tasks(None))
    return run_unrelated_tasks("shared/results")


run_reproduction(check_tasks)
