"""After a short scheduler outage, a waiting job kills a pilot's task without the signal and the notice.

Steps: a job waits for the end of another job, and for a surplus node of a pilot with a notice of 5 s. The
    only scheduler is down from 7 s before the planned start until 1 s after it. The control run has no
    outage.
Promise: TASK-18, OWN-14. docs/scheduling.md: an entry shortens a pilot's notice only to `reclaim_grace_s`.
Expected: the task gets its signal and writes its checkpoint. A job has no deadline, and can wait for that.
Got: the task gets only SIGKILL, so the work since its last checkpoint is lost.
Cause: only the leader sends the signal, at the fence. `_get_notice_end_time` in
    scheduler/planning/selection.py keeps the stored `kill_time_s` of a `Reclaiming` node, also if the time
    for the signal has been missed.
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
    create_array,
    read_words,
    require_control,
    require_setup,
    run_reproduction,
    start_cluster,
    wait_until,
)

NOTICE_S = 5
SCRIPT = "trap 'echo signal >> log; sleep 2; echo checkpoint >> log; exit' TERM; sleep 900 & wait"


def start_job(*, has_outage):
    with start_cluster(3, settings=[NO_HEADROOM]) as cluster:
        client = cluster.client
        client.submit_job(["sleep", "900"], id="running", nodes=1, walltime_s=18)
        cluster.start_pilot("tomo", 1, max_nodes=2, notice_s=NOTICE_S)
        cluster.start_tasks("tomo", create_array(2, "sh", "-c", SCRIPT), 2)
        client.submit_job(["true"], id="waiting", nodes=2, walltime_s=60)
        start_time = wait_until(lambda: client.get_job("waiting").planned_start_time, "the job had a plan")
        delay_s, leader = start_time - NOTICE_S - 2 - time.time(), client.get_status().leader
        require_setup(delay_s > 0, f"the set-up was too slow: {delay_s=:.1f}")
        pid = cluster.get_pid(leader)
        time.sleep(max(0, start_time - NOTICE_S - 2 - time.time()))
        if has_outage:
            os.kill(pid, signal.SIGKILL)
            time.sleep(NOTICE_S + 3)
            cluster.run_local("start", leader)
        client.wait_for_job("waiting", timeout_s=60)
        wait_until(lambda: cluster.count_killed_attempts("tomo"), "an attempt was reclaimed")
        words = read_words("log")
        return Result("checkpoint" in words, f"the reclaimed task has logged {words}")


def check_notice():
    require_control(start_job(has_outage=False))
    return start_job(has_outage=True)


run_reproduction(check_notice)
