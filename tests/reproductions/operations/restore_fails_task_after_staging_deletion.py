"""After a restore, a task fails on its own result if the user has deleted `DIR/.attempts-PILOT`.

Steps: a task is queued when the operator makes a backup. It succeeds, and its user deletes the hidden
    directory, in which failed attempts accumulate. The operator restores the backup, so the task runs again.
    The control is a task of another pilot, with its own `DIR`, in which nothing is deleted.
Promise: STORE-7 (tasks run again, without failing on a result that they had published).
Expected: both tasks succeed again. Neither exception of docs/tasks.md applies.
Got: the task fails with "result_directory already has 1".
Cause: `_may_be_foreign` in agent/containment/attempt_directory.py takes a result for foreign unless this
    queue's marker exists.
"""

import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import start_site
from support import Result, require_control, run_reproduction

SCRIPT = 'echo 42 > "$NODELEASE_RESULT_DIRECTORY/value"'
PILOTS = ("control", "cleaned")


def check_task(client, pilot):
    client.wait_for_tasks(pilot, timeout_s=150)
    task = client.get_task(pilot, 1)
    return Result(task.state == "succeeded", f"the task of pilot {pilot} is {task.state}: {task.reason}")


def check_restore():
    settings = {"timeouts": {"node_lease_s": 15}, "policy": {"urgent_headroom_nodes": 0}}
    with start_site(2, store_count=1, admin_user="nobody", **settings) as site:
        client = site.client
        site.directory.parent.chmod(0o755)
        site.directory.chmod(0o755)
        for pilot in PILOTS:
            Path(pilot).mkdir()
            shutil.chown(pilot, "nobody")
            site.start_pilot(pilot, 1)
            client.stop_pilot(pilot)
            client.wait_for_pilot_end(pilot, timeout_s=30)
            client.submit_tasks(pilot, [("sh", "-c", SCRIPT)], result_directory=pilot)
        backup_path = site.create_backup()
        for pilot in PILOTS:
            site.start_pilot(pilot, 1)
            require_control(check_task(client, pilot))
        shutil.rmtree("cleaned/.attempts-cleaned")
        site.restore_backup(backup_path)
        for pilot in PILOTS:
            site.start_pilot(pilot, 1)
        require_control(check_task(client, "control"))
        return check_task(client, "cleaned")


run_reproduction(check_restore)
