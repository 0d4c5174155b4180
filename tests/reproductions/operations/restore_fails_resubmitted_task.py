"""After a restore, a task that was resubmitted after the backup fails on the result that it had published.

Steps: a task with a result directory fails, because its input is missing. The operator makes a backup. The
    user supplies the input and runs `task resubmit 1 --wait`, which succeeds and publishes `results/1`. The
    operator restores the backup, so task 1 is `failed` without a copy, and the user resubmits it again. The
    control run has no resubmission between the backup and the restore.
Promise: STORE-7 (tasks that finished after the backup run again, without failing on a result that they had
    published), TASK-23 (a resubmitted task publishes under its original's id).
Expected: the copy succeeds.
Got: it fails with exit code 127, "result_directory already has 1", and so does each further copy.
Cause: `create_launch` in pilot/dispatch/free_slots.py compares the copy's own id with `restored_stop_id`.
    That id follows the skipped ones, but the copy publishes under its original's id, which precedes them.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import start_site
from support import Result, get_last_line, require_control, require_setup, run_cli, run_reproduction

COMMAND = ("sh", "-c", "cp input $NODELEASE_RESULT_DIRECTORY/value")
RESUBMISSION = ("task", "resubmit", "--pilot", "tomo", 1, "--wait")


def check_resubmission(has_earlier_copy):
    with start_site(1, store_count=1) as site:
        client = site.client
        site.start_pilot("tomo", 1)
        client.submit_tasks("tomo", [COMMAND], result_directory="results")
        require_setup(client.wait_for_tasks("tomo", timeout_s=30).counts["failed"] == 1, "task 1 succeeded")
        backup_path = site.create_backup()
        Path("input").write_text("42")
        if has_earlier_copy:
            run_cli(*RESUBMISSION, check=True)
        site.restore_backup(backup_path)
        exit_code = run_cli(*RESUBMISSION).returncode
        *_, copy = client.list_tasks("tomo")
        error = get_last_line(client.read_task_logs("tomo", copy.id, stream="stderr").decode())
        return Result(
            exit_code == 0 and copy.state == "succeeded",
            f"the copy {copy.id} is {copy.state} with {copy.exit_code=} and {error=}",
        )


def check_restore():
    require_control(check_resubmission(has_earlier_copy=False))
    return check_resubmission(has_earlier_copy=True)


run_reproduction(check_restore)
