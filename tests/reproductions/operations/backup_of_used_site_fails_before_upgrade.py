"""`store backup` fails while the schedulers are still 0.4.0, if the site has had a job and no archived file.

Steps: a site runs 0.4.0 and one job. The new release makes a backup, as before a rolling upgrade. The control
    is a backup before the job.
Promises: STORE-7, UPG-2.
Expected: exit code 0.
Got: exit code 1, "archive is not mounted here or on most schedulers".
Cause: `is_archive_unused` in store/archive_copies.py requires an event with the sequence number 1. A job or a
    pilot takes a number from the same counter before its event, so the first event of such a site has 2.
Needs: a package index, and $NODELEASE_REPOSITORY, a clone that has the old release.
"""

import os
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import create_site
from support import CLI, Result, require_control, require_setup, run_reproduction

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
    with create_site(1, store_count=1, policy={"urgent_headroom_nodes": 0}) as site:
        site.cli = (python_path, *CLI[1:])
        site.install_site()
        site.start_cluster()
        site.cli = CLI
        require_control(create_backup(site))
        site.client.wait_for_job(site.client.submit_job(["true"], nodes=1, walltime_s=10).id, timeout_s=30)
        return create_backup(site)


run_reproduction(check_backup)
