"""`store backup` fails while the schedulers are still 0.4.0, if `archive_directory` is empty.

Steps: a site runs 0.4.0, and has archived nothing yet. The new release makes a backup, as before a rolling
    upgrade or after its first step. In the control run, the scheduler is upgraded first.
Promises: STORE-7, UPG-2.
Expected: exit code 0.
Got: exit code 1, "archive is not mounted here or on most schedulers". The snapshot is written, and the advice
    to repeat the backup does not help. A restore is refused too if a purge has emptied such an archive.
Cause: `require_shared_directory` in directory_markers.py takes an empty directory for a mount point, and
    0.4.0 writes no markers. `create_site_backup` and `_restore_archive` in store/backup.py call it.
Needs: a package index, and $NODELEASE_REPOSITORY, a clone that has the old release.
"""

import os
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import create_site
from support import CLI, Result, require_control, require_setup, run_reproduction, wait_until

OLD_COMMIT = "59595cc"


def run_command(*argv):
    process = subprocess.run(argv, capture_output=True, text=True)
    require_setup(process.returncode == 0, f"{argv=} has exit code {process.returncode}: {process.stderr}")


def create_backup(site):
    process = site.run_cli("store", "backup", "store.db", "--config", site.config_path, check=False)
    return Result(process.returncode == 0, f"exit code {process.returncode}: {process.stderr.strip()}")


def check_backup():
    require_setup(repository := os.environ.get("NODELEASE_REPOSITORY"), "NODELEASE_REPOSITORY is not set")
    archive_path, python_path = Path("old.tar").absolute(), Path("venv/bin/python").absolute()
    run_command("git", "-C", repository, "archive", "--prefix=old/", f"--output={archive_path}", OLD_COMMIT)
    run_command(sys.executable, "-m", "venv", "venv")
    run_command(python_path, "-m", "pip", "install", archive_path)
    with create_site(store_count=1) as site:
        site.cli = (python_path, *CLI[1:])
        site.install_site()
        site.start_cluster()
        site.cli = CLI
        result = create_backup(site)
        site.stop_daemons(site.schedulers)
        site.start_daemons(site.schedulers)
        wait_until(Path("archive/.schedulers/scheduler1").exists, "the new scheduler marked the archive")
        require_control(create_backup(site))
        return result


run_reproduction(check_backup)
