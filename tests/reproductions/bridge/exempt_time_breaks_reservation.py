"""With a PreemptExemptTime, Slurm jobs take the nodes of an accepted reservation.

Promise: SLURM-11, no Slurm job takes the nodes of a reservation. SLURM-13, a later reservation is accepted if
    Slurm can free its nodes by then.
Steps: `batch` is preemptible, there is no `loan` partition, and PreemptExemptTime=4:00:00. Two of three idle
    nodes are reserved from 625 s ahead. 10 s later, jobs of 10 hours are submitted for all nodes. The state
    is read 25 s after the holders' lead time of 600 s has begun. The control has no PreemptExemptTime.
Expected: the reservation has two guaranteed holders, or it is refused.
Got (bc6dc483, Slurm 22.05.8): it is accepted, the jobs take all nodes and are exempt for 4 hours, and the
    holders wait. `status` then warns that the nodes are certain only in 10 hours. `doctor` says ok.
Cause: integrations/slurm/policy.py and 165 leave preemptible partitions out of the lead time, as if their
    jobs could be ended at once. Nothing reads PreemptExemptTime.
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
    submit_batch_jobs,
)
from support import Result, poll_until, require_control

NODE_COUNT, RESERVED_COUNT = 3, 2
BATCH_LINE = "PartitionName=batch Nodes=ALL PriorityTier=5 PreemptMode=CANCEL Default=YES MaxTime=2-00:00:00"
PARTITION_LINES = [
    line for line in replace_partitions(BATCH_LINE) if not line.startswith("PartitionName=loan")
]


def check_reservation(has_exempt_time):
    exempt_lines = ["PreemptExemptTime=4:00:00"] if has_exempt_time else []
    with start_site(NODE_COUNT, [*PARTITION_LINES, *exempt_lines]) as site:
        end_time_s = time.monotonic() + 50
        if refusal := create_reservation("beamtime", RESERVED_COUNT, format_start_time(625)):
            return Result(has_exempt_time, f"the reservation is refused: {refusal}")
        time.sleep(10)
        submit_batch_jobs(NODE_COUNT)
        time.sleep(5)
        is_kept = poll_until(
            lambda: len(site.list_node_names()) >= RESERVED_COUNT, end_time_s - time.monotonic()
        )
        message = f"holders on {list_job_nodes('urgent')}, jobs on {list_job_nodes('batch')}"
        message += f", {site.list_warnings()}"
        return Result(is_kept, f"{message}, errors={site.list_doctor_errors()}")


def check_exempt_time():
    require_control(check_reservation(has_exempt_time=False))
    return check_reservation(has_exempt_time=True)


run_slurm_reproduction(check_exempt_time)
