"""After the restore of an older and then a newer backup, a task has succeeded, but its result is absent.

Steps: a task with a result directory is queued in the older backup, and has succeeded in the newer one. The
    operator restores the older one by mistake, and the task starts again. The operator then restores the
    newer one, and a dependent reads the result. The control run restores only the newer backup.
Promise: TASK-22 (a success is published before any client or dependent sees it), STORE-7.
Expected: `DIR/1` exists, or the task does not count as succeeded.
Got: `task wait` exits with 0, and the dependent runs without `DIR/1`. `task publish` does not repair it.
Cause: `create_attempt_directory` in agent/containment/attempt_directory.py moves the earlier result aside
    when the new attempt starts, and not when that succeeds. Nothing moves it back.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import start_site
from support import Result, read_words, require_control, run_reproduction, wait_until

TIMEOUTS = {"heartbeat_interval_s": 1, "node_timeout_s": 4, "pilot_lease_s": 4, "node_lease_s": 12}
SCRIPT = "echo 1 >> starts; test ! -e slow || sleep 100; echo 42 > $NODELEASE_RESULT_DIRECTORY/value"
SUBMIT = ("task", "submit", "--pilot", "p")


def check_result(site):
    wait_exit_code = site.run_cli("task", "wait", "--pilot", "p", 1, "--timeout", 5, check=False).returncode
    if wait_exit_code:
        return Result(True, f"the task does not count as succeeded: {wait_exit_code=}")
    site.run_cli("task", "publish", "--pilot", "p", "results")
    site.run_cli(*SUBMIT, "--after", 1, "--wait", "--", "sh", "-c", "cat results/*/value > inputs; true")
    inputs = read_words("inputs")
    return Result(inputs == ["42"], f"the task has succeeded, and its dependent has read {inputs=}")


def check_restores():
    with start_site(1, store_count=1, timeouts=TIMEOUTS) as site:
        site.start_pilot("p", 1)
        site.client.drain_nodes(site.nodes, grace_s=0)
        site.run_cli(*SUBMIT, "--result-directory", "results", "--", "sh", "-c", SCRIPT)
        older_path = site.directory / "older.db"
        site.run_cli("store", "backup", older_path, "--config", site.config_path)
        site.client.resume_nodes(site.nodes)
        site.run_cli("task", "wait", "--pilot", "p")
        newer_path = site.create_backup()
        site.restore_backup(newer_path)
        require_control(check_result(site))
        Path("slow").touch()
        site.restore_backup(older_path)
        site.client.resume_nodes(site.nodes)
        wait_until(lambda: len(read_words("starts")) == 2, "the task started again", 60)
        site.restore_backup(newer_path)
        return check_result(site)


run_reproduction(check_restores)
