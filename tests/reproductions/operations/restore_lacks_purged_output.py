"""A restore brings a purged task back as a complete success, but without its output.

Steps: a task succeeds with 20 KB of output. The operator makes a backup, the user purges the task by mistake,
    and the operator restores the backup. The control run has no purge.
Promise: STORE-7 ("a restore puts back what a purge has deleted"), TASK-24 (`show`, `logs` and `wait` report
    lost output).
Expected: the output is back, or `show` and `wait` report it as incomplete.
Got: `wait` reports a plain success, although `show` and `logs` say that the file is missing.
Cause: `create_site_backup` in store/backup.py copies only `archive_directory`. A stream above 4 KiB is in
    `output_directory`, from which `delete_outputs` in pilot/output.py deletes it.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import start_site
from support import Result, get_last_line, require_control, run_reproduction


def check_restore(is_purged):
    with start_site(1, store_count=1) as site:
        site.start_pilot("tomo", 1)
        site.client.submit_tasks("tomo", [("seq", "4000")])
        site.client.wait_for_tasks("tomo", timeout_s=60)
        backup_path = site.create_backup()
        if is_purged:
            site.client.purge_tasks("tomo", None)
        site.restore_backup(backup_path)
        incomplete_count = site.client.wait_for_tasks("tomo", timeout_s=60).incomplete_output_count
        logs = site.run_cli("task", "logs", "--pilot", "tomo", "1", check=False)
        task, line_count = site.client.get_task("tomo", 1), len(logs.stdout.split())
        return Result(
            line_count == 4000 or (task.reason is not None and incomplete_count == 1),
            f"with {is_purged=}, the task is {task.state} with {task.reason=}, `wait` has "
            f"{incomplete_count=}, and `logs` has {line_count=}: {get_last_line(logs.stderr)}",
        )


def check_restores():
    require_control(check_restore(is_purged=False))
    return check_restore(is_purged=True)


run_reproduction(check_restores)
