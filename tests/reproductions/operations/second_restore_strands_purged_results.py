"""After the restore of an older and then a newer backup, the results of purged tasks are absent.

Steps: four tasks with a result directory are queued in the older backup. They succeed, two are purged, and
    the newer backup is made. The operator restores the older one by mistake, and then the newer one. No task
    starts in between. The control run restores only the newer backup.
Promise: STORE-7, TASK-22, and docs/store.md ("the restore of a newer backup moves it back").
Expected: `DIR/1` to `DIR/4` exist, as at the time of the newer backup.
Got: `DIR/1` and `DIR/2` stay in `DIR/.attempts-p/before-restore-*`, and nothing reports it.
Cause: `ResultRestorer` in pilot/restored_results.py moves aside the results of all unfinished tasks at once,
    but moves back only those of tasks that the restored queue still has.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import start_site
from support import Result, require_control, run_reproduction

TIMEOUTS = {"heartbeat_interval_s": 1, "node_timeout_s": 4, "pilot_lease_s": 4, "node_lease_s": 12}
SUBMIT = ("task", "submit", "--pilot", "p", "--array", "1-4", "--result-directory", "results")


def check_results(site):
    site.run_cli("task", "wait", "--pilot", "p")
    names = sorted(path.parent.name for path in Path("results").glob("[0-9]*/value"))
    displaced_names = sorted(path.name for path in Path("results").glob(".attempts-p/before-restore-*"))
    return Result(names == ["1", "2", "3", "4"], f"the results are {names=}, with {displaced_names=}")


def check_restores():
    with start_site(1, store_count=1, timeouts=TIMEOUTS) as site:
        site.start_pilot("p", 1)
        site.client.drain_nodes(site.nodes, grace_s=0)
        site.run_cli(*SUBMIT, "--", "sh", "-c", "echo 42 > $NODELEASE_RESULT_DIRECTORY/value")
        older_path = site.directory / "older.db"
        site.run_cli("store", "backup", older_path, "--config", site.config_path)
        site.client.resume_nodes(site.nodes)
        site.run_cli("task", "wait", "--pilot", "p")
        site.run_cli("task", "purge", "--pilot", "p", 1, 2)
        newer_path = site.create_backup()
        site.restore_backup(newer_path)
        require_control(check_results(site))
        site.restore_backup(older_path)
        site.run_cli("task", "list", "--pilot", "p")
        site.restore_backup(newer_path)
        return check_results(site)


run_reproduction(check_restores)
