"""`task logs` returns only the first 4 KiB of a task's output while its result directory is being synced.

Steps: a task with a result directory prints 100,000 bytes, which `task logs` returns. It then ends, and `task
    logs` is repeated until it has succeeded. An fsync in the result directory takes 4 s, and none in the
    control run.
Promise: TASK-24.
Expected: every later `task logs` has the 100,000 bytes.
Got (0.4.0): for 4 s it has 4,096 bytes, with exit code 0 and no notice.
Cause: once the stream's copy is complete, agent/service.py:212 answers from the unsaved outcome's `inline`.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from slow_filesystem import mount_slow_filesystem
from support import Result, require_control, run_cli, run_reproduction, start_cluster, wait_until

BYTE_COUNT = 100_000
SCRIPT = f"yes progress | head -c {BYTE_COUNT}; until [ -e released ]; do sleep 0.05; done"


def count_log_bytes():
    return len(run_cli("task", "logs", "--pilot", "tomo", 1, check=True).stdout)


def read_logs(fsync_s):
    with start_cluster(1) as cluster, mount_slow_filesystem(cluster) as filesystem:
        cluster.start_pilot("tomo", 1)
        cluster.client.submit_tasks("tomo", [["sh", "-c", SCRIPT]], result_directory="shared/results")
        wait_until(lambda: count_log_bytes() == BYTE_COUNT, "the output was readable")
        filesystem.set_delays(fsync_s=fsync_s)
        Path("released").touch()
        byte_counts = [count_log_bytes()]
        while cluster.count_tasks("tomo", "running"):
            byte_counts.append(count_log_bytes())
    return Result(
        set(byte_counts) == {BYTE_COUNT}, f"after {BYTE_COUNT} bytes, later reads had {byte_counts=}"
    )


def check_logs():
    require_control(read_logs(fsync_s=0))
    return read_logs(fsync_s=4)


run_reproduction(check_logs)
