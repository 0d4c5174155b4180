"""`pilot delete` makes the scheduler delete, as root, files that the pilot's user cannot delete.

Steps: on the shared file system, one user's project directory contains a second user's directory, with mode
    0700 and one file. A task of the first user moves the project directory into
    `output_directory/tasks/QUEUE/`, which that user owns. The user stops and deletes the pilot. The control
    is a task that runs `rm -rf` on it.
Promise: SEC-1 and SEC-2: a user acts only under the user's own account, and on the user's own pilots.
Expected: the second user's file still exists.
Got (0.4.0): it was deleted.
Cause: scheduler/service/cleanup.py:116 calls `shutil.rmtree` as root on a directory whose content the user
    controls. The deletion of run logs in the same module removes only files with a log's name.
"""

import os

from _helpers import ANA, BEN, create_user_directory, run_isolated_reproduction, run_tasks, start_site
from support import Result, poll_until, require_setup


def check_deletion():
    with start_site(2) as site:
        project = create_user_directory(create_user_directory("home", BEN) / "project", BEN)
        path = create_user_directory(project / "private", ANA, 0o700) / "thesis.dat"
        ana, ben = site.create_client(ANA), site.create_client(BEN)
        run_tasks(ana, "other", [["touch", str(path)]])
        descriptor = os.open(path, os.O_RDONLY)
        run_tasks(ben, "tomo", [["rm", "-rf", str(project)], ["seq", "5000"]])
        require_setup(path.exists(), "the control has deleted the file")
        (queue_directory,) = site.output_directory.glob("tasks/tomo-*")
        run_tasks(ben, "tomo", [["mv", str(project), str(queue_directory)]])
        ben.stop_pilot("tomo")
        ben.wait_for_pilot_end("tomo", timeout_s=60)
        ben.delete_pilot("tomo")
        is_deleted = poll_until(lambda: os.fstat(descriptor).st_nlink == 0, 15)
        return Result(not is_deleted, f"after `pilot delete` by {BEN}, the file of {ANA} has {is_deleted=}")


run_isolated_reproduction(check_deletion)
