"""After a restore, a task fails on its own result if it had made that read-only.

Steps: a task of an ordinary user is queued when the operator makes a backup. It writes its result, protects
    it with `chmod -R a-w`, and succeeds. The operator restores the backup, so the task runs again. The
    control is a task of another pilot without the `chmod`.
Promise: STORE-7 (tasks run again, without failing on a result that they had published), TASK-6.
Expected: both tasks succeed again.
Got: each attempt is `not_started` with "Permission denied", and the task fails.
Cause: `create_attempt_directory` in agent/containment/attempt_directory.py moves the undone result with a
    plain rename, which needs write permission on it. `_move_directory` of the publisher handles that case.
"""

import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import start_site
from support import Result, require_control, run_reproduction

SCRIPT = 'echo 42 > "$NODELEASE_RESULT_DIRECTORY/value"'
SCRIPTS = {"control": SCRIPT, "protected": f'{SCRIPT}; chmod -R a-w "$NODELEASE_RESULT_DIRECTORY"'}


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
        for pilot, script in SCRIPTS.items():
            Path(pilot).mkdir()
            shutil.chown(pilot, "nobody")
            site.start_pilot(pilot, 1)
            client.stop_pilot(pilot)
            client.wait_for_pilot_end(pilot, timeout_s=30)
            client.submit_tasks(pilot, [("sh", "-c", script)], result_directory=pilot)
        backup_path = site.create_backup()
        for pilot in SCRIPTS:
            site.start_pilot(pilot, 1)
            require_control(check_task(client, pilot))
        site.restore_backup(backup_path)
        for pilot in SCRIPTS:
            site.start_pilot(pilot, 1)
        require_control(check_task(client, "control"))
        return check_task(client, "protected")


run_reproduction(check_restore)
