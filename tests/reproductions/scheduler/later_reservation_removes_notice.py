"""A request kills tasks without their signal if another user's reservation starts soon after its walltime.

Steps: a pilot with a notice of 5 s is busy on the only node. A request has a deadline of 2 minutes, so a
    grace of 30 s, and a walltime of 10 minutes. Another user's reservation starts 25 s later than that. In
    the control run it starts 60 s later.
Promise: TASK-18. docs/guarantees.md: only a grace shortens a notice above 2 s.
Expected: the task gets its signal and writes its checkpoint. The notice fits before the reservation.
Got: the task gets only SIGKILL, at once.
Cause: `_create_selector` in scheduler/planning/urgent.py tries only the whole grace, and otherwise none.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, read_words, require_control, require_setup, run_reproduction, start_cluster

WALLTIME_S = 600
SCRIPT = "trap 'echo signal >> log; sleep 2; echo checkpoint >> log; exit' TERM; sleep 900 & wait"


def send_request(gap_s):
    with start_cluster(1) as cluster:
        client = cluster.client
        cluster.start_busy_pilot("tomo", 1, command=("sh", "-c", SCRIPT), notice_s=5)
        start_time = time.time() + WALLTIME_S + gap_s
        client.create_reservation("shift", user="nobody", nodes=1, start_time=start_time, duration_s=3600)
        request = client.request_urgent(["true"], nodes=1, deadline_s=120, walltime_s=WALLTIME_S)
        require_setup(request.status == "granted", f"the request is {request.status}: {request.reason}")
        words = read_words("log")
        return Result("checkpoint" in words, f"with {gap_s=}, the reclaimed task has logged {words}")


def check_notice():
    require_control(send_request(gap_s=60))
    return send_request(gap_s=25)


run_reproduction(check_notice)
