"""After a crash of the whole site, `usage` reports almost none of the work that was lost.

Steps: a task runs for 20 s. Every daemon is killed, as by a power loss, and starts again. In the control
    run, only the agent is.
Promise: DASH-5 (`usage` gives a pilot's lost work).
Expected: the lost work and the lost attempt's duration cover the 20 s.
Got: both are near 0, however long the attempt had run.
Cause: `Dispatcher.__init__` in pilot/dispatch/dispatcher.py adopts each attempt as if it had started now,
    although the log has its `start_time`. Only an agent that still runs the attempt corrects that.
"""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import start_site
from support import Result, require_control, run_reproduction, wait_until

RUN_DURATION_S = 20


def check_crash(site, names, attempt_index):
    client = site.client

    def read_lost_s():
        return sum(usage.killed_slot_s for usage in client.get_usage().users)

    former_lost_s = read_lost_s()
    time.sleep(RUN_DURATION_S)
    site.stop_daemons(names, signal.SIGKILL)
    site.start_daemons(names)
    site.wait_for_cluster()
    wait_until(lambda: client.get_task("tomo", 1).attempt_count > attempt_index + 1, "the task ran again", 90)
    time.sleep(2)  # The pilot reports its work once a second.
    attempt, lost_s = client.get_task("tomo", 1).attempts[attempt_index], read_lost_s() - former_lost_s
    return Result(
        lost_s > RUN_DURATION_S - 2,
        f"the attempt is {attempt.outcome} after {RUN_DURATION_S=}, with {attempt.duration_s=:.1f}, "
        f"and the usage has {lost_s=:.1f}",
    )


def check_crashes():
    with start_site(1, store_count=1) as site:
        site.start_pilot("tomo", 1)
        site.client.submit_tasks("tomo", [("sleep", "900")])
        require_control(check_crash(site, site.nodes, 0))
        return check_crash(site, list(site.processes), 1)


run_reproduction(check_crashes)
