"""After the restore of an older and then a newer backup, `DIR/ID` is not the recorded attempt's result.

Steps: a task is queued in the older backup, and has succeeded in the newer one. It writes one random value to
    its stdout and its result directory. The operator restores the older backup, the task succeeds again, and
    the operator restores the newer one. The control run restores only the newer backup.
Promise: TASK-22 (only the recorded success is published), TASK-2, and docs/store.md ("the restore of a newer
    backup moves it back").
Expected: `DIR/1` has the value that `task logs` prints.
Got: it has that of the undone attempt. The recorded one stays in `DIR/.attempts-p/before-restore-*`.
Cause: `_list_moves` in pilot/restored_results.py takes any existing `DIR/ID` for the recorded success.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import start_site
from support import Result, read_words, require_control, run_reproduction

TIMEOUTS = {"heartbeat_interval_s": 1, "node_timeout_s": 4, "pilot_lease_s": 4, "node_lease_s": 12}
SCRIPT = "tee $NODELEASE_RESULT_DIRECTORY/value < /proc/sys/kernel/random/uuid"
SUBMIT = ("task", "submit", "--pilot", "p", "--result-directory", "results")


def check_result(site):
    site.run_cli("task", "wait", "--pilot", "p")
    recorded = site.run_cli("task", "logs", "--pilot", "p", 1).stdout.split()
    published = read_words("results/1/value")
    return Result(published == recorded, f"the task has {recorded=} and {published=}")


def check_restores():
    with start_site(1, store_count=1, timeouts=TIMEOUTS) as site:
        site.start_pilot("p", 1)
        site.client.drain_nodes(site.nodes, grace_s=0)
        site.run_cli(*SUBMIT, "--", "sh", "-c", SCRIPT)
        older_path = site.directory / "older.db"
        site.run_cli("store", "backup", older_path, "--config", site.config_path)
        site.client.resume_nodes(site.nodes)
        site.run_cli("task", "wait", "--pilot", "p")
        newer_path = site.create_backup()
        site.restore_backup(newer_path)
        require_control(check_result(site))
        site.restore_backup(older_path)
        site.client.resume_nodes(site.nodes)
        site.run_cli("task", "wait", "--pilot", "p")
        site.restore_backup(newer_path)
        return check_result(site)


run_reproduction(check_restores)
