"""After a restore, a queued task replaces a result that another pilot published before the backup.

Steps: task 1 of the pilot "monday" succeeds, and publishes `results/1`. The user submits a task with the same
    result directory to the pilot "tuesday", which waits for the node. The operator makes a backup and
    restores it. "monday" stops, and "tuesday" runs its task 1. The control run has no restore.
Promise: TASK-23 (a task whose `DIR/ID` exists fails), TASK-2 (a recorded result never changes).
Expected: the second task fails, and `results/1` stays that of the first, whose success is in the backup.
Got: both tasks are `succeeded`, and `results/1` has the data of the second. The first one's was moved into
    the other pilot's hidden `.attempts-tuesday/`, and nothing reports that.
Cause: `create_launch` in pilot/dispatch/free_slots.py passes `is_restored` for every id below
    `restored_stop_id`, and `wrap_command` in result_directories.py then moves any `DIR/ID` away, whichever
    queue has published it.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import start_site
from support import Result, read_words, require_control, run_reproduction

COMMAND = ("sh", "-c", "echo $0 > $NODELEASE_RESULT_DIRECTORY/value")


def check_results(is_restored):
    with start_site(1, store_count=1, policy={"urgent_headroom_nodes": 0}) as site:
        client = site.client
        site.start_pilot("monday", 1, min_nodes=1)
        client.submit_tasks("monday", [(*COMMAND, "monday")], result_directory="results")
        client.wait_for_tasks("monday", timeout_s=30)
        client.start_pilot("tuesday", 1, min_nodes=1)
        client.submit_tasks("tuesday", [(*COMMAND, "tuesday")], result_directory="results")
        if is_restored:
            site.restore_backup(site.create_backup())
        client.stop_pilot("monday")
        client.wait_for_tasks("tuesday", timeout_s=70)
        states = [client.get_task(pilot, 1).state for pilot in ("monday", "tuesday")]
        words = read_words("results/1/value")
        return Result(words == ["monday"], f"the tasks are {states}, and results/1/value has {words}")


def check_restore():
    require_control(check_results(is_restored=False))
    return check_results(is_restored=True)


run_reproduction(check_restore)
