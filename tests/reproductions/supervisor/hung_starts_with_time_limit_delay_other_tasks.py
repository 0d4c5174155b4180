"""Tasks with a time limit whose starts hang on one file system make the pilot withhold every other task from
the node.

Promise: TASK-14.
Steps: on a node with 16 slots, four tasks with `time_limit_s=1` have their working directory on a hung file
    system. After 15 s and their next timeout, a `true` task with a sound directory is submitted. In the
    control run the four tasks have no time limit.
Expected: `true` succeeds within 3 s, since 12 slots are free.
Got: it waits for about as long as the file system has hung, up to 30 s.
Cause: a start that times out has a `node_error` (src/nodelease/agent/supervisor/attempt.py), which the pilot
    counts against all starts on the node (pilot/dispatch/node_health.py), and not against that program or
    directory.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from slow_filesystem import mount_slow_filesystem
from support import Result, create_array, poll_until, require_control, run_reproduction, start_cluster

from nodelease import TaskSpec

HUNG_TASK_COUNT, HUNG_DURATION_S, MAX_DELAY_S = 4, 15, 3


def run_tasks(*, time_limit_s):
    with start_cluster(1, slots=16) as cluster, mount_slow_filesystem(cluster) as filesystem:
        client, directory = cluster.client, Path("shared/scan").absolute()
        directory.mkdir()
        tasks = create_array(
            HUNG_TASK_COUNT, "sleep", "0", working_directory=str(directory), time_limit_s=time_limit_s
        )
        cluster.start_pilot("tomo", 1)
        filesystem.pause_server()
        client.submit_tasks("tomo", tasks)
        time.sleep(HUNG_DURATION_S)
        if time_limit_s is not None:
            poll_until(lambda: cluster.count_tasks("tomo", "running") > 0, 20)
            time.sleep(time_limit_s + 0.5)
        started_at_s = time.monotonic()
        task_id = client.submit_tasks("tomo", [TaskSpec(command=("true",), priority=1)]).id_ranges[0][0]
        explanation = client.get_task("tomo", task_id).explanation
        poll_until(lambda: client.get_task("tomo", task_id).state == "succeeded", 35)
        delay_s = time.monotonic() - started_at_s
        filesystem.resume_server()
    return Result(
        delay_s < MAX_DELAY_S, f"{time_limit_s=}: the other task took {delay_s:.1f} s: {explanation}"
    )


def check_tasks():
    require_control(run_tasks(time_limit_s=None))
    return run_tasks(time_limit_s=1)


run_reproduction(check_tasks)
