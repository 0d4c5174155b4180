"""A broken mount of the result directory fails a whole queue within seconds, although no command has started.

Steps: 200 tasks with `retries=2` and a result directory are queued. Its file system then returns errors, as a
    stale or disconnected mount does, and the pilot starts. The control run has the working directory on that
    mount instead.
Promise: TASK-6 (a start that the node fails, as by a mount, uses no retry), TASK-8.
Expected: after 15 s no task has failed: the attempts are `not_started`, as in the control run.
Got (0.4.0): all 200 are `failed` for good, after three attempts that each "exited with exit code 1".
Cause: the directory is created by a shell wrapper inside the attempt (results/directories.py:51), whose exit
    code counts as the task's own.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from slow_filesystem import mount_slow_filesystem
from support import Result, create_array, require_control, run_cli, run_reproduction, start_cluster

TASK_COUNT = 200
OUTAGE_S = 15


def run_queue(**directories):
    with start_cluster(2, slots=2) as cluster, mount_slow_filesystem(cluster) as filesystem:
        cluster.start_pilot("tomo", 2)
        run_cli("pilot", "stop", "tomo", "--wait", check=True)
        cluster.client.submit_tasks("tomo", create_array(TASK_COUNT, "true", retries=2), **directories)
        filesystem.server.kill()
        cluster.start_pilot("tomo", 2)
        time.sleep(OUTAGE_S)
        failure_count = cluster.count_tasks("tomo", "failed")
        outcomes = {
            (attempt.outcome, attempt.exit_code) for attempt in cluster.client.get_task("tomo", 1).attempts
        }
    return Result(
        failure_count == 0, f"{failure_count} of {TASK_COUNT} tasks failed in {OUTAGE_S} s; {outcomes=}"
    )


def check_queue():
    require_control(run_queue(working_directory="shared"))
    return run_queue(result_directory="shared/results")


run_reproduction(check_queue)
