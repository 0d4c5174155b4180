"""While `output_directory` hangs, finished tasks keep their slots, so tasks without output do not start.

Steps: `output_directory` hangs. On a pilot with 4 slots, 4 tasks print 5,000 bytes and exit. Behind them are
    4 tasks that print nothing. In the control run, the first 4 print 4,000 bytes, which need no file.
Promise: TASK-14 (a hung `output_directory` delays no other task or start).
Expected: the 4 silent tasks run on the empty node.
Got (0.4.0): they wait "for a free slot" for as long as the directory hangs, although the node runs no
    process.
Cause: the agent frees the slot (agent/fence.py:211) but tells the pilot nothing, which frees it only with the
    outcome (pilot/dispatch/dispatcher.py:416).
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from slow_filesystem import mount_slow_filesystem
from support import (
    Result,
    create_array,
    poll_until,
    read_words,
    require_control,
    run_reproduction,
    start_cluster,
)

SLOT_COUNT = 4
TIMEOUT_S = 30


def run_tasks(byte_count):
    with start_cluster(1, slots=SLOT_COUNT) as cluster:  # noqa: SIM117
        with mount_slow_filesystem(cluster, cluster.get_output_directory()) as filesystem:
            cluster.start_pilot("tomo", 1)
            filesystem.pause_server()
            tasks = create_array(SLOT_COUNT, "head", "-c", str(byte_count), "/dev/zero")
            cluster.client.submit_tasks(
                "tomo", tasks + create_array(SLOT_COUNT, "sh", "-c", "echo 1 >> starts")
            )
            is_started = poll_until(lambda: len(read_words("starts")) == SLOT_COUNT, TIMEOUT_S)
            summary = cluster.client.get_task_summary("tomo")
            return Result(is_started, f"after {TIMEOUT_S} s: {summary.counts}; {summary.wait_reason}")


def check_starts():
    require_control(run_tasks(4000))
    return run_tasks(5000)


run_reproduction(check_starts)
