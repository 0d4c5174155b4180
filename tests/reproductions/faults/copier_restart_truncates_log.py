"""The saved log of a running job is truncated to 0 bytes, and written again, after the node's copier has
died.

Steps: a job prints 3 MB and sleeps. When its log in `output_directory` is complete, the copier process is
    killed, and the log's size is polled for 4 s. The control run kills nothing.
Promise: TASK-24 (saved output is never shortened or overwritten).
Expected: the size never falls.
Got (0.4.0): it falls to 0 and then grows again. Meanwhile the only complete copy is the node's unsynced one.
Cause: agent/output/copier.py:214-215 truncates the target if the first segment is still staged.
"""

import os
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import find_descendants
from support import Result, require_control, require_setup, run_reproduction, start_cluster, wait_until

LOG_BYTES = 3_000_000


def poll_size(path):
    min_size_bytes, deadline_s = LOG_BYTES, time.monotonic() + 4
    while time.monotonic() < deadline_s:
        min_size_bytes = min(min_size_bytes, path.stat().st_size)
    return Result(min_size_bytes == LOG_BYTES, f"a saved log of {LOG_BYTES} bytes had {min_size_bytes=}")


def check_log_size():
    with start_cluster(2) as cluster:

        def find_complete_log():
            paths = cluster.get_output_directory().glob("runs/*/0.log")
            return next((path for path in paths if path.stat().st_size == LOG_BYTES), None)

        command = ["sh", "-c", f"yes | head -c {LOG_BYTES}; sleep 100"]
        job = cluster.client.submit_job(command, nodes=1, walltime_s=120)
        path = wait_until(find_complete_log, "the log was complete")
        require_control(poll_size(path))
        copier_pids = find_descendants(
            cluster.get_pid(cluster.client.get_job(job.id).nodes[0]), "nodelease-copy"
        )
        require_setup(copier_pids, "the node has no copier")
        os.kill(copier_pids[0], signal.SIGKILL)
        return poll_size(path)


run_reproduction(check_log_size)
