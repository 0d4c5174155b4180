"""A pilot whose walltime is just above its default notice of 2 s starts no task.

Steps: a pilot with a walltime of 2.3 s gets 20 tasks that exit at once. The control run's walltime is 2 s.
Promise: none by its id. `get_end_notice_s` shortens a notice "so that tasks can start".
Expected: the pilot with the longer walltime also runs tasks.
Got: all tasks stay queued.
Cause: `PilotSpec.get_end_notice_s` leaves 0.3 s before the notice, which is less than the pilot's startup.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, create_array, require_control, run_reproduction, start_cluster


def run_pilot(walltime_s):
    with start_cluster(1, slots=2) as cluster:
        cluster.client.start_pilot("short", 1, walltime_s=walltime_s)
        cluster.client.submit_tasks("short", create_array(20, "true"))
        time.sleep(walltime_s + 2)
        success_count = cluster.count_tasks("short", "succeeded")
        return Result(success_count > 0, f"{success_count=} with {walltime_s=}")


def check_tasks():
    require_control(run_pilot(2.0))
    return run_pilot(2.3)


run_reproduction(check_tasks)
