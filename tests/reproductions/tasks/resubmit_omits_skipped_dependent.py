"""`task resubmit --dependents --wait` exits with 0 and does not report a dependent that gets no copy.

Steps: the tasks 1 and 2 fail, which cancels task 3. Task 1 is purged. `task resubmit` repeats task 2, which
    succeeds. `task resubmit --dependents --wait` follows. The control omits the first resubmission.
Promise: TASK-26, CLI-3. docs/tasks.md: "A dependent of a purged, unsuccessful task gets no copy, which the
    command reports."
Expected: the command names task 3, and has exit code 1, as in the control.
Got: "no task to resubmit" and exit code 0, although task 3 has never run.
Cause: `_replace_dependencies` in pilot/queue/resubmissions.py records a skipped dependent only if this call
    copies another of its dependencies, and the empty receipt of `resubmit_tasks` lacks `skipped_id_ranges`.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, create_array, require_control, run_cli, run_reproduction, start_cluster


def check_report(has_earlier_call):
    with start_cluster(1) as cluster:
        cluster.start_pilot("p", 1)
        cluster.client.submit_tasks("p", create_array(2, "test", "-e", "input"))
        run_cli("task", "submit", "--pilot", "p", "--after", "1-2", "--", "true", check=True)
        cluster.client.wait_for_tasks("p", timeout_s=30)
        cluster.client.purge_tasks("p", [1])
        Path("input").touch()
        resubmit = ("task", "resubmit", "--pilot", "p", "--wait")
        if has_earlier_call:
            run_cli(*resubmit, check=True)
        process = run_cli(*resubmit, "--dependents")
        text = process.stderr + process.stdout
        return Result(
            "purged: 3" in text, f"the command has exit code {process.returncode} and prints {text!r}"
        )


def check_reports():
    require_control(check_report(has_earlier_call=False))
    return check_report(has_earlier_call=True)


run_reproduction(check_reports)
