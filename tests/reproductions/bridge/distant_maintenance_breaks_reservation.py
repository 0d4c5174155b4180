"""A reservation for today is accepted and not kept if some nodes have a maintenance next month.

Promise: SLURM-11, no Slurm job takes the nodes of a reservation. SLURM-13, a later reservation is accepted if
    Slurm can free its nodes by then.
Steps: slurm.conf has the manual's lines, and all four nodes are idle. Two of them have a MAINT reservation in
    30 days. Three nodes are reserved from 10 minutes ahead, for 2 hours. 20 s later, jobs of 10 hours are
    submitted for all nodes. The control has no maintenance.
Expected: the jobs get at most one node, or the reservation is refused.
Got (bc6dc483, Slurm 22.05.8): it is accepted. Its third holder waits for the end of the maintenance, and the
    jobs take two nodes for 10 hours. `status` warns, but `reservation list` shows no missing node.
Cause: integrations/slurm/acquisitions.py tests a job that ends with the reservation, but lines 64 and 171
    submit holders for a year, because batch_system.py shortens them only for reservations of most nodes.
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
    run_command,
    run_slurm_reproduction,
    start_site,
    submit_batch_jobs,
)
from support import Result, poll_until, require_control

NODE_COUNT, RESERVED_COUNT = 4, 3


def check_reservation(has_maintenance):
    with start_site(NODE_COUNT) as site:
        if has_maintenance:
            fields = (
                "ReservationName=repair",
                "StartTime=now+30days",
                "Duration=60",
                "Users=root",
                "Flags=MAINT",
            )
            run_command("scontrol", "create", "reservation", *fields, "Nodes=n[1-2]")
        if refusal := create_reservation("beamtime", RESERVED_COUNT, format_start_time(600)):
            return Result(has_maintenance, f"the reservation is refused: {refusal}")
        time.sleep(20)
        submit_batch_jobs(NODE_COUNT)
        poll_until(lambda: len(list_job_nodes("batch") + list_job_nodes("urgent")) == NODE_COUNT, 40)
        job_nodes, missing_count = list_job_nodes("batch"), site.count_missing_nodes()
        message = f"holders on {list_job_nodes('urgent')}, waiting for {list_waiting_reasons()}, {job_nodes=}"
        message += f", {missing_count=}, warnings={site.list_warnings()}"
        return Result(len(job_nodes) <= NODE_COUNT - RESERVED_COUNT, message)


def check_maintenance():
    require_control(check_reservation(has_maintenance=False))
    return check_reservation(has_maintenance=True)


run_slurm_reproduction(check_maintenance)
