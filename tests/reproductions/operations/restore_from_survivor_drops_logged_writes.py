"""A restore from the survivor's data directory loses acknowledged tasks that are on the survivor's disk.

Steps: store3 is stopped, so each acknowledged write is in the synced logs of store1 and store2. Clients
    submit tasks. Both members get SIGKILL, as in a power loss, and the disks of store2 and store3 are lost.
    The operator follows "Two disks are lost" in docs/store.md, and restores from a copy of store1's data
    directory. In the control run, store1 gets SIGKILL one second after store2.
Promise: STORE-6, TASK-1. The manual says that only "writes that had not reached it are lost".
Expected: every acknowledged task exists after the restore.
Got (0.4.0): the tasks that were acknowledged in the last 0.1 s are missing, and `store restore` reports
    success.
Cause: store/backup.py:82 restores only `member/snap/db`. etcd acknowledges a write when it is in
    `member/wal`, and commits the database every 100 ms, so the restore drops the end of the log.
"""

import shutil
import signal
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import call_or_none, start_site
from support import Client, Result, TaskSpec, require_control, run_reproduction, wait_until

SUBMITTER_COUNT = 8
TRIAL_COUNT = 3  # The signal can arrive just after a commit of the database.


def submit_until_error(config_path, submitter_index, acknowledged_names):
    with Client(config_path, timeout_s=5) as client:
        for task_index in range(100_000):
            task = TaskSpec(command=("true",), name=f"{submitter_index}-{task_index}")
            if call_or_none(client.submit_tasks, "tomo", [task], export=["PATH"]) is None:
                return
            acknowledged_names.add(task.name)


def check_restore(survivor_delay_s):
    with start_site(1) as site:
        site.start_pilot("tomo", 1)
        site.client.get_task_summary("tomo")
        site.stop_daemons(["store3"])
        site.wait_for_store(["store1", "store2"])
        acknowledged_names = set()
        threads = [
            threading.Thread(target=submit_until_error, args=(site.client_config_path, i, acknowledged_names))
            for i in range(SUBMITTER_COUNT)
        ]
        for thread in threads:
            thread.start()
        wait_until(lambda: len(acknowledged_names) > 300, "300 tasks were acknowledged")
        site.processes["store2"].kill()
        time.sleep(survivor_delay_s)
        site.processes["store1"].kill()
        site.stop_daemons(["store1", "store2", *site.schedulers, *site.services], signal.SIGKILL)
        for thread in threads:
            thread.join()
        site.restore_backup(shutil.copytree(site.get_data_directory("store1"), site.directory / "survivor"))
        lost_names = acknowledged_names - {task.name for task in site.client.list_tasks("tomo")}
        message = f"{len(lost_names)} of {len(acknowledged_names)} acknowledged tasks are missing"
        return Result(not lost_names, f"{message} after the restore from the survivor")


def check_survivor_restore():
    require_control(check_restore(survivor_delay_s=1))
    for _ in range(TRIAL_COUNT):
        if not (result := check_restore(survivor_delay_s=0)).is_correct:
            break
    return result


run_reproduction(check_survivor_restore)
