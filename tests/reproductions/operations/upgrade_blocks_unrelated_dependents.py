"""After an upgrade, one unreadable former result directory blocks every dependent of an earlier task.

Steps: under 0.4.0, task 1 publishes a result in a project's directory, and task 2 has no result directory.
    The user loses access to the project. The site is upgraded, and the user submits a task `--after 2` and
    purges task 1. The control is a second pilot whose project stays accessible.
Promise: UPG-2 (a rolling upgrade works), TASK-14 (a result directory delays no other task).
Expected: the dependent runs, because task 2 has no result to publish.
Got: it stays queued, "waiting for the result directory of a dependency", and no command unblocks it.
Cause: `Publisher.recover` in pilot/publisher.py sets `unlisted_stop_id` for the whole queue until every
    staging directory of 0.4.0 has been listed. `find_unpublished_task` in pilot/queue/task_queue.py then
    takes any success below it for unpublished. Each restart of the pilot raises that id.
Needs: a package index, and $NODELEASE_REPOSITORY, a clone.
"""

import os
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import create_site
from support import CLI, Result, poll_until, require_control, require_setup, run_reproduction

OLD_COMMIT = "59595cc"


def check_dependent(site, pilot):
    site.run_cli("task", "submit", "--pilot", pilot, "--after", 2, "--", "true")
    site.run_cli("task", "purge", "--pilot", pilot, 1)
    poll_until(lambda: site.client.get_task(pilot, 3).state == "succeeded", 15)
    task = site.client.get_task(pilot, 3)
    return Result(task.state == "succeeded", f"the dependent is {task.state}: {task.explanation}")


def check_upgrade():
    require_setup(repository := os.environ.get("NODELEASE_REPOSITORY"), "NODELEASE_REPOSITORY is not set")
    Path.cwd().chmod(0o755)
    archive_path, python_path = Path("old.tar").absolute(), Path("venv/bin/python").absolute()
    for command in (
        ("git", "-C", repository, "archive", "--prefix=old/", f"--output={archive_path}", OLD_COMMIT),
        (sys.executable, "-m", "venv", "venv"),
        (python_path, "-m", "pip", "install", archive_path),
    ):
        subprocess.run(command, check=True, capture_output=True)
    with create_site(2, store_count=1, admin_user="nobody") as site:
        site.directory.chmod(0o755)
        site.cli = (python_path, *CLI[1:])
        site.install_site()
        site.start_cluster()
        for pilot in ("readable", "unreadable"):
            Path(pilot).mkdir()
            Path(pilot).chmod(0o777)
            site.start_pilot(pilot, 1)
            for options in (("--result-directory", f"{pilot}/results"), ()):
                site.run_cli("task", "submit", "--pilot", pilot, *options, "--wait", "--", "true")
        Path("unreadable").chmod(0o700)
        site.cli = CLI
        for name in site.stores + site.schedulers + site.services + site.nodes:
            site.stop_daemons([name])
            site.start_daemon(name)
            site.wait_for_cluster()
        require_control(check_dependent(site, "readable"))
        return check_dependent(site, "unreadable")


run_reproduction(check_upgrade)
