"""A task outlives its notice by about 25 s, if its agent is paused after the notice's signal.

Steps: a task handles SIGTERM and runs on. Its pilot, which has the default notice of 2 s, is stopped. When
    the task has had the signal, its agent gets SIGSTOP. The control run pauses nothing.
Promise: TASK-18, TASK-19 (SIGKILL after the notice).
Expected: the keeper's timer kills the task at most 2 s after the notice, as in release 0.4.0 and at 747385b.
Got: it runs until the node lease ends.
Cause: `Ownership.kernel_kill_at_s` in agent/ownership.py ignores a Revoke's kill time for a pilot's grant.
"""

import os
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import (
    NO_HEADROOM,
    Result,
    poll_until,
    require_control,
    run_reproduction,
    start_cluster,
    wait_until,
)

MAX_SURVIVAL_S = 8
SCRIPT = "trap 'touch signalled' TERM; while :; do touch heartbeat; sleep 0.1; done"


def check_kill_time(pauses_agent):
    with start_cluster(1, settings=[NO_HEADROOM]) as cluster:
        cluster.start_busy_pilot("p", 1, command=("bash", "-c", SCRIPT))
        agent_pid = cluster.get_pid("node0001")
        cluster.start_cli("pilot", "stop", "p")
        wait_until(Path("signalled").exists, "the task had the signal")
        try:
            if pauses_agent:
                os.kill(agent_pid, signal.SIGSTOP)
            poll_until(lambda: time.time() - os.path.getmtime("heartbeat") > 3, 40)
            survival_s = os.path.getmtime("heartbeat") - os.path.getmtime("signalled")
        finally:
            os.kill(agent_pid, signal.SIGCONT)
        return Result(
            survival_s < MAX_SURVIVAL_S,
            f"with {pauses_agent=}, the task ran for {survival_s:.1f} s after the signal",
        )


def check_pause():
    require_control(check_kill_time(pauses_agent=False))
    return check_kill_time(pauses_agent=True)


run_reproduction(check_pause)
