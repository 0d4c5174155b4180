"""A backup below `archive_directory` copies its own copy until the path is too long.

Steps: tasks finish, and their pilot stops, which archives their results. The operator writes a backup to
    `archive_directory/backups/`, the directory that survives the loss of any machine and that only root
    reads. The control run writes it elsewhere. Release 0.4.0 accepted both.
Promise: STORE-7, LIM-1.
Expected: the backup succeeds with one copy of each file, or is refused before it writes anything.
Got: it writes hundreds of nested copies of the archive to the shared file system, and then fails.
    Each has the files that precede `backups` in the listing, and none has the others.
Cause: `copy_missing_files` in store/archive_copies.py descends into its own destination.
"""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import start_site
from support import Result, create_array, require_control, run_reproduction, wait_until


def check_backup(site, path):
    process = site.run_cli("store", "backup", path, "--config", site.config_path, check=False)
    # The paths can exceed PATH_MAX.
    names = subprocess.run(("find", path.parent, "-printf", "%f "), capture_output=True).stdout.split()
    subprocess.run(("rm", "-rf", path.parent), check=True)
    copy_count, file_count = names.count(b"store.db.archive"), sum(b".segment" in name for name in names)
    message = f"exit code {process.returncode}, {copy_count=}, {file_count=}: {process.stderr[-80:]}"
    return Result(copy_count <= 1, message)


def check_backups():
    with start_site(1, slots=4, store_count=1) as site:
        site.start_pilot("tomo", 1)
        site.client.submit_tasks("tomo", create_array(20, "head", "-c", "4000", "/dev/urandom"))
        site.client.wait_for_tasks("tomo", timeout_s=60)
        site.client.stop_pilot("tomo")
        wait_until(lambda: list(Path("archive").glob("tomo-*")), "the results were archived")
        require_control(check_backup(site, site.directory / "backups/store.db"))
        return check_backup(site, site.directory / "archive/backups/store.db")


run_reproduction(check_backups)
