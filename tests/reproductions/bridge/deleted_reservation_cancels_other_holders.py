"""Deleting one reservation cancels the waiting holders of another, and jobs take the nodes that become free
then.

Promise: SLURM-11, no Slurm job takes the nodes of a reservation. docs/slurm.md, "its holders get the next
    nodes that become free".
Steps: slurm.conf has the manual's lines. Jobs with a limit of 5 minutes fill three nodes, and jobs of 10
    hours wait. Two reservations of two nodes and one node start in 10 minutes, so three holders wait in two
    arrays. The smaller reservation is deleted. The running jobs end early, just after the bridge has
    cancelled the surplus. The control deletes nothing.
Expected: the other reservation gets two of the three nodes.
Got (bc6dc483, Slurm 22.05.8): two holders are cancelled in place of one, and are replaced only seconds later.
    The jobs of 10 hours take two nodes.
Cause: integrations/slurm/commands.py runs `scancel --state=PENDING 7_[1]`. With --state, scancel cancels the
    whole record of an array's waiting elements, `7_[0-1]`, whichever of them is named.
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
from support import Result, poll_until, require_control, require_setup, run_cli, wait_until

NODE_COUNT = 3


def check_reservation(has_deletion):
    with start_site(NODE_COUNT):
        short_id = submit_batch_jobs(NODE_COUNT, "--time=5")
        wait_until(lambda: len(list_job_nodes("batch")) == NODE_COUNT, "the short jobs ran")
        submit_batch_jobs(NODE_COUNT)
        for name, node_count in (("small", 1), ("large", 2)):
            refusal = create_reservation(name, node_count, format_start_time(600))
            require_setup(refusal is None, f"reservation {name} is refused: {refusal}")
        wait_until(lambda: len(list_waiting_reasons()) == NODE_COUNT, "three holders waited")
        if has_deletion:
            run_cli("reservation", "delete", "small", check=True)
            poll_until(lambda: len(list_waiting_reasons()) < NODE_COUNT, 20)
        waiting_count = len(list_waiting_reasons())
        run_command("scancel", short_id)
        time.sleep(10)
        job_nodes = list_job_nodes("batch")
        return Result(
            len(job_nodes) <= 1, f"{waiting_count=}, holders on {list_job_nodes('urgent')}, {job_nodes=}"
        )


def check_deletion():
    require_control(check_reservation(has_deletion=False))
    return check_reservation(has_deletion=True)


run_slurm_reproduction(check_deletion)
