"""A restore kills no task, and a new task that never runs gets the result of a task from before the restore.

Steps: a pilot has one node. After `store backup`, the user submits a long task, which gets id 1. The operator
    restores the backup as docs/store.md says, in less than `node_lease_s`. The user submits another command,
    which gets id 1 too. In the control run, the agents are restarted with the restore, which the manual does
    not ask for.
Promise: STORE-7 ("A restore kills what is running"), TASK-1, TASK-3.
Expected: the first task is dead after the restore. The new task runs, and its own exit code is recorded.
Got (0.4.0): the first task runs on. The new task's command never runs, and the task is recorded as
    `succeeded`, with the exit code and the output of the first task.
Cause: a new generation keeps each grant of the backup (scheduler/ledger.py:162 raises only the counter), and
    scheduler/nodes.py:162 fences only a node whose epoch has changed since. The pilot ignores running
    attempts that its log lacks (pilot/dispatch/dispatcher.py:372-376), and renews their lease.
    agent/fence.py:385 takes the `Launch` of the reused task id for a duplicate.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import start_site
from support import Result, require_control, require_setup, run_reproduction, wait_until

FIRST_SCRIPT = "touch first.started; until test -e release; do sleep 0.1; done; touch first.ended; echo first"
SECOND_SCRIPT = "touch second.started; echo second; exit 3"
MAX_RESTORE_S = 22  # Three quarters of the default `node_lease_s`, below which a lease is renewed.


def check_restore(restarts_agents):
    with start_site(1) as site:
        client = site.client
        site.start_pilot("tomo", 1)
        client.wait_for_tasks("tomo", timeout_s=30)
        backup_path = site.create_backup()
        client.submit_tasks("tomo", [("sh", "-c", FIRST_SCRIPT)])
        wait_until(Path("first.started").exists, "the first task had started")
        started_at_s = time.monotonic()
        if restarts_agents:
            site.stop_daemons(site.nodes)
            site.start_daemons(site.nodes)
        site.restore_backup(backup_path)
        client.submit_tasks("tomo", [("sh", "-c", SECOND_SCRIPT)])
        restore_s = time.monotonic() - started_at_s
        require_setup(restore_s < MAX_RESTORE_S, f"{restore_s=:.0f} exceeds {MAX_RESTORE_S=}")
        task_id = client.list_tasks("tomo")[-1].id
        wait_until(
            lambda: client.get_task("tomo", task_id).state != "queued", "the new task had left the queue"
        )
        Path("release").touch()
        client.wait_for_tasks("tomo", timeout_s=30)
        time.sleep(1)
        task, output = client.get_task("tomo", task_id), client.read_task_logs("tomo", task_id)
        has_survived, has_run = Path("first.ended").exists(), Path("second.started").exists()
        return Result(
            not has_survived and has_run and (task.state, output) == ("failed", b"second\n"),
            f"after {restore_s=:.0f}, the first task {has_survived=}; the "
            "new task, whose command exits with 3, "
            f"{has_run=} and is recorded as {task.state} with {output=}",
        )


def check_running_tasks():
    require_control(check_restore(restarts_agents=True))
    return check_restore(restarts_agents=False)


run_reproduction(check_running_tasks)
