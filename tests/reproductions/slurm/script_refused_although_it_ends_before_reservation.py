"""An urgent script is refused although its time limit ends before Slurm's next reservation starts.

Steps: all nodes of the pool are free, and a maintenance of all nodes starts in 5 minutes and 50 s. A script
    requests one node for 5 minutes, the longest time limit that fits, with a deadline of 2 minutes. No fault
    is needed. In the control, the maintenance starts in 20 minutes.
Promises: URG-8 (every feasible request is granted); docs/slurm.md excludes only a node "whose Slurm
    reservation starts within its time limit".
Expected: the script is granted, as at 0063adee, where it starts within 2 s.
Got (f7a6c926): it is refused at once, "the cluster has 0 in holder jobs on which the batch system could
    start the script".
Cause: integrations/slurm/requirements.py:56 adds MAX_START_DELAY_S to the time limit, even for free nodes.
"""

import time

from _helpers import run_command, run_slurm_reproduction, start_site, write_script
from support import Result, require_control, require_setup

WALLTIME_S = 300


def request_script(site, maintenance_delay_s):
    site.wait_for_free_nodes(2)
    latest_start_time_s = time.monotonic() + maintenance_delay_s - WALLTIME_S
    fields = (f"StartTime=now+{maintenance_delay_s}seconds", "Duration=60", "Flags=MAINT,IGNORE_JOBS")
    run_command("scontrol", "create", "ReservationName=maintenance", "Users=root", "Nodes=ALL", *fields)
    request = site.request_script(write_script("scan.sh", "true"), 1, 120, walltime_s=WALLTIME_S)
    require_setup(time.monotonic() < latest_start_time_s, "the script did not fit any more")
    run_command("scontrol", "delete", "ReservationName=maintenance")
    return Result(request.status == "granted", f"the request is {request.status}: {request.reason}")


def check_request():
    with start_site(2, min_nodes=2) as site:
        require_control(request_script(site, 1200))
        return request_script(site, WALLTIME_S + 50)


run_slurm_reproduction(check_request)
