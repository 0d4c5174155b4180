"""A reservation for today gets no holder if another one lies beyond the cluster's next maintenance.

Promise: SLURM-11, no Slurm job takes the nodes of a reservation. SLURM-13, a later reservation is accepted if
    Slurm can free its nodes by then.
Steps: slurm.conf has the manual's lines. All three nodes are idle, and have a maintenance in 7 days. Two are
    reserved for a period in 14 days, and then for a period that starts in 10 minutes. 20 s later, jobs of 10
    hours are submitted for all nodes. The control has only the second reservation.
Expected: the jobs get at most one node, or the second reservation is refused.
Got (bc6dc483, Slurm 22.05.8): both are accepted. All holders wait for the end of the maintenance, and the
    jobs take all three nodes.
Cause: scheduler/batch_pool/guarantees.py merges all due reservations into one acquisition that lasts until
    the latest end, so no holder can start before the maintenance. The query of line 104 uses each one's own
    end.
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
from support import Result, poll_until, require_control, require_setup

NODE_COUNT, RESERVED_COUNT = 3, 2


def check_reservation(has_distant_reservation):
    with start_site(NODE_COUNT) as site:
        fields = (
            "ReservationName=upgrade",
            "StartTime=now+7days",
            "Duration=480",
            "Users=root",
            "Flags=MAINT",
        )
        run_command("scontrol", "create", "reservation", *fields, "Nodes=ALL")
        if has_distant_reservation:
            refusal = create_reservation("distant", RESERVED_COUNT, format_start_time(14 * 86400))
            require_setup(refusal is None, f"the distant reservation is refused: {refusal}")
        if refusal := create_reservation("today", RESERVED_COUNT, format_start_time(600)):
            return Result(has_distant_reservation, f"the reservation is refused: {refusal}")
        time.sleep(20)
        submit_batch_jobs(NODE_COUNT)
        poll_until(lambda: len(list_job_nodes("batch") + list_job_nodes("urgent")) == NODE_COUNT, 40)
        job_nodes, missing_count = list_job_nodes("batch"), site.count_missing_nodes()
        message = f"holders on {list_job_nodes('urgent')}, waiting for {list_waiting_reasons()}, {job_nodes=}"
        message += f", {missing_count=}, warnings={site.list_warnings()}"
        return Result(len(job_nodes) <= NODE_COUNT - RESERVED_COUNT, message)


def check_distant_reservation():
    require_control(check_reservation(has_distant_reservation=False))
    return check_reservation(has_distant_reservation=True)


run_slurm_reproduction(check_distant_reservation)
