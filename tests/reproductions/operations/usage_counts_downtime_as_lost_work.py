"""After a crash of the whole site, `usage` counts the time without any process as lost work.

Steps: a task runs for 3 s. Every daemon is killed, as by a power loss. The store and the scheduler start at
    once, and the service host and the agent 30 s later. In the control run, all start after 10 s.
Promise: DASH-5 (`usage` gives a pilot's lost work).
Expected: the lost work and the lost attempt's duration are about 3 s.
Got: both include the 30 s, and grow without a bound with the downtime.
Cause: `_convert_logged_start` in pilot/dispatch/dispatcher.py subtracts only the period without a leader
    before the current term. The time until the pilot has a process counts, as does the whole outage if the
    leader has changed once more.
"""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import start_site
from support import Result, read_words, require_control, run_reproduction, wait_until

RUN_DURATION_S, TOLERANCE_S = 3, 9
SCRIPT = "while :; do date +%s.%N >> times.$NODELEASE_ATTEMPT; sleep 0.2; done"


def check_crash(downtime_s, *, is_scheduler_first):
    with start_site(1, store_count=1) as site:
        client, names = site.client, list(site.processes)
        site.start_pilot("tomo", 1)
        client.submit_tasks("tomo", [("sh", "-c", SCRIPT)])
        wait_until(lambda: read_words("times.1"), "the task ran")
        time.sleep(RUN_DURATION_S)
        site.stop_daemons(names, signal.SIGKILL)
        if is_scheduler_first:
            site.start_daemons(site.stores + site.schedulers)
        time.sleep(downtime_s)
        site.start_daemons([name for name in names if name not in site.processes])
        site.wait_for_cluster()
        wait_until(lambda: client.get_task("tomo", 1).attempt_count > 1, "the task ran again", 90)
        time.sleep(2)  # The pilot reports its work once a second.
        times = list(map(float, read_words("times.1")))
        run_s, lost_s = times[-1] - times[0], sum(usage.killed_slot_s for usage in client.get_usage().users)
        return Result(
            lost_s < run_s + TOLERANCE_S,
            f"with {downtime_s=}, the attempt had {run_s=:.1f}, and the usage has {lost_s=:.1f}",
        )


def check_crashes():
    require_control(check_crash(10, is_scheduler_first=False))
    return check_crash(30, is_scheduler_first=True)


run_reproduction(check_crashes)
