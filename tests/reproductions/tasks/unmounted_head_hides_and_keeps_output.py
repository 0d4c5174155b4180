"""On head machines that lack the mount of `output_directory`, a saved log reads as empty, and a purge
succeeds without deleting the output.

Steps: a task prints 48,894 bytes, and a request prints 100 lines and reaches its walltime. The scheduler
    and the service hosts then see an empty mount point in place of `output_directory`; in the control run
    they keep the mount. The user reads the request's log and purges the task. The mount returns. The script
    needs root.
Promise: TASK-24, TASK-26, OWN-14.
Expected: both calls do their work or fail.
Got: `urgent logs` prints nothing and has exit code 0. `task purge` has exit code 0, and the file stays.
Cause: scheduler/api/run_logs.py:33 and pilot/output.py:52 take ENOENT for "never written" and "deleted"
    without a look at `.schedulers/`, which only the writers check.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import restart_in_mount_namespace, run_in_mount_namespace
from support import Result, require_control, run_cli, run_reproduction, start_cluster, wait_until

REQUEST = (
    "urgent",
    "request",
    "--id",
    "scan",
    "--nodes",
    1,
    "--deadline",
    "20s",
    "--walltime",
    "2s",
    "--wait",
)


def read_and_purge(*, loses_mount):
    with start_cluster(2) as cluster:
        output_directory = cluster.get_output_directory()
        names = [
            p["name"] for p in cluster.list_processes() if p["name"].startswith(("scheduler", "service"))
        ]
        restart_in_mount_namespace(cluster, names)
        cluster.start_pilot("tomo", 1)
        run_cli("task", "submit", "--pilot", "tomo", "--wait", "--", "seq", 10_000, check=True)
        run_cli(*REQUEST, "--", "sh", "-c", "seq 100; sleep 60")
        wait_until(lambda: len(run_cli("urgent", "logs", "scan").stdout.split()) == 100, "the log was saved")
        if loses_mount:
            run_in_mount_namespace(cluster, names[0], "mount", "-t", "tmpfs", "tmpfs", output_directory)
        logs = run_cli("urgent", "logs", "scan")
        purge = run_cli("task", "purge", "--pilot", "tomo", 1)
        if loses_mount:
            run_in_mount_namespace(cluster, names[0], "umount", "--lazy", output_directory)
        line_count, file_count = len(logs.stdout.split()), len(list(output_directory.glob("tasks/*/*")))
    return Result(
        (logs.returncode != 0 or line_count == 100) and (purge.returncode != 0 or file_count == 0),
        f"`urgent logs` has exit code {logs.returncode} and {line_count} of 100 lines; "
        f"`task purge` has exit code {purge.returncode} and leaves {file_count} files",
    )


def check_output():
    require_control(read_and_purge(loses_mount=False))
    return read_and_purge(loses_mount=True)


run_reproduction(check_output)
