"""After a scheduler outage across the end of a drain's grace, a task is killed without its notice.

Steps: the node of a pilot with a notice of 5 s is drained with a grace of 10 s. The only scheduler is down
    from then until 1 s after the grace. The control run has no outage.
Promise: TASK-18. A task gets its signal one notice period before its SIGKILL, unless the grace is shorter.
Expected: the task gets its signal and writes its checkpoint.
Got: the task gets only SIGKILL, so the work since its last checkpoint is lost.
Cause: only the leader sends the signal, and a new one keeps the drain's `kill_time_s`, which has passed.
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
    read_words,
    require_control,
    run_reproduction,
    start_cluster,
    wait_until,
)

NOTICE_S, GRACE_S = 5, 10
SCRIPT = "trap 'echo signal >> log; sleep 1; echo checkpoint >> log; exit' TERM; sleep 900 & wait"


def drain_node(*, has_outage):
    with start_cluster(1) as cluster:
        client = cluster.client
        cluster.start_pilot("tomo", 1, notice_s=NOTICE_S)
        cluster.start_tasks("tomo", create_array(1, "sh", "-c", SCRIPT), 1)
        leader, [node] = client.get_status().leader, client.list_nodes()
        pid = cluster.get_pid(leader)
        client.drain_nodes([node.name], grace_s=GRACE_S)
        if has_outage:
            os.kill(pid, signal.SIGKILL)
            time.sleep(GRACE_S + 1)
            cluster.run_local("start", leader)
        wait_until(lambda: cluster.count_killed_attempts("tomo"), "an attempt was reclaimed")
        words = read_words("log")
        return Result("checkpoint" in words, f"the reclaimed task has logged {words}")


def check_notice():
    require_control(drain_node(has_outage=False))
    return drain_node(has_outage=True)


run_reproduction(check_notice)
