"""`task cancel` kills nothing on a node that is in a notice period, so the task runs until the notice ends.

Steps: a pilot has `--signal USR1 --notice 10m`, and a task that handles USR1 and continues. The user stops
    the pilot, and then cancels the task. The control run has no stop. There is no fault.
Promise: TASK-26 (`task cancel` ends a task as `cancelled`).
Expected: the task is killed and `cancelled` within seconds.
Got: `task cancel` exits with 0, and the task goes on writing, and keeps its node, for the whole notice.
Cause: `Fence._apply_command` in agent/fence.py accepts only `RenewLease` for a revoked grant within its
    notice period, and rejects `Cancel` for its epoch.
"""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import (
    Result,
    poll_until,
    read_words,
    require_control,
    run_cli,
    run_reproduction,
    start_cluster,
    wait_until,
)

CANCELLATION_TIMEOUT_S = 20
SCRIPT = "trap : USR1; while :; do echo line >> progress; sleep 0.2; done"


def check_cancellation(is_stopped):
    with start_cluster(1) as cluster:
        client = cluster.client
        cluster.start_pilot("p", 1, signal_number=int(signal.SIGUSR1), notice_s=600)
        client.submit_tasks("p", [["sh", "-c", SCRIPT]])
        wait_until(Path("progress").exists, "the task started")
        if is_stopped:
            client.stop_pilot("p")
        time.sleep(1)
        run_cli("task", "cancel", "--pilot", "p", 1, check=True)
        line_count = len(read_words("progress"))
        poll_until(lambda: client.get_task("p", 1).state == "cancelled", CANCELLATION_TIMEOUT_S)
        state = client.get_task("p", 1).state
        return Result(
            state == "cancelled",
            f"up to {CANCELLATION_TIMEOUT_S} s after its cancellation the task is {state}, and has written "
            f"{len(read_words('progress')) - line_count} more lines",
        )


def check_cancellation_in_notice():
    require_control(check_cancellation(is_stopped=False))
    return check_cancellation(is_stopped=True)


run_reproduction(check_cancellation_in_notice)
