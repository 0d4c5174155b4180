"""Another user's urgent script is granted the nodes that a later reservation needs.

Promise: SLURM-11 and URG-19, an accepted reservation keeps its nodes against Slurm jobs and other users'
    requests.
Steps: the partitions are the manual's, and `batch` and `loan` have MaxTime=30. A pilot has the preemptible
    holders of all four nodes. User `nobody` has reserved three nodes from an hour ahead, which is beyond the
    lead time. Another user requests three nodes for a script with a walltime of 5 hours. In the control the
    walltime is 10 minutes.
Expected: the long script is refused, because it would leave one node for the reservation. The control is
    granted.
Got (bc6dc483, Slurm 22.05.8): it is granted, and Slurm cannot preempt it. Only afterwards is the reservation
    shown as lacking 3 of its 3 nodes.
Cause: a reservation books only guaranteed nodes (scheduler/planning/demands.py), of which it has none before
    its lead time, and a script can take any holder. The lead time leaves out `urgent_partition`
    (integrations/slurm/policy.py), so nothing keeps the script's walltime out of the reserved period.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import (
    create_reservation,
    format_start_time,
    list_job_nodes,
    replace_partitions,
    run_slurm_reproduction,
    start_site,
    write_script,
)
from support import Result, require_control, require_setup

NODE_COUNT = 4
PARTITION_LINES = replace_partitions(
    "PartitionName=loan Nodes=ALL PriorityTier=1 PreemptMode=OFF MaxTime=30",
    "PartitionName=batch Nodes=ALL PriorityTier=5 PreemptMode=OFF Default=YES MaxTime=30",
)


def check_script(overlaps_reservation):
    with start_site(NODE_COUNT, PARTITION_LINES) as site:
        site.start_busy_pilot("work", NODE_COUNT)
        refusal = create_reservation("beamtime", 3, format_start_time(3600), user="nobody")
        require_setup(refusal is None, f"the reservation is refused: {refusal}")
        script = write_script("scan.sh", "#SBATCH --output=/dev/null", "exec sleep 18000")
        request = site.request_script(script, 3, 40, walltime_s=18_000 if overlaps_reservation else 600)
        time.sleep(20 if overlaps_reservation else 0)
        message = f"{request.status} ({request.reason}), the script runs on {list_job_nodes('urgent')}"
        message += f", missing_count={site.count_missing_nodes()}, {site.list_warnings()}"
        return Result(request.status == ("refused" if overlaps_reservation else "granted"), message)


def check_later_reservation():
    require_control(check_script(overlaps_reservation=False))
    return check_script(overlaps_reservation=True)


run_slurm_reproduction(check_later_reservation)
