"""While `archive_directory` hangs, reads of an archived task stop all work of the pilot.

Steps: a finished task is archived, and the archive's file server stops. Eight calls ask for that task and get
    no answer. Then 500 short tasks that print 8 KB each are submitted; none uses the archive. The control run
    has the same outage without the reads.
Promise: TASK-14 ("A hung file system delays no other task, signal, time limit or handoff" in
    docs/guarantees.md), STORE-11.
Expected: the new tasks run and succeed.
Got (0.4.0): the pilot commits nothing more. Each call ends with `unavailable`, "the store has not committed",
    although the store is sound. The pilot keeps its lease and its nodes.
Cause: each read and each of its retries blocks a thread of the default executor (pilot/log/storage.py:77).
    The commit of a batch above 256 KiB needs one of those threads (pilot/log/queue_log.py:156,
    storage.py:87).
"""

import contextlib
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from slow_filesystem import mount_slow_filesystem
from support import Result, create_array, require_control, require_setup, run_reproduction, start_cluster

from nodelease import Client, NodeleaseError, UnavailableError

READER_COUNT = 8
TASK_COUNT = 500
SCRIPT = "head -c 4000 /dev/urandom; head -c 4000 /dev/urandom >&2"


def read_archived_task(config_path):
    with contextlib.suppress(UnavailableError):
        Client(config_path).get_task("tomo", 1)


def run_during_outage(reader_count):
    with start_cluster(4, slots=16) as cluster:  # noqa: SIM117
        with mount_slow_filesystem(cluster, cluster.state_directory / "archive") as filesystem:
            client = cluster.client
            cluster.start_pilot("tomo", 4)
            client.submit_tasks("tomo", create_array(2, "true"))
            client.wait_for_tasks("tomo", timeout_s=30)
            client.purge_tasks("tomo", [2])  # It makes a snapshot, which archives task 1.
            require_setup(filesystem.count_files(), "archive_directory is empty")
            filesystem.pause_server()
            with ThreadPoolExecutor(READER_COUNT) as executor:
                list(executor.map(read_archived_task, [cluster.config_path] * reader_count))
            try:
                receipt = client.submit_tasks("tomo", create_array(TASK_COUNT, "sh", "-c", SCRIPT))
                counts = client.wait_for_tasks("tomo", receipt.id_ranges, timeout_s=60).counts
            except NodeleaseError as error:
                return Result(False, f"{TASK_COUNT} short tasks did not finish in 60 s: {error}")
            return Result(counts["succeeded"] == TASK_COUNT, f"{counts}")


def check_pilot():
    require_control(run_during_outage(reader_count=0))
    return run_during_outage(READER_COUNT)


run_reproduction(check_pilot)
