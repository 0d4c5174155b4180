"""`task resubmit ID --wait` exits with 0 although the task has never succeeded, and cannot run it again.

Steps: a task fails. It is resubmitted, and the copy runs for 60 s. The command is repeated with --wait, as
    after Ctrl-C or exit code 4. Then the copy is cancelled, and the command is repeated again. The control
    run resubmits another failing task with --wait, which exits with 1.
Promise: CLI-3 (0 is success, and 1 is failed or cancelled work), CALL-3 and TASK-26.
Expected: no exit code 0 before a copy has succeeded. A repeat waits for the existing copy or makes a new one.
Got (0.4.0): both repeats print "no task to resubmit" and exit with 0 at once, so `resubmit --wait && merge`
    merges without the result. After the cancellation, neither the original nor the copy can be resubmitted.
Cause: pilot/queue/resubmissions.py:67 omits a task that has a copy from the receipt, whatever the copy's
    state, and cli/task_display.py:59,87 takes an empty wait for a success.
"""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_setup, run_cli, run_reproduction, start_cluster, wait_until
from usage._helpers import PILOT, run_task


def resubmit_task(task_id):
    """Return the exit code of `task resubmit --wait`, or None if it still waits after 8 s."""
    try:
        return run_cli("task", "resubmit", "--pilot", PILOT, task_id, "--wait", timeout_s=8).returncode
    except subprocess.TimeoutExpired:
        return None


def check_exit_codes():
    with start_cluster(2) as cluster:
        cluster.start_pilot(PILOT, 1)
        run_task("--", "sh", "-c", "test -e input && sleep 60")
        run_task("--", "false")
        require_setup(resubmit_task(2) == 1, "the control run does not have exit code 1")
        Path("input").touch()
        run_cli("task", "resubmit", "--pilot", PILOT, 1, check=True)
        wait_until(lambda: cluster.count_tasks(PILOT, "running"), "the copy ran")
        exit_codes = {"copy is running": resubmit_task(1)}
        run_cli("task", "cancel", "--pilot", PILOT, "--all", check=True)
        wait_until(lambda: cluster.count_tasks(PILOT, "cancelled"), "the copy was cancelled")
        exit_codes["copy is cancelled"] = resubmit_task(1)
        require_setup(not cluster.count_tasks(PILOT, "succeeded"), "a task has succeeded")
        return Result(0 not in exit_codes.values(), f"no task has succeeded, and {exit_codes=}")


run_reproduction(check_exit_codes)
