"""A pilot that the backup lacks starts again at task id 1, so an earlier id names another task.

Steps: a backup is made, and then a pilot is started and accepts a task. After the restore of the backup,
    a pilot of the same name accepts another task.
Promise: STORE-7, and that a task id names one task of a pilot.
Expected: the ids differ.
Got (0.4.0): both are 1.
Cause: a new queue did not skip the ids of earlier generations.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import start_site
from support import Result, create_array, run_reproduction


def run_task(site):
    site.start_pilot("tomo", 1)
    [(task_id, _)] = site.client.submit_tasks("tomo", create_array(1, "true")).id_ranges
    assert site.client.wait_for_tasks("tomo", timeout_s=30).counts["succeeded"] == 1
    return task_id


def check_restore():
    with start_site(1, store_count=1) as site:
        backup_path = site.create_backup()
        undone_id = run_task(site)
        site.restore_backup(backup_path)
        new_id = run_task(site)
        return Result(new_id != undone_id, f"{undone_id=}, {new_id=}")


run_reproduction(check_restore)
