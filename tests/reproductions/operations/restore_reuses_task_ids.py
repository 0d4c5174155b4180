"""A restore reuses task ids, so resubmitted tasks fail on their old results, and an id names another task.

Steps: after `store backup`, the user submits three tasks with a key and a result directory, which succeed,
    and a fourth, which fails. The operator restores the backup, and restarts the agents too. The user repeats
    the keyed submission, submits an unrelated command, and runs `task wait` with the id of the failed task.
    The control run restarts every daemon without a restore.
Promise: STORE-7 (tasks that finished after the backup run again, without failing on a result that they had
    published), TASK-26 (ids are never reused).
Expected: the three tasks succeed. `task wait` does not report a success for the id of the failed task.
Got (0.4.0): all three fail with exit code 127, "result_directory already has 1". The unrelated command gets
    id 4, and `task wait 4` exits with 0.
Cause: the `Restored` record (pilot/queue/task_queue.py:226) leaves `next_id` at the backup's value, and
    pilot/dispatch/free_slots.py:73 moves an earlier result away only for ids below that.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import start_site
from support import Result, create_array, require_control, run_cli, run_reproduction

TASKS = create_array(3, "sh", "-c", "echo done > $NODELEASE_RESULT_DIRECTORY/result")


def check_ids(is_restored):
    with start_site(1, slots=2) as site:
        client = site.client
        site.start_pilot("tomo", 1)
        client.wait_for_tasks("tomo", timeout_s=30)
        backup_path = site.create_backup()
        client.submit_tasks("tomo", TASKS, key="scan", result_directory="results")
        [(failed_id, _)] = client.submit_tasks("tomo", [("false",)]).id_ranges
        client.wait_for_tasks("tomo", timeout_s=30)
        site.stop_daemons(site.processes)
        site.start_daemons(site.nodes)
        if is_restored:
            site.restore_backup(backup_path)
        else:
            site.start_daemons(site.stores + site.schedulers + site.services)
        receipt = client.submit_tasks("tomo", TASKS, key="scan", result_directory="results")
        client.submit_tasks("tomo", [("true",)])
        counts = client.wait_for_tasks("tomo", receipt.id_ranges, timeout_s=60).counts
        exit_code = run_cli("task", "wait", "--pilot", "tomo", failed_id).returncode
        return Result(
            counts["succeeded"] == 3 and exit_code != 0,
            f"{counts['failed']} of the 3 repeated tasks failed; `task "
            f"wait` for {failed_id=} has {exit_code=}",
        )


def check_restore():
    require_control(check_ids(is_restored=False))
    return check_ids(is_restored=True)


run_reproduction(check_restore)
