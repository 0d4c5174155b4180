"""After a restore, a cancelled task that has no attempt keeps the published result of its undone success.

Steps: a parent and its dependent have a result directory, and are queued when a backup is made. Both
    succeed, and the backup is restored. The parent fails when it runs again, which cancels the dependent.
    In the control run, they do not run before the restore.
Promise: TASK-22 (only the recorded success is published as `DIR/ID`).
Expected: `DIR` has no result, because no task has succeeded.
Got: `DIR/2` exists. It derives from the parent's earlier result, which has been moved aside.
Cause: only `create_attempt_directory` in agent/containment/attempt_directory.py moves an undone result
    aside, so a task that ends without another attempt keeps it. So does one that `task cancel` ends.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import start_site
from support import Result, require_control, require_setup, run_reproduction

TIMEOUTS = {"heartbeat_interval_s": 1, "node_timeout_s": 4, "pilot_lease_s": 4, "node_lease_s": 12}


def check_results(*, has_run_before_restore):
    with start_site(1, store_count=1, timeouts=TIMEOUTS) as site:
        client = site.client
        site.start_pilot("p", 1)
        client.drain_nodes(site.nodes, grace_s=0)
        command = ("task", "submit", "--pilot", "p", "--result-directory", "results")
        site.run_cli(*command, "--", "test", "!", "-e", "failure")
        site.run_cli(*command, "--after", 1, "--", "sh", "-c", "date > $NODELEASE_RESULT_DIRECTORY/value")
        backup_path = site.create_backup()
        require_setup(client.get_task_summary("p").counts["queued"] == 2, "a task has run before the backup")
        if has_run_before_restore:
            client.resume_nodes(site.nodes)
            client.wait_for_tasks("p", timeout_s=30)
        Path("failure").touch()
        site.restore_backup(backup_path)
        client.resume_nodes(site.nodes)
        client.wait_for_tasks("p", timeout_s=60)
        states = [task.state for task in client.list_tasks("p")]
        require_setup(states == ["failed", "cancelled"], f"the tasks have {states=}")
        published_ids = [path.name for path in Path("results").glob("[0-9]*")]
        return Result(not published_ids, f"the tasks have {states=} and {published_ids=}")


def check_restore():
    require_control(check_results(has_run_before_restore=False))
    return check_results(has_run_before_restore=True)


run_reproduction(check_restore)
