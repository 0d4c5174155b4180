"""After the restore of a backup, tasks stay `running` for good although no process runs.

Steps: a backup is made while 4 tasks are queued for a stopped pilot. The pilot is started, and the tasks run.
    The restore follows docs/store.md: the scheduler, the service hosts and the store are stopped, the file is
    restored, and they are started again. The tasks end while those are stopped; in the control run, just
    before. The pilot is started again.
Promise: STORE-7, TASK-1, TASK-2.
Expected: the 4 tasks run again, and succeed.
Got (0.4.0): they are reported as `running`, but no process starts, so they hold their slots until the node is
    taken from the pilot, and `task wait` does not return. `task cancel` does not end them either.
Cause: the restored queue issues attempt 1 again. agent/fence.py:385 drops a `Launch` without an answer if the
    node has an unconfirmed outcome with that attempt id, and agent/outcome_delivery.py:29 ignores its epoch.
"""

import os
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import (
    Result,
    create_array,
    poll_until,
    read_words,
    require_control,
    run_cli,
    run_reproduction,
    start_cluster,
    wait_until,
)

TASK_COUNT = 4
HEAD_NAMES = ("scheduler1", "service1", "service2", "store1")
SCRIPT = "echo $NODELEASE_TASK_ID >> starts; until [ -e released ]; do sleep 0.05; done"
TIMEOUT_S = 60


def restore_backup(*, ends_during_outage):
    with start_cluster(1, slots=TASK_COUNT) as cluster:
        site_option = ("--config", cluster.state_directory / "site.toml")
        data_directory = cluster.state_directory / "data" / "store1"
        cluster.start_pilot("tomo", 1)
        run_cli("pilot", "stop", "tomo", "--wait", check=True)
        cluster.client.submit_tasks("tomo", create_array(TASK_COUNT, "sh", "-c", SCRIPT))
        run_cli("store", "backup", "store.db", *site_option, check=True)
        cluster.start_pilot("tomo", 1)
        wait_until(lambda: len(read_words("starts")) == TASK_COUNT, "the tasks started")
        if not ends_during_outage:
            Path("released").touch()
            cluster.client.wait_for_tasks("tomo", timeout_s=30)
            time.sleep(1)
        for name in HEAD_NAMES:
            os.kill(cluster.get_pid(name), signal.SIGTERM)
        wait_until(lambda: all(p["name"] not in HEAD_NAMES for p in cluster.list_processes()), "they exited")
        Path("released").touch()
        data_directory.rename("former-store")
        run_cli(
            "store",
            "restore",
            "store.db",
            *site_option,
            "--name",
            "store1",
            "--data-dir",
            data_directory,
            check=True,
        )
        cluster.run_local("start", *reversed(HEAD_NAMES))
        cluster.start_pilot("tomo", 1)
        is_finished = poll_until(lambda: cluster.count_tasks("tomo", "succeeded") == TASK_COUNT, TIMEOUT_S)
        counts, start_count = (
            cluster.client.get_task_summary("tomo").counts,
            len(read_words("starts")) - TASK_COUNT,
        )
        cluster.client.cancel_tasks("tomo")
        is_cancellable = poll_until(lambda: cluster.count_tasks("tomo", "running") == 0, 10)
    return Result(
        is_finished, f"{TIMEOUT_S} s after the restore: {counts}, {start_count=}, {is_cancellable=}"
    )


def check_restore():
    require_control(restore_backup(ends_during_outage=False))
    return restore_backup(ends_during_outage=True)


run_reproduction(check_restore)
