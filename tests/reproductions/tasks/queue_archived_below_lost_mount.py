"""A service host that lacks the mount of `archive_directory` takes the only copy of a queue's accepted tasks.

Steps: service1 sees an empty mount point in place of `archive_directory`; in the control run it has the
    mount. Its pilot accepts 100 tasks, which stay queued, and a purge of an earlier task makes a snapshot.
    Then service1 is lost with its disk, and the pilot moves to service2.
Promise: TASK-1, STORE-11. A missing mount breaks ASM-5 for a time, but nothing detects it.
Expected: the 100 tasks survive, as they do if `archive_directory` is missing or read-only.
Got (0.4.0): each new process of the pilot exits with "cannot read the segment", so all of its tasks and
    results are unreachable for good.
Cause: pilot/log/segments.py:75 accepts any writable directory as the archive, and pilot/log/queue_log.py:129
    then deletes the log, which has the only other copy, also of unfinished tasks.
"""

import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import restart_in_mount_namespace, run_in_mount_namespace, stop_daemons
from support import (
    Result,
    create_array,
    require_control,
    require_setup,
    run_cli,
    run_reproduction,
    start_cluster,
)

from nodelease import Client, NodeleaseError

TASK_COUNT = 100


def lose_service_host(*, lacks_mount):
    with start_cluster(1) as cluster:
        client, archive_directory = (
            Client(cluster.config_path, timeout_s=60),
            cluster.state_directory / "archive",
        )
        restart_in_mount_namespace(cluster, ["service1"])
        if lacks_mount:
            run_in_mount_namespace(cluster, "service1", "mount", "-t", "tmpfs", "tmpfs", archive_directory)
        cluster.start_pilot("tomo", 1)
        run_cli("task", "submit", "--pilot", "tomo", "--wait", "--", "true", check=True)
        require_setup(
            (cluster.state_directory / "data/service1/pilot-tomo.log").exists(), "service1 has no pilot"
        )
        client.submit_tasks("tomo", create_array(TASK_COUNT, "sleep", "900"))
        client.purge_tasks("tomo", [1])
        stop_daemons(cluster, ["service1"], signal.SIGKILL)
        try:
            task_count = len(client.list_tasks("tomo"))
        except NodeleaseError as error:
            log_lines = (cluster.state_directory / "data/service2/pilot-tomo.log").read_text().splitlines()
            causes = [line[-200:] for line in log_lines if "cannot read" in line]
            return Result(
                False, f"`task list` raises {type(error).__name__} after 60 s; the pilot logs {causes[-1:]}"
            )
    return Result(task_count == TASK_COUNT, f"{task_count} of {TASK_COUNT} tasks exist")


def check_queue():
    require_control(lose_service_host(lacks_mount=False))
    return lose_service_host(lacks_mount=True)


run_reproduction(check_queue)
