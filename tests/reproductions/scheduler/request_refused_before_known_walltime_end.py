"""A request is refused 3 s before its deadline, although its nodes' walltime ends 2 s before the deadline.

Steps: a request holds all nodes with a walltime of 8 s. Another requests them with a deadline of 10 s. In the
    control run, the walltime is 7.4 s.
Promise: URG-8 (every feasible request is granted). docs/scheduling.md: one that fits by its deadline is
    granted. This one needs no work to end early.
Expected: the second request is granted after about 8 s.
Got: it is refused after 7 s.
Cause: `_iterate_start_times` in scheduler/planning/admission.py admits a request only for ends that precede
    its cutoff by `substitution_timeout_s`. `_compute_refusal_time` in scheduler/planning/urgent.py refuses
    any other at `refusal_time_s`, also if a walltime ends between then and the cutoff.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_control, require_setup, run_reproduction, start_cluster


def send_requests(walltime_s):
    with start_cluster(2) as cluster:
        first = cluster.client.request_urgent(["sleep", "600"], nodes=2, deadline_s=5, walltime_s=walltime_s)
        require_setup(first.status == "granted", f"the first request is {first.status}")
        sent_at_s = time.monotonic()
        second = cluster.client.request_urgent(["true"], nodes=2, deadline_s=10, walltime_s=5)
        return Result(
            second.status == "granted",
            f"behind {walltime_s=}, it is {second.status} after {time.monotonic() - sent_at_s:.1f} of 10 s",
        )


def check_answer():
    require_control(send_requests(walltime_s=7.4))
    return send_requests(walltime_s=8)


run_reproduction(check_answer)
