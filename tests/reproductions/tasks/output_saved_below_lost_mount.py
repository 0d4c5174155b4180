"""A node that has lost the mount of `output_directory` reports output as saved, and nothing tells of its
loss.

Steps: after a first task, a node sees an empty mount point in place of `output_directory`. A task prints
    100,000 bytes. The mount returns. In the control run it is never lost.
Promise: TASK-24, TASK-25 ("output that could not be saved is reported as incomplete").
Expected: the output is readable, or `task wait` and `task show` report its loss.
Got (0.4.0): both report a plain success. `task export --stdout` has exit code 0 and no output for the task,
    and `task logs` says that the file does not exist.
Cause: agent/output/copier.py:253 creates the missing directories on whatever file system is there. The agent
    checks `output_directory` only at its start (agent/shared_paths.py:15).
"""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import restart_in_mount_namespace, run_in_mount_namespace
from support import Result, require_control, run_cli, run_reproduction, start_cluster, wait_until

BYTE_COUNT = 100_000
SCRIPT = f"yes progress | head -c {BYTE_COUNT}; sleep 2; touch printed"


def run_task(*, loses_mount):
    with start_cluster(1) as cluster:
        restart_in_mount_namespace(cluster, ["node0001"])
        cluster.start_pilot("tomo", 1)
        run_cli("task", "submit", "--pilot", "tomo", "--wait", "--", "seq", 10_000, check=True)
        if loses_mount:
            run_in_mount_namespace(
                cluster, "node0001", "mount", "-t", "tmpfs", "tmpfs", cluster.get_output_directory()
            )
        cluster.client.submit_tasks("tomo", [["sh", "-c", SCRIPT]])
        wait_until(Path("printed").exists, "the task printed")
        if loses_mount:
            run_in_mount_namespace(cluster, "node0001", "umount", "--lazy", cluster.get_output_directory())
        summary = cluster.client.wait_for_tasks("tomo", timeout_s=30)
        export = run_cli("task", "export", "--pilot", "tomo", "--stdout", check=True)
    row = json.loads(export.stdout.splitlines()[-1])
    byte_count = len(row["stdout"] or "")
    return Result(
        byte_count == BYTE_COUNT or summary.incomplete_output_count == 1,
        f"the task is {row['state']} with reason={row['reason']} and {summary.incomplete_output_count=}; "
        f"the export has {byte_count} of {BYTE_COUNT} bytes",
    )


def check_output():
    require_control(run_task(loses_mount=False))
    return run_task(loses_mount=True)


run_reproduction(check_output)
