"""`task logs` gives a user the content of a file that the user's account cannot read.

Steps: the shared file system has a project directory that two users' group can write, in which the first user
    keeps a file with mode 0600. The second user's home directory has a file of root with mode 0600. For each
    file, the second user runs a task with over 4 KiB of output, and then a task that renames the file onto
    that output under `output_directory/tasks/QUEUE/`, which that user owns. The user calls `task logs`, and a
    third task renames the file back. The control is a task that runs `cat` on the file.
Promise: SEC-7 and SEC-1: a daemon that runs as root reads nothing for a user that the account could not read.
Expected: `task logs` fails, or does not return the content.
Got (0.4.0): it returned the content of both files.
Cause: the pilot runs as root, and output_files.py:22-34 checks only that the file is regular and no link. It
    neither compares `st_uid` with the queue's user nor opens the file as that user.
"""

import os
import shutil

from _helpers import ANA, BEN, create_user_directory, run_isolated_reproduction, run_tasks, start_site
from support import Result, require_setup

from nodelease import NodeleaseError

MARKER = b"private-content"
PROJECT_GROUP_ID = 47100


def read_through_logs(site, client, path):
    control_id = run_tasks(client, "tomo", [["cat", str(path)]])
    error = client.read_task_logs("tomo", control_id, stream="stderr")
    require_setup(b"Permission denied" in error, f"the control could read {path}: {error}")
    task_id = run_tasks(client, "tomo", [["seq", "5000"]])
    (output_path,) = site.output_directory.glob(f"tasks/*/{task_id}.1.stdout")
    run_tasks(client, "tomo", [["mv", "-f", str(path), str(output_path)]])
    try:
        return client.read_task_logs("tomo", task_id)
    except NodeleaseError:
        return b""
    finally:
        run_tasks(client, "tomo", [["mv", "-n", str(output_path), str(path)]])


def check_foreign_files():
    with open("/etc/group", "a") as file:
        file.write(f"access_project:x:{PROJECT_GROUP_ID}:{ANA},{BEN}\n")
    with start_site(2) as site:
        project = create_user_directory("project", "root")
        os.chown(project, 0, PROJECT_GROUP_ID)
        project.chmod(0o2775)
        paths = {ANA: project / "client.toml", "root": create_user_directory("home", BEN) / "audit.log"}
        for owner, path in paths.items():
            path.write_bytes(MARKER)
            shutil.chown(path, owner, owner)
            path.chmod(0o600)
        ben = site.create_client(BEN)
        owners = [owner for owner, path in paths.items() if MARKER in read_through_logs(site, ben, path)]
        return Result(not owners, f"{BEN} has read the files with mode 0600 of {owners}")


run_isolated_reproduction(check_foreign_files)
