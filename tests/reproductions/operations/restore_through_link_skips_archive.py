"""A restore that does not find `FILE.archive` reports success, and the restored results are unreadable.

Steps: tasks finish, and their pilot stops. The operator makes a backup, and points the symbolic link
    `latest.db` at it. A user deletes the pilot by mistake, and the operator restores `latest.db`. The
    control run restores the same file by its own name.
Promise: STORE-7.
Expected: the results are back, or the restore fails and names the missing directory.
Got: the restore succeeds without a warning, and the results cannot be read.
Cause: `_restore_archive` in store/backup.py appends `.archive` to the unresolved path, and returns silently
    if that does not exist. Nothing checks that the files which the snapshot names exist.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import call_or_none, start_site
from support import Result, create_array, require_control, run_reproduction, wait_until


def check_restore(uses_link):
    with start_site(1, slots=4, store_count=1) as site:
        client = site.client
        site.start_pilot("tomo", 1)
        client.submit_tasks("tomo", create_array(20, "head", "-c", "4000", "/dev/urandom"))
        client.wait_for_tasks("tomo", timeout_s=60)
        expected = client.read_task_logs("tomo", 1)
        client.stop_pilot("tomo")
        wait_until(lambda: list(Path("archive").glob("tomo-*")), "the results were archived")
        client.wait_for_pilot_end("tomo", timeout_s=30)
        Path("latest.db").symlink_to(backup_path := site.create_backup())
        client.delete_pilot("tomo")
        wait_until(lambda: not list(Path("archive").glob("tomo-*")), "the pilot's files were deleted")
        site.restore_backup(Path("latest.db") if uses_link else backup_path)
        is_readable = call_or_none(client.read_task_logs, "tomo", 1) == expected
        return Result(is_readable, f"with {uses_link=}, the restore succeeded, and the result {is_readable=}")


def check_restores():
    require_control(check_restore(uses_link=False))
    return check_restore(uses_link=True)


run_reproduction(check_restores)
