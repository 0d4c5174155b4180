"""Reads of a hung `archive_directory` stop a pilot's commits, so that none of its tasks starts or ends.

Steps: a pilot has archived tasks, and runs short ones. The archive's file server hangs. Users ask for the
    logs of archived tasks, as many as the pilot has threads (4 plus the host's cores, at most 32). A user
    then submits 3,000 tasks. The control run has no calls for logs.
Promise: STORE-11 (without a writable archive, tasks stay in the store), TASK-14.
Expected: only the calls for the archived logs wait. The submission succeeds, and the queue runs on.
Got (0.4.0): the submission ends with `unavailable`. After those that were already admitted, no task starts
    until the server is back. The pilot keeps its lease and its idle nodes.
Cause: pilot/log/storage.py:77 reads the archive in the event loop's default threads. A batch above 256 KiB is
    compressed in the same pool (pilot/log/queue_log.py:156), and every later commit waits behind it.
Needs: root and /dev/fuse.
"""

import contextlib
import secrets
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import call_or_none
from slow_filesystem import mount_slow_filesystem
from support import (
    Client,
    Result,
    create_array,
    read_words,
    require_control,
    run_reproduction,
    start_cluster,
    wait_until,
)

READ_COUNT, OBSERVATION_S = 32, 10
WINDOW_DRAIN_S = 30  # Tasks whose admission is committed still start.


def check_progress(read_count):
    with start_cluster(2, slots=4) as cluster, contextlib.ExitStack() as stack:
        archive_directory = cluster.state_directory / "archive"
        filesystem = stack.enter_context(mount_slow_filesystem(cluster, archive_directory))
        cluster.start_pilot("tomo", 2)
        cluster.client.submit_tasks("tomo", create_array(1000, "head", "-c", "4000", "/dev/urandom"))
        cluster.client.wait_for_tasks("tomo", timeout_s=60)
        wait_until(
            lambda: any(filesystem.backing_directory.glob("tomo*")), "the pilot had archived a segment"
        )
        cluster.start_tasks("tomo", create_array(100_000, "sh", "-c", "sleep 0.5; echo 1 >> ends"), 4)
        filesystem.pause_server()
        client = Client(cluster.config_path, timeout_s=8)
        with ThreadPoolExecutor(READ_COUNT) as executor:
            for task_id in range(1, read_count + 1):
                executor.submit(call_or_none, client.read_task_logs, "tomo", task_id)
        commands = [("echo", secrets.token_hex(100)) for _ in range(3000)]
        is_accepted = call_or_none(client.submit_tasks, "tomo", commands) is not None
        time.sleep(WINDOW_DRAIN_S)
        earlier_count = len(read_words("ends"))
        time.sleep(OBSERVATION_S)
        run_count = len(read_words("ends")) - earlier_count
        return Result(
            is_accepted and run_count > 0, f"{is_accepted=}, and {run_count} tasks ran in {OBSERVATION_S} s"
        )


def check_hung_archive():
    require_control(check_progress(read_count=0))
    return check_progress(read_count=READ_COUNT)


run_reproduction(check_hung_archive)
