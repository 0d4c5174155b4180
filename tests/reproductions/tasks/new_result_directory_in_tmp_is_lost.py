"""The results of succeeded tasks are deleted if `--result-directory` is a new directory in /tmp.

Steps: `task submit --array 1-4 --result-directory /tmp/NAME`, where NAME does not exist yet, on a local
    cluster. Each task writes a file to `$NODELEASE_RESULT_DIRECTORY`. The pilot is stopped. The control run
    names a new directory in the working directory.
Promise: TASK-22, LIM-13.
Expected: each succeeded task has its `DIR/ID`, or the submission is refused.
Got (0.4.0): the submission is accepted, and all 4 tasks are `succeeded` for good. No `DIR/ID` ever appears,
    `task publish` finds nothing, and `task resubmit` has nothing to repeat. The files are deleted with the
    grant.
Cause: result_directories.py:71 checks only the nearest existing parent, and does not create the directory.
    The task's `mkdir -p` (result_directories.py:51) then creates it in the grant's private /tmp.
"""

import os
import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_control, run_cli, run_reproduction, start_cluster

SCRIPT = 'echo volume > "$NODELEASE_RESULT_DIRECTORY/slice"'


def run_tasks(cluster, pilot, result_directory):
    cluster.start_pilot(pilot, 1)
    options = ("--pilot", pilot, "--array", "1-4", "--result-directory", result_directory)
    if (submission := run_cli("task", "submit", *options, "--", "sh", "-c", SCRIPT)).returncode in (2, 3):
        return Result(pilot != "control", f"the submission is refused: {submission.stderr}")
    run_cli("task", "wait", "--pilot", pilot, "--timeout", "30s")
    run_cli("pilot", "stop", pilot, "--wait", check=True)
    run_cli("task", "publish", "--pilot", pilot, result_directory)
    success_count, file_count = (
        cluster.count_tasks(pilot, "succeeded"),
        len(list(result_directory.rglob("slice"))),
    )
    return Result(file_count == success_count, f"{success_count=}, and {result_directory} has {file_count=}")


def check_results():
    result_directory = Path("/tmp", f"nodelease-results-{os.urandom(6).hex()}")
    try:
        with start_cluster(2) as cluster:
            require_control(run_tasks(cluster, "control", Path("results").absolute()))
            return run_tasks(cluster, "tomo", result_directory)
    finally:
        shutil.rmtree(result_directory, ignore_errors=True)


run_reproduction(check_results)
