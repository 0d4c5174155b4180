"""After a restart of the pilot's process, a brief loss of a used working directory fails the queued tasks.

Steps: a task succeeds in a working directory. The pilot's process is killed and replaced. The directory is
    then absent for 15 s, as on nodes that boot before their mount, while 20 more tasks are queued for it.
    The control run keeps the process.
Promise: TASK-6, TASK-8. docs/tasks.md: the 6th failed start fails a task only with a missing directory "in
    which no attempt has started", and otherwise the 20th, which takes over 10 minutes.
Expected: the tasks wait, and succeed once the directory is back.
Got: all of them fail for good within about 10 s.
Cause: `KnownDirectories` in pilot/dispatch/known_directories.py is only in memory, and a new process does not
    derive it from the recorded attempts.
"""

import json
import os
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import (
    Result,
    create_array,
    poll_until,
    require_control,
    run_reproduction,
    start_cluster,
    wait_until,
)

TASK_COUNT = 20
OUTAGE_S = 15


def list_pilot_pids(cluster):
    paths = cluster.state_directory.glob("data/service*/pilots.json")
    return [entry["pid"] for path in paths for entry in json.loads(path.read_text())]


def run_tasks(*, is_restarted):
    with start_cluster(2, slots=4) as cluster:
        client, directory = cluster.client, Path("project").absolute()
        directory.mkdir()
        cluster.start_pilot("tomo", 2)
        client.submit_tasks("tomo", [["true"]], working_directory=directory)
        client.wait_for_tasks("tomo", timeout_s=30)
        if is_restarted:
            [pid] = list_pilot_pids(cluster)
            os.kill(pid, signal.SIGKILL)
            wait_until(lambda: set(list_pilot_pids(cluster)) - {pid}, "a new process started")
        client.submit_tasks("tomo", [["sh", "-c", "until test -e gate; do sleep 0.1; done"]])
        client.submit_tasks("tomo", create_array(TASK_COUNT, "true", after=(2,)), working_directory=directory)
        directory.rename("unmounted")
        Path("gate").touch()
        time.sleep(OUTAGE_S)
        Path("unmounted").rename(directory)
        poll_until(
            lambda: cluster.count_tasks("tomo", "succeeded") > 2 or cluster.count_tasks("tomo", "failed"), 30
        )
        failed_count = cluster.count_tasks("tomo", "failed")
        return Result(
            not failed_count,
            f"{failed_count} of {TASK_COUNT} tasks failed: {client.get_task('tomo', 3).explanation}",
        )


def check_tasks():
    require_control(run_tasks(is_restarted=False))
    return run_tasks(is_restarted=True)


run_reproduction(check_tasks)
