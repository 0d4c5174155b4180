"""Tasks are killed for a request that a later reservation makes impossible.

Promise: SLURM-12, Slurm preempts for all of a request's nodes or for none. URG-9, a request that can never
    fit is refused at once and kills nothing. Also URG-10.
Steps: the partitions are the manual's, and `batch` and `loan` have MaxTime=30. A pilot runs tasks on the
    preemptible holders of all four nodes. Another user has reserved two nodes from an hour ahead, which is
    beyond the lead time. A command asks for three nodes within 60 s, for 2 hours. In the control it asks for
    10 minutes.
Expected: the request is refused and kills no task. The control is granted.
Got (bc6dc483, Slurm 22.05.8): three holders are preempted and six tasks are killed. The request is then
    refused.
Cause: scheduler/batch_pool/guarantees.py asks for the request's own shortage alone. The reservation has no
    holders yet, so it books the new nodes as they join, and the request then lacks as many again.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import (
    create_reservation,
    format_start_time,
    replace_partitions,
    run_slurm_reproduction,
    start_site,
)
from support import Result, require_control, require_setup

NODE_COUNT = 4
PARTITION_LINES = replace_partitions(
    "PartitionName=loan Nodes=ALL PriorityTier=1 PreemptMode=OFF MaxTime=30",
    "PartitionName=batch Nodes=ALL PriorityTier=5 PreemptMode=OFF Default=YES MaxTime=30",
)


def check_request(overlaps_reservation):
    with start_site(NODE_COUNT, PARTITION_LINES) as site:
        site.start_busy_pilot("work", NODE_COUNT)
        refusal = create_reservation("beamtime", 2, format_start_time(3600), user="nobody")
        require_setup(refusal is None, f"the reservation is refused: {refusal}")
        request = site.request_command(3, 60, walltime_s=7200 if overlaps_reservation else 600)
        time.sleep(3)
        killed_count = site.count_killed_attempts("work")
        is_refused_early = request.status == "refused" and not killed_count
        is_correct = is_refused_early if overlaps_reservation else request.status == "granted"
        return Result(is_correct, f"{request.status} ({request.reason}), {killed_count=}")


def check_later_reservation():
    require_control(check_request(overlaps_reservation=False))
    return check_request(overlaps_reservation=True)


run_slurm_reproduction(check_later_reservation)
