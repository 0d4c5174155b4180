"""After the `pip install` of an upgrade, a running pilot of 0.3.1 reports successes whose results do not
exist.

Steps: a site runs 0.3.1 from a virtual environment, with a pilot. The operator begins the rolling upgrade of
    docs/administration.md with `pip install` into that environment. Before the service host's turn, a user
    with the old client submits the pilot's first task with a result directory, and a task that depends on it.
    The control run has no `pip install`.
Promise: UPG-2, TASK-22 (a result is published before any client sees the success).
Expected: `results/1` exists when task 1 has succeeded, and task 2 succeeds.
Got (0.4.0): task 1 is `succeeded` without `results/1`, and task 2 stays queued, until the service host
    restarts.
Cause: the old pilot starts `python -m nodelease.agent.publisher` on demand, which is now the new code.
    protocol/publication.py:6 requires four fields for each attempt, and the old pilot sends three. The
    project's upgrade test uses two environments, unlike the manual.
Needs: a package index, and $NODELEASE_REPOSITORY, a clone whose working tree is the new release.
"""

import os
import shutil
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import TIMEOUTS, create_site
from support import CLI, Result, poll_until, require_control, require_setup, run_reproduction

OLD_COMMIT = "6ad696a"
SUBMISSION_SCRIPT = """
from nodelease import Client, TaskSpec
command = ("sh", "-c", "echo 1 > $NODELEASE_RESULT_DIRECTORY/value")
Client().submit_tasks("tomo", [command], result_directory="results")
Client().submit_tasks("tomo", [TaskSpec(command=("cat", "results/1/value"), after=(1,))])
"""


def run_command(*command):
    process = subprocess.run(list(map(str, command)), capture_output=True, text=True)
    require_setup(process.returncode == 0, f"{command=} has failed: {process.stderr[-300:]}")


def check_tasks(old_environment, new_source):
    with create_site(1, store_count=1, timeouts=dict.fromkeys(TIMEOUTS)) as site:
        python_path = shutil.copytree(old_environment, site.directory / "venv", symlinks=True) / "bin/python"
        site.cli = (python_path, *CLI[1:])
        site.install_site()
        site.start_cluster()
        site.run_cli("pilot", "start", "tomo", "--nodes", 1)
        site.run_cli("task", "list", "--pilot", "tomo")
        if new_source:
            run_command(python_path, "-m", "pip", "install", new_source)
        run_command(old_environment / "bin/python", "-c", SUBMISSION_SCRIPT)

        def list_states():
            return [task.state for task in site.client.list_tasks("tomo")]

        is_complete = poll_until(lambda: list_states() == ["succeeded"] * 2, 20)
        return Result(is_complete, f"the tasks are {list_states()}, and {Path('results/1').exists()=}")


def check_upgrade():
    require_setup(repository := os.environ.get("NODELEASE_REPOSITORY"), "NODELEASE_REPOSITORY is not set")
    archive_path, old_environment = Path("old.tar").absolute(), Path("old-venv").absolute()
    run_command("git", "-C", repository, "archive", "--prefix=old/", f"--output={archive_path}", OLD_COMMIT)
    run_command(sys.executable, "-m", "venv", old_environment)
    run_command(old_environment / "bin/python", "-m", "pip", "install", archive_path)
    require_control(check_tasks(old_environment, new_source=None))
    return check_tasks(old_environment, new_source=repository)


run_reproduction(check_upgrade)
