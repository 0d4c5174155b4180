"""If the bridge is down during a script's handoff, Slurm jobs get the nodes of the reservation.

Promise: SLURM-11, no Slurm job takes the nodes of a reservation. OWN-14, a crash may cost time only.
Steps: both nodes are reserved, a pilot runs tasks on them, and Slurm jobs of 10 hours wait. The reservation's
    user requests both for a script, within 30 s. The bridge is killed during the tasks' grace, and started
    again 8 s after the deadline. The user then requests both nodes for a command. In the control the bridge
    is not killed.
Expected: the script may be refused, but the reservation keeps its nodes, and the command is granted.
Got (bc6dc483, Slurm 22.05.8): both holders leave at the deadline, the jobs take the nodes, and the command is
    refused.
Cause: scheduler/batch_pool/transfers.py decommissions the nodes at the deadline "even if the bridge is down",
    although the script's job was never released and no successor waits. The nodes could return to the pool.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from concurrent.futures import ThreadPoolExecutor

from _helpers import (
    create_reservation,
    list_job_nodes,
    run_slurm_reproduction,
    start_site,
    submit_batch_jobs,
    write_script,
)
from support import Client, Result, require_control, require_setup, wait_until

NODE_COUNT = 2


def check_reservation(has_outage):
    with start_site(NODE_COUNT) as site, ThreadPoolExecutor() as executor:
        require_setup(create_reservation("beamtime", NODE_COUNT) is None, "the reservation is refused")
        submit_batch_jobs(NODE_COUNT)
        site.start_busy_pilot("work", NODE_COUNT)
        script = write_script("scan.sh", "#SBATCH --output=/dev/null", "true")
        terms = {
            "nodes": NODE_COUNT,
            "deadline_s": 30,
            "grace_s": 5,
            "walltime_s": 60,
            "is_batch_script": True,
        }
        answer = executor.submit(Client(site.client_config_path).request_urgent, [str(script)], **terms)
        if has_outage:
            wait_until(lambda: len(site.list_node_names("owned")) < NODE_COUNT, "the handoff began")
            site.slurm.stop_process("bridge")
        script_status = answer.result().status
        time.sleep(8)
        if has_outage:
            site.start_bridge()
        time.sleep(8)
        request = site.request_command(NODE_COUNT, 30)
        message = (
            f"{script_status=}, then {request.status} ({request.reason}), jobs on {list_job_nodes('batch')}"
        )
        return Result(request.status == "granted", message)


def check_outage():
    require_control(check_reservation(has_outage=False))
    return check_reservation(has_outage=True)


run_slurm_reproduction(check_outage)
