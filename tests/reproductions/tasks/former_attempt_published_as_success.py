"""The partial files of a deleted pilot's failed attempt are published as a new task's result.

Steps: a task fails after a partial write. The user deletes the pilot, runs `rm -rf DIR/*`, which leaves
    `DIR/.attempts-PILOT`, and starts the workflow again under the same names. The node now sees an empty,
    writable mount point in place of DIR's file system; in the control run it keeps the mount. The task
    writes its complete result and exits with 0. The script needs root.
Promise: TASK-22 (only the recorded success is published), TASK-3.
Expected: `DIR/1` has the complete result, or the task does not succeed.
Got: the task succeeds, and `DIR/1` has the partial file of the attempt that had exit code 3.
Cause: result_directories.py:95 identifies an attempt by `PILOT/ID.ATTEMPT`, which a later queue of that
    name repeats, and only the node deletes a former directory of that name (line 51). Likewise line 143
    takes any existing `DIR/ID` for the attempt's own earlier publication.
"""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import restart_in_mount_namespace, run_in_mount_namespace
from support import (
    Result,
    require_control,
    require_setup,
    run_cli,
    run_reproduction,
    start_cluster,
    wait_until,
)

SUBMISSION = ("task", "submit", "--pilot", "tomo", "--result-directory", "shared/results", "--wait", "--")
SCRIPT = 'echo "$1" > "$NODELEASE_RESULT_DIRECTORY/slice"; exit "$2"'


def repeat_workflow(*, loses_mount):
    with start_cluster(1) as cluster:
        client = cluster.client
        restart_in_mount_namespace(cluster, ["node0001"])
        cluster.start_pilot("tomo", 1)
        failure = run_cli(*SUBMISSION, "sh", "-c", SCRIPT, "sh", "partial", 3)
        require_setup(failure.returncode == 1, f"the first task did not fail: {failure}")
        client.stop_pilot("tomo")
        wait_until(lambda: client.get_pilot("tomo").state == "ended", "the pilot ended")
        run_cli("pilot", "delete", "tomo", check=True)
        subprocess.run("rm -rf shared/results/*", shell=True, check=True)
        cluster.start_pilot("tomo", 1)
        if loses_mount:
            directory = Path("shared").absolute()
            run_in_mount_namespace(cluster, "node0001", "mount", "-t", "tmpfs", "tmpfs", directory)
        submission = run_cli(*SUBMISSION, "sh", "-c", SCRIPT, "sh", "complete", 0)
        state, path = client.get_task("tomo", 1).state, Path("shared/results/1/slice")
        content = path.read_text().strip() if path.exists() else None
    return Result(
        (state, content) == ("succeeded", "complete")
        or (loses_mount and state != "succeeded" and not content),
        f"`task submit --wait` has exit code {submission.returncode}, {state=}, and DIR/1 has {content=}",
    )


def check_result():
    require_control(repeat_workflow(loses_mount=False))
    return repeat_workflow(loses_mount=True)


run_reproduction(check_result)
