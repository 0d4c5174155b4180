"""A Slurm job that starts just after `reservation create` has returned takes the reserved nodes.

Promise: SLURM-11, no Slurm job takes the nodes of a reservation.
Steps: slurm.conf has the manual's lines, and all three nodes are idle. Two are reserved from 10 minutes
    ahead. As soon as that is accepted, a job of 10 hours is submitted for all nodes. The control submits it
    10 s later.
Expected: the job waits, and the reservation gets two guaranteed holders.
Got (bc6dc483, Slurm 22.05.8): the job starts, and the holders wait behind it for 10 hours.
Cause: scheduler/owners/reservations.py accepts a later reservation on `sbatch --test-only`, which holds
    nothing, even if it starts within the lead time. The bridge submits the holders only afterwards, in a
    later call.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import (
    create_reservation,
    format_start_time,
    list_job_nodes,
    list_waiting_reasons,
    run_slurm_reproduction,
    start_site,
)
from support import Result, poll_until, require_control, require_setup

NODE_COUNT, RESERVED_COUNT = 3, 2


def check_reservation(job_delay_s):
    with start_site(NODE_COUNT) as site:
        refusal = create_reservation("beamtime", RESERVED_COUNT, format_start_time(600))
        require_setup(refusal is None, f"the reservation is refused: {refusal}")
        time.sleep(job_delay_s)
        site.slurm.start_process(
            "job", "srun", f"--nodes={NODE_COUNT}", "--exclusive", "--time=600", "sleep", 36000
        )
        poll_until(lambda: list_job_nodes("batch") or len(site.list_node_names()) >= RESERVED_COUNT, 40)
        time.sleep(15)
        job_nodes, missing_count = list_job_nodes("batch"), site.count_missing_nodes()
        message = f"holders on {list_job_nodes('urgent')}, waiting for {list_waiting_reasons()}, {job_nodes=}"
        return Result(not job_nodes, f"{message}, {missing_count=}, {site.list_warnings()}")


def check_immediate_job():
    require_control(check_reservation(job_delay_s=10))
    return check_reservation(job_delay_s=0)


run_slurm_reproduction(check_immediate_job)
