"""A purge after a backup deletes archive files that the backup needs.

Steps: tasks finish, and their pilot stops, which moves their results to `archive_directory`. The operator
    makes a backup, the user purges the tasks, and the backup is restored. The control run has no purge.
Promise: STORE-7.
Expected: the restored pilot has the results.
Got (0.4.0): "cannot read the segment ... in archive_directory".
Cause: the backup contained only the store, and pilot/log/segments.py deletes the files of purged tasks.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import call_or_none, start_site
from support import Result, create_array, require_control, run_reproduction, wait_until


def check_restore(is_purged):
    with start_site(1, slots=4, store_count=1) as site:
        client = site.client
        site.start_pilot("tomo", 1)
        client.submit_tasks("tomo", create_array(20, "head", "-c", "4000", "/dev/urandom"))
        client.wait_for_tasks("tomo", timeout_s=60)
        expected = client.read_task_logs("tomo", 1)
        client.stop_pilot("tomo")
        wait_until(lambda: list(Path("archive").glob("tomo-*")), "the results were archived")
        client.get_task_summary("tomo")
        backup_path = site.create_backup()
        if is_purged:
            client.purge_tasks("tomo", None)
        site.restore_backup(backup_path)
        is_readable = call_or_none(client.read_task_logs, "tomo", 1) == expected
        return Result(is_readable, f"with {is_purged=}, the restored result {is_readable=}")


def check_purge():
    require_control(check_restore(is_purged=False))
    return check_restore(is_purged=True)


run_reproduction(check_purge)
