"""Four result directories on one hung file system stop the publication on every other file system.

Steps: four tasks have result directories on one file system, such as one for each scan. It hangs just after
    their nodes have synced them. Then a task with a result directory on a sound disk ends, and another task
    depends on it. In the control run nothing hangs.
Promise: TASK-14, TASK-22.
Expected: the sound directory gets its result, the dependent task runs, and a submission to it is accepted.
Got (0.4.0): the pilot commits nothing for 20 s. Then, for as long as the other file system hangs, the sound
    task is `succeeded` without `DIR/ID`, its dependent does not start, and a submission to the sound
    directory is rejected with exit code 2.
Cause: pilot/publisher.py:105 makes each commit wait for the renames, and pilot/publisher_process.py:15,32
    sends no request at all while four of its processes hang.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from slow_filesystem import mount_slow_filesystem
from support import Result, poll_until, require_control, run_cli, run_reproduction, start_cluster, wait_until

from nodelease import TaskSpec

SCAN_COUNT = 4
NODE_SYNC_S = 3
TIMEOUT_S = 60


def create_waiting_command(path):
    return ("sh", "-c", f"until [ -e {path} ]; do sleep 0.05; done")


def run_workflow(*, hangs):
    with start_cluster(1, slots=8) as cluster, mount_slow_filesystem(cluster) as filesystem:
        client = cluster.client
        cluster.start_pilot("tomo", 1)
        parent = TaskSpec(command=create_waiting_command("parent-released"), key="parent")
        dependent = TaskSpec(command=("touch", "dependent-started"), after=("parent",))
        client.submit_tasks("tomo", [parent, dependent], result_directory="sound")
        for index in range(SCAN_COUNT):
            command = create_waiting_command("scans-released")
            client.submit_tasks("tomo", [command], result_directory=f"shared/scan{index}")
        wait_until(lambda: cluster.count_tasks("tomo", "running") == SCAN_COUNT + 1, "the tasks ran")
        filesystem.set_delays(fsync_s=NODE_SYNC_S)
        Path("scans-released").touch()
        time.sleep(NODE_SYNC_S / 2)
        filesystem.set_delays(fsync_s=900 if hangs else 0)
        time.sleep(NODE_SYNC_S)
        Path("parent-released").touch()
        is_started = poll_until(Path("dependent-started").exists, TIMEOUT_S)
        state, is_published = client.get_task("tomo", 1).state, Path("sound", "1").exists()
        submission = run_cli("task", "submit", "--pilot", "tomo", "--result-directory", "sound", "--", "true")
    return Result(
        is_started and is_published and submission.returncode == 0,
        f"the sound task is {state}, {is_published=}; its dependent {is_started=} within {TIMEOUT_S} s; "
        f"a submission to the sound directory has exit code {submission.returncode}",
    )


def check_workflow():
    require_control(run_workflow(hangs=False))
    return run_workflow(hangs=True)


run_reproduction(check_workflow)
