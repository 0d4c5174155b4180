"""A repeated backup keeps the archive files of a deleted pilot, and a restore puts them back permanently.

Steps: a pilot's tasks are archived, and a backup is made. The pilot is deleted, and the backup is made again
    to the same file, as a nightly job does. That second backup is restored. The control run omits the
    first backup.
Promise: STORE-7 (a backup restores the cluster), TASK-11 (results stay until `pilot delete`).
Expected: the archive has no file of the pilot, which the backup does not contain.
Got: its files, with commands and environments, are back, and no command deletes them. `FILE.archive` also
    grows by every file that the site has ever archived, and a restore copies all of that into the archive.
Cause: `copy_missing_files` in store/archive_copies.py never deletes from the copy, and `_restore_archive` in
    store/backup.py also copies the files that the backup does not refer to.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import start_site
from support import Result, require_control, run_reproduction, wait_until


def list_pilot_files():
    return [path.name for path in Path("archive").glob("p-*")]


def check_archive(*, has_earlier_backup):
    with start_site(1, store_count=1) as site:
        site.start_pilot("p", 1)
        site.run_cli("task", "submit", "--pilot", "p", "--array", "1-3", "--wait", "--", "true")
        site.run_cli("task", "purge", "--pilot", "p", 1)  # A purge archives the remaining tasks.
        wait_until(list_pilot_files, "the tasks were archived")
        if has_earlier_backup:
            site.create_backup()
        site.client.stop_pilot("p")
        wait_until(lambda: site.client.get_pilot("p").state == "ended", "the pilot ended")
        site.client.delete_pilot("p")
        wait_until(lambda: not list_pilot_files(), "the pilot's files were deleted")
        wait_until(
            lambda: any(e.kind == "deleted" for e in site.client.list_events()), "its record was deleted"
        )
        site.restore_backup(site.create_backup())
        file_names, pilots = list_pilot_files(), site.client.list_pilots()
        return Result(not file_names, f"with {pilots=}, the archive has {file_names=}")


def check_restore():
    require_control(check_archive(has_earlier_backup=False))
    return check_archive(has_earlier_backup=True)


run_reproduction(check_restore)
