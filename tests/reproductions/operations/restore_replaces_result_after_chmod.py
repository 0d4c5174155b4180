"""After a restore, a task replaces another pilot's result whose mode or entries have changed since.

Steps: task 1 of the pilot "monday" publishes `results/1`. A task with the same result directory waits in the
    pilot "tuesday". The user runs `chmod -R g+w results/1`. The operator makes a backup and restores it, and
    "tuesday" runs its task 1. The control is task 2 of each pilot, whose `control/2` gets no `chmod`.
Promise: TASK-23 (a task whose `DIR/ID` exists fails), TASK-2 (a recorded result never changes).
Expected: the second task fails, and `results/1` stays that of the first, whose success is in the backup.
Got: both tasks are `succeeded`, and `results/1` has the data of the second.
Cause: `_may_be_foreign` in agent/containment/attempt_directory.py takes the result's `st_ctime` for the time
    of its publication. A `chmod`, a `chgrp` or a new file in the result advances it.
"""

import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import start_site
from support import Result, read_words, require_control, run_reproduction

COMMAND = ("sh", "-c", "echo $0 > $NODELEASE_RESULT_DIRECTORY/value")


def check_result(client, directory, task_id):
    states = [client.get_task(pilot, task_id).state for pilot in ("monday", "tuesday")]
    words = read_words(path := f"{directory}/{task_id}/value")
    return Result(words == ["monday"], f"the tasks are {states}, and {path} has {words}")


def submit_tasks(client, pilot):
    for directory in ("results", "control"):
        client.submit_tasks(pilot, [(*COMMAND, pilot)], result_directory=directory)


def check_restore():
    with start_site(1, store_count=1, policy={"urgent_headroom_nodes": 0}) as site:
        client = site.client
        site.start_pilot("monday", 1, min_nodes=1)
        submit_tasks(client, "monday")
        client.wait_for_tasks("monday", timeout_s=30)
        client.start_pilot("tuesday", 1, min_nodes=1)
        submit_tasks(client, "tuesday")
        time.sleep(2)
        subprocess.run(["chmod", "-R", "g+w", "results/1"], check=True)
        site.restore_backup(site.create_backup())
        client.stop_pilot("monday")
        client.wait_for_tasks("tuesday", timeout_s=70)
        require_control(check_result(client, "control", 2))
        return check_result(client, "results", 1)


run_reproduction(check_restore)
