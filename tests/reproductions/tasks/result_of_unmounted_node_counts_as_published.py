"""A result that the pilot cannot find counts as published, so the wait succeeds and the dependent runs
without it.

Steps: one task publishes its result. Its node then sees an empty, writable mount point in place of that file
    system; in the control run it keeps the mount. A second task writes its result there and exits with 0, and
    a third depends on it. The script needs root.
Promise: TASK-22, TASK-23.
Expected: task 2 has its `DIR/2`, or the wait reports that it is not published and the dependent does not
    start.
Got (0.4.0): `task wait` has exit code 0 and the dependent runs, but `DIR/2` never exists.
Cause: result_directories.py:100 takes an attempt's missing directory for one that the task has removed,
    although the node has just seen and synced it.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import restart_in_mount_namespace, run_in_mount_namespace
from support import Result, require_control, run_cli, run_reproduction, start_cluster

SUBMISSION = ("task", "submit", "--pilot", "tomo")
COMMAND = ("sh", "-c", 'echo volume > "$NODELEASE_RESULT_DIRECTORY/slice"')


def run_workflow(*, loses_mount):
    with start_cluster(1) as cluster:
        restart_in_mount_namespace(cluster, ["node0001"])
        cluster.start_pilot("tomo", 1)
        run_cli(*SUBMISSION, "--result-directory", "shared/results", "--wait", "--", *COMMAND, check=True)
        if loses_mount:
            run_in_mount_namespace(
                cluster, "node0001", "mount", "-t", "tmpfs", "tmpfs", Path("shared").absolute()
            )
        run_cli(*SUBMISSION, "--result-directory", "shared/results", "--", *COMMAND, check=True)
        run_cli(*SUBMISSION, "--after", 2, "--", "touch", "started", check=True)
        wait = run_cli("task", "wait", "--pilot", "tomo", "--timeout", "20s")
        is_published, has_dependent_run = Path("shared/results/2/slice").exists(), Path("started").exists()
    return Result(
        is_published or (loses_mount and wait.returncode != 0 and not has_dependent_run),
        f"{wait.stdout} with exit code {wait.returncode}; {is_published=}, {has_dependent_run=}",
    )


def check_workflow():
    require_control(run_workflow(loses_mount=False))
    return run_workflow(loses_mount=True)


run_reproduction(check_workflow)
