"""Tasks are killed for a job that cannot start, because their notice would move it into a reservation.

Steps: a pilot with `--signal USR1 --notice 25` has grown from 1 to 4 nodes, and its tasks use the whole
    notice. A reservation of all nodes begins in 10 minutes. A job for 3 nodes ends 15 s before that if it
    starts at once, or 90 s before in the control run. There is no fault.
Promise: URG-10 (a task is killed only for a demand that can still be met; without a fault, no node is emptied
    for nobody).
Expected: the job starts, or no task is killed.
Got: three tasks are killed, and the job stays queued until the reservation has ended.
Cause: `QueuePlanner._assign_nodes` in scheduler/planning/backfill.py checks the bookings for a kill time that
    omits the notice. It compares the real kill time with that only if the queue has a head.
"""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import NO_HEADROOM, Result, create_array, require_control, run_reproduction, start_cluster

NOTICE_S, RESERVATION_DELAY_S = 25, 600


def check_job(margin_s):
    with start_cluster(4, settings=[NO_HEADROOM]) as cluster:
        client = cluster.client
        options = {"signal_number": int(signal.SIGUSR1), "notice_s": NOTICE_S}
        cluster.start_pilot("p", 1, min_nodes=0, max_nodes=4, **options)
        cluster.start_tasks("p", create_array(4, "sh", "-c", "trap '' USR1; sleep 900"), 4)
        start_time = time.time() + RESERVATION_DELAY_S
        client.create_reservation(
            "beamtime", user="beamline", nodes=4, start_time=start_time, duration_s=3600
        )
        client.submit_job(["sleep", "900"], id="job", nodes=3, walltime_s=RESERVATION_DELAY_S - margin_s)
        time.sleep(NOTICE_S + 8)
        job, killed_count = client.get_job("job"), cluster.count_killed_attempts("p")
        return Result(
            job.end_time <= start_time if job.state == "running" else killed_count == 0,
            f"{killed_count} tasks were killed, and the job is {job.state} with reason={job.reason!r}",
        )


def check_job_before_reservation():
    require_control(check_job(90))
    return check_job(15)


run_reproduction(check_job_before_reservation)
