"""A bridge that starts during a script's handoff releases it without successors, and jobs take the reserved
nodes.

Promise: SLURM-11, no Slurm job takes the nodes of a reservation. docs/slurm.md, "Holders also wait for the
    reserved nodes of an urgent script".
Steps: both nodes are reserved, a pilot runs tasks on them, and Slurm jobs of 10 hours wait. The reservation's
    user requests both for a script that exits at once. The bridge is killed during the tasks' grace of 3 s,
    and started again 5 s later, long before the deadline. The user then requests both nodes for a command. In
    the control the bridge is not killed.
Expected: both requests are granted.
Got (bc6dc483, Slurm 22.05.8): the script is granted and succeeds, the jobs take the nodes, and the command is
    refused.
Cause: integrations/slurm/bridge.py submits successors only once it has read the policy and the node types,
    which lines 171 and 177 put off while a script waits. Line 164 releases the script regardless.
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


def check_reservation(has_restart):
    with start_site(NODE_COUNT) as site, ThreadPoolExecutor() as executor:
        require_setup(create_reservation("beamtime", NODE_COUNT) is None, "the reservation is refused")
        submit_batch_jobs(NODE_COUNT)
        site.start_busy_pilot("work", NODE_COUNT)
        script = write_script("scan.sh", "#SBATCH --output=/dev/null", "true")
        terms = {
            "nodes": NODE_COUNT,
            "deadline_s": 60,
            "grace_s": 3,
            "walltime_s": 60,
            "is_batch_script": True,
        }
        answer = executor.submit(Client(site.client_config_path).request_urgent, [str(script)], **terms)
        if has_restart:
            wait_until(lambda: len(site.list_node_names("owned")) < NODE_COUNT, "the handoff began")
            site.slurm.stop_process("bridge")
            time.sleep(5)
            site.start_bridge()
        script_status = answer.result().status
        time.sleep(15)
        request = site.request_command(NODE_COUNT, 30)
        message = (
            f"{script_status=}, then {request.status} ({request.reason}), jobs on {list_job_nodes('batch')}"
        )
        return Result(request.status == "granted", message)


def check_restart():
    require_control(check_reservation(has_restart=False))
    return check_reservation(has_restart=True)


run_slurm_reproduction(check_restart)
