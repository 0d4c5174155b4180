"""The restore of a backup that was moved without its `FILE.archive` succeeds, and its results are unreadable.

Steps: tasks finish, and their pilot stops. The operator makes a backup and moves only the file. A user
    deletes the pilot by mistake, and the operator restores that file. The control run deletes nothing.
Promise: STORE-7.
Expected: the restore fails and names the missing directory. With that directory, the results are back.
Got: the restore succeeds without a warning, and the results cannot be read.
Cause: nothing in store/backup.py checks that the files which the snapshot names exist.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import call_or_none, start_site
from support import Result, create_array, require_control, run_reproduction, wait_until


def check_restore(is_deleted):
    with start_site(1, slots=4, store_count=1) as site:
        client = site.client
        site.start_pilot("tomo", 1)
        client.submit_tasks("tomo", create_array(20, "head", "-c", "4000", "/dev/urandom"))
        client.wait_for_tasks("tomo", timeout_s=60)
        expected = client.read_task_logs("tomo", 1)
        client.stop_pilot("tomo")
        wait_until(lambda: list(Path("archive").glob("tomo-*")), "the results were archived")
        client.wait_for_pilot_end("tomo", timeout_s=30)
        moved_path = (backup_path := site.create_backup()).rename("moved.db")
        if is_deleted:
            client.delete_pilot("tomo")
            wait_until(lambda: not list(Path("archive").glob("tomo-*")), "the pilot's files were deleted")
            options = ("--config", site.config_path, "--name", site.stores[0], "--data-dir", "restored")
            process = site.run_cli("store", "restore", moved_path, *options, check=False)
            if process.returncode and "moved.db.archive" in process.stderr:
                Path(f"{backup_path}.archive").rename("moved.db.archive")
        site.restore_backup(moved_path)
        is_readable = call_or_none(client.read_task_logs, "tomo", 1) == expected
        return Result(
            is_readable, f"with {is_deleted=}, the restore succeeded, and the result {is_readable=}"
        )


def check_restores():
    require_control(check_restore(is_deleted=False))
    return check_restore(is_deleted=True)


run_reproduction(check_restores)
