"""If a pilot has a long notice, the reclaim of a job that was cancelled at once still kills its tasks 25 s
later.

Steps: a pilot with `--signal USR1 --notice 60s` has grown from 1 to 4 nodes. Its tasks continue after USR1,
    as a task that writes a checkpoint does. A job with a walltime of 28 s has the fifth node. A job for 4
    nodes is queued, and is cancelled 2 s later. The control pilot has the default notice.
Promise: JOB-11 (a cancelled job's reclaim kills no task), URG-10 (a task is killed only for a demand that
    still exists; a reclaim ends with its cause).
Expected: no task is killed.
Got (0.4.0): 25 s after the cancellation, 3 tasks get SIGKILL. The nodes then go back to the same pilot.
Cause: a victim is fenced when its notice begins (scheduler/reconcile.py:132-134), and no transition leads
    from `Fenced` back to its owner. `urgent release` of a request with `--start-after`, and `node resume`,
    use the same code.
"""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import wait_for_running_ranks
from support import (
    NO_HEADROOM,
    Result,
    create_array,
    poll_until,
    require_control,
    run_reproduction,
    start_cluster,
)

OBSERVATION_S = 35


def cancel_job(**pilot_options):
    with start_cluster(5, settings=[NO_HEADROOM]) as cluster:
        client = cluster.client
        cluster.start_pilot("tomo", 1, max_nodes=4, signal_number=int(signal.SIGUSR1), **pilot_options)
        cluster.start_tasks("tomo", create_array(4, "sh", "-c", 'trap "" USR1; sleep 900'), 4)
        client.submit_job(["sleep", "900"], id="running", nodes=1, walltime_s=28)
        wait_for_running_ranks(client.get_job, "running")
        job = client.submit_job(["true"], nodes=4, walltime_s=60)
        time.sleep(2)
        state = client.cancel_job(job.id).state
        cancelled_at_s = time.monotonic()
        poll_until(lambda: cluster.count_killed_attempts("tomo"), OBSERVATION_S)
        elapsed_s = time.monotonic() - cancelled_at_s
        time.sleep(1)
        killed_count = cluster.count_killed_attempts("tomo")
        return Result(
            killed_count == 0,
            f"{elapsed_s:.0f} s after the job was {state}, {killed_count} tasks were killed",
        )


def check_reclaim():
    require_control(cancel_job())
    return cancel_job(notice_s=60)


run_reproduction(check_reclaim)
