"""An urgent command fails with ENOSPC in its empty TMPDIR, because the former owner's files still fill that
disk.

Promise: NODE-1 ("a new owner finds nothing of the former one"), CALL-6.
Steps: /tmp is a file system of 64 MiB. A pilot's task fills it through its TMPDIR, and keeps running. An
    urgent request takes the node, and its command writes 1 MiB to its own TMPDIR. In the control run the task
    writes only 16 MiB.
Expected: the urgent command succeeds, since every file on that disk is the former owner's and is due for
    deletion.
Got: it is granted, and fails with "No space left on device". A quarter of a second later the disk is empty.
Cause: src/nodelease/agent/handles/pool.py starts the deletion only 0.25 s after the next grant, whatever the
    free space. The fallback to memory (containment/private_directories.py) cannot apply, because the next
    grant's directories were created with the spare, before the disk filled.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from slow_filesystem import CLONE_NEWNS, MS_PRIVATE, MS_REC, call_libc
from support import (
    NO_HEADROOM,
    Result,
    require_control,
    require_setup,
    run_reproduction,
    start_cluster,
    wait_until,
)

TASK_SCRIPT = "sleep 1; head -c $0 /dev/zero >$TMPDIR/scratch; touch written; exec sleep 900"
URGENT_SCRIPT = "head -c 1M /dev/zero >$TMPDIR/scratch"


def run_request(*, task_size):
    with start_cluster(1, settings=[NO_HEADROOM]) as cluster:
        client = cluster.client
        cluster.start_pilot("tomo", 1, min_nodes=0)
        client.submit_tasks("tomo", [("sh", "-c", TASK_SCRIPT, task_size)])
        wait_until(Path("written").exists, "the task wrote its file")
        request = client.request_urgent(["sh", "-c", URGENT_SCRIPT], nodes=1, deadline_s=20, walltime_s=20)
        require_setup(request.status == "granted", f"the request is {request.status}: {request.reason}")
        state = client.wait_for_urgent(request.id, timeout_s=30).state
        log = client.read_urgent_logs(request.id).decode()
    return Result(
        state == "succeeded", f"after a task with {task_size=}, the urgent command has {state}; {log=}"
    )


def check_request():
    require_setup(os.geteuid() == 0, "the mount needs root")
    call_libc("unshare", CLONE_NEWNS)
    call_libc("mount", None, b"/", None, MS_REC | MS_PRIVATE, None)
    call_libc("mount", b"tmpfs", b"/tmp", b"tmpfs", 0, b"size=64m,mode=1777")
    require_control(run_request(task_size="16M"))
    return run_request(task_size="100M")


run_reproduction(check_request)
