"""Clients see a success whose result directory is not published, and a purge then abandons the result.

Steps: an fsync on the result directory's file system takes 8 s. Two tasks end 2 s apart. A client polls until
    both have succeeded, checks `DIR/ID`, and purges them, as a long workflow does to bound its queue. Then
    the file system is fast again. In the control run an fsync takes 1 s.
Promise: TASK-22, TASK-23.
Expected: `DIR/ID` exists when a client sees `succeeded`, and so it also exists after the purge.
Got (0.4.0): `list_tasks` says `succeeded`, with no `reason`, while `DIR/2` does not exist. After the purge it
    is never published, also not by `task publish`.
Cause: pilot/publisher.py:103-105 lets the commit count although the rename has timed out or was not tried
    (results/publisher_process.py:32), and only a wait (pilot/task_service.py:110) shows that.
    pilot/publisher.py:82 drops the pending rename of a purged task.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from slow_filesystem import mount_slow_filesystem
from support import Result, poll_until, require_control, run_reproduction, start_cluster, wait_until

SCRIPT = 'sleep "$1"; echo volume > "$NODELEASE_RESULT_DIRECTORY/slice"'


def run_tasks(fsync_s):
    with start_cluster(2) as cluster, mount_slow_filesystem(cluster) as filesystem:

        def list_unpublished_ids():
            directory = filesystem.backing_directory / "results"
            return [task_id for task_id in (1, 2) if not (directory / str(task_id) / "slice").exists()]

        client = cluster.client
        cluster.start_pilot("tomo", 2)
        filesystem.set_delays(fsync_s=fsync_s)
        tasks = [["sh", "-c", SCRIPT, "sh", duration_s] for duration_s in ("0", "2")]
        client.submit_tasks("tomo", tasks, result_directory="shared/results")
        wait_until(lambda: len(client.list_tasks("tomo", state="succeeded")) == 2, "both succeeded", 90)
        premature_ids = list_unpublished_ids()
        client.purge_tasks("tomo", [1, 2])
        filesystem.set_delays()
        poll_until(lambda: not list_unpublished_ids(), 20)
        client.publish_results("tomo", "shared/results")
        abandoned_ids = list_unpublished_ids()
    return Result(
        not premature_ids and not abandoned_ids,
        f"succeeded without DIR/ID: {premature_ids}; still without it 20 s after the purge: {abandoned_ids}",
    )


def check_publication():
    require_control(run_tasks(fsync_s=1))
    return run_tasks(fsync_s=8)


run_reproduction(check_publication)
