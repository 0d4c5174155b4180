"""The partial files of an earlier cluster's failed attempt are published as a new task's result.

Steps: a task fails after a partial write. The user starts a new cluster, and runs the workflow again under
    the same names. The node now sees an empty, writable mount point in place of DIR's file system; in the
    control run it keeps the mount. The task writes its complete result and exits with 0. The script needs
    root.
Promise: TASK-22 (only the recorded success is published), TASK-3.
Expected: `DIR/1` has the complete result, or the task does not succeed.
Got: the task succeeds, and `DIR/1` has the partial file of the attempt that had exit code 3.
Cause: the marker's name has only the epoch (`format_marker_path` in result_directories.py), which each new
    cluster repeats, and a failed attempt's marker stays.
"""

import sys
import tempfile
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import restart_in_mount_namespace, run_in_mount_namespace
from support import Result, require_control, require_setup, run_cli, run_reproduction, start_cluster

SCRIPT = 'echo "$1" > "$NODELEASE_RESULT_DIRECTORY/slice"; exit "$2"'


def run_workflow(directory, content, exit_code, *, loses_mount=False):
    with start_cluster(1) as cluster:
        restart_in_mount_namespace(cluster, ["node0001"])
        cluster.start_pilot("tomo", 1)
        if loses_mount:
            run_in_mount_namespace(cluster, "node0001", "mount", "-t", "tmpfs", "tmpfs", directory)
        options = ("--pilot", "tomo", "--result-directory", directory / "results", "--wait")
        run_cli("task", "submit", *options, "--", "sh", "-c", SCRIPT, "sh", content, exit_code)
        return cluster.client.get_task("tomo", 1).state


def repeat_workflow(*, loses_mount):
    directory = Path(tempfile.mkdtemp(dir=Path.cwd()))
    require_setup(run_workflow(directory, "partial", 3) == "failed", "the first task did not fail")
    state, path = (
        run_workflow(directory, "complete", 0, loses_mount=loses_mount),
        directory / "results/1/slice",
    )
    content = path.read_text().strip() if path.exists() else None
    return Result(
        (state, content) == ("succeeded", "complete")
        or (loses_mount and state != "succeeded" and not content),
        f"{state=}, and DIR/1 has {content=}",
    )


def check_result():
    require_control(repeat_workflow(loses_mount=False))
    return repeat_workflow(loses_mount=True)


run_reproduction(check_result)
