"""A task whose result directory is a drop box stays `running` for ever, and cannot be cancelled.

Steps: a user submits a task with `--result-directory DIR`, where DIR belongs to another user and has mode
    1733: everybody may add entries, and only its owner lists them. The submission is accepted. The user
    waits, and then cancels the task. In the control run DIR has mode 1777. No fault is needed.
Promise: TASK-2, TASK-7, TASK-26; docs/tasks.md ("`task cancel` ends it").
Expected: the submission is rejected or the task finishes, at the latest by its cancellation.
Got: `DIR/1` is published, but the task stays `running`, also after `task cancel` has succeeded. So its
    dependents never start, and its pilot cannot be deleted without force. Any lasting error of the
    directory's fsync has the same effect.
Cause: agent/publisher.py:36 withholds the success, because result_directories.py:110 cannot open DIR for its
    fsync. The check at the submission (line 73) does not require that. pilot/publisher.py:187 applies a
    cancellation only after a failed rename.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import ANA, BEN, create_user_directory, run_isolated_reproduction, start_site
from support import Result, poll_until, require_control

from nodelease import NodeleaseError

COMMAND = ["sh", "-c", 'echo volume > "$NODELEASE_RESULT_DIRECTORY/slice"']


def run_task(site, pilot, mode):
    directory, client = create_user_directory(pilot, BEN, mode), site.create_client(ANA)
    client.start_pilot(pilot, 1)
    try:
        client.submit_tasks(pilot, [COMMAND], result_directory=directory)
    except NodeleaseError as error:
        return Result(mode != 0o1777, f"the submission is rejected: {error}")
    if not poll_until(lambda: client.get_task(pilot, 1).state not in ("queued", "running"), 15):
        client.cancel_tasks(pilot, [1])
        poll_until(lambda: client.get_task(pilot, 1).state != "running", 15)
    task, is_published = client.get_task(pilot, 1), (directory / "1/slice").exists()
    return Result(
        task.state != "running" and is_published == (task.state == "succeeded"),
        f"{is_published=}, and the task is {task.state}: {task.explanation}",
    )


def check_task():
    with start_site(2) as site:
        require_control(run_task(site, "readable", 0o1777))
        return run_task(site, "dropbox", 0o1733)


run_isolated_reproduction(check_task)
