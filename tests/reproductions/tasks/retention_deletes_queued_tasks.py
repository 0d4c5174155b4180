"""The scheduler deletes an ended pilot by itself, with 100 accepted tasks that have never run.

Steps: `pilot_retention_s` is 10; the default deletes a pilot "without a task" after 7 days. A pilot is
    stopped, and a client reads its summary. 60 s later, when the pilot's process becomes idle, the scheduler
    is paused for 1.6 s, during which the same client submits 100 tasks. The control run has the same pause
    and submission 5 s earlier.
Promise: TASK-1, TASK-11, TASK-29.
Expected: the pilot is kept, `pilot show` counts 100 queued tasks, and the next pilot of that name runs them.
Got (0.4.0): the submission succeeds, `pilot show` counts no task from then on, and the retention deletes the
    queue.
Cause: the scheduler ends the process on a `Renew` with `is_idle` that was sent before the submission
    (scheduler/owners/pilots.py:276-279), and ignores the later ones. Nothing has fenced the queue's log, so
    the submission commits. scheduler/owners/pilot_deletion.py:38 trusts the last counts.
"""

import os
import signal
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, create_array, require_control, run_cli, run_reproduction, start_cluster

from nodelease import NotFoundError

TASK_COUNT = 100
CLIENT_IDLE_S = 60
# The second setting is also the interval at which the scheduler applies the first.
SETTINGS = ("policy.pilot_retention_s=10", "policy.run_log_retention_s=2")


def submit_during_pause(idle_s):
    with start_cluster(1, settings=SETTINGS) as cluster:
        client, scheduler_pid = cluster.client, cluster.get_pid("scheduler1")
        cluster.start_pilot("tomo", 1)
        run_cli("pilot", "stop", "tomo", "--wait", check=True)
        client.get_task_summary("tomo")
        time.sleep(idle_s - 0.1)
        os.kill(scheduler_pid, signal.SIGSTOP)
        threading.Timer(1.6, os.kill, (scheduler_pid, signal.SIGCONT)).start()
        time.sleep(1.4)
        client.submit_tasks("tomo", create_array(TASK_COUNT, "true"))
        time.sleep(5)
        shown_count = client.get_pilot("tomo").task_counts.get("queued", 0)
        time.sleep(15)
        try:
            queued_count = cluster.count_tasks("tomo", "queued")
        except NotFoundError as error:
            return Result(
                False, f"{TASK_COUNT} tasks were accepted; 5 s later {shown_count=}; 20 s later: {error}"
            )
    return Result(queued_count == TASK_COUNT, f"{shown_count=}, {queued_count=}")


def check_retention():
    require_control(submit_during_pause(CLIENT_IDLE_S - 5))
    return submit_during_pause(CLIENT_IDLE_S)


run_reproduction(check_retention)
