"""A node that has lost the mount of the result directory is never reported, and fails its share of a queue.

Steps: one of 4 nodes sees an empty, writable mount point in place of the result directory's file system. An
    array of tasks of 0.5 s runs for 40 s. In the control run that mount point is read-only, so the tasks
    exit with 1 there. The script needs root.
Promise: TASK-12, TASK-6.
Expected: the node is reported as faulty, and only "the few tasks that reveal a faulty node" fail.
Got: the node gets tasks at its full rate for as long as the queue lasts. Each stays `running` for 2 minutes
    and then fails with exit code 1, although its command has exited with 0. Those failures report no node
    either: in a run of 5 minutes, 157 of 700 tasks had failed.
Cause: pilot/dispatch/dispatcher.py:423 gives `NodeHealth` a success when the outcome arrives. Neither the
    failed renames nor the later failure (pilot/publisher.py:189-191) reach it.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import restart_in_mount_namespace, run_in_mount_namespace
from support import Result, create_array, poll_until, require_control, run_reproduction, start_cluster

SCRIPT = 'sleep 0.5; echo volume > "$NODELEASE_RESULT_DIRECTORY/slice"'
MAX_AFFECTED_TASK_COUNT = 30


def run_array(mount_option):
    with start_cluster(4) as cluster:
        client, directory = cluster.client, Path("shared").absolute()
        directory.mkdir()
        restart_in_mount_namespace(cluster, ["node0001"])
        cluster.start_pilot("tomo", 4)
        run_in_mount_namespace(
            cluster, "node0001", "mount", "-t", "tmpfs", "-o", mount_option, "tmpfs", directory
        )
        client.submit_tasks("tomo", create_array(1000, "sh", "-c", SCRIPT), result_directory="shared/results")
        is_reported = poll_until(lambda: cluster.count_nodes("owned") < 4, 40)
        affected_count = sum(task.node == "node0001" for task in client.list_tasks("tomo"))
    return Result(
        is_reported or affected_count <= MAX_AFFECTED_TASK_COUNT,
        f"{affected_count} tasks have run on the node without the mount, and {is_reported=}",
    )


def check_node_report():
    require_control(run_array("ro"))
    return run_array("rw")


run_reproduction(check_node_report)
