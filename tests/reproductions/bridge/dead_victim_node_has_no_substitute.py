"""If one node fails while Slurm preempts for a request, the request is refused after the other tasks are
killed.

Promise: URG-8, every feasible request is granted, also while machines fail. OWN-6, another node takes the
    place of a silent one. SLURM-12, all or none.
Steps: slurm.conf has the manual's lines. A pilot runs tasks on the preemptible holders of four nodes. A
    command asks for two nodes within 80 s. One of the two that the bridge has chosen loses power during the
    tasks' grace. In the control no node fails.
Expected: the request is granted on two of the three other nodes.
Got (bc6dc483, Slurm 22.05.8): it is refused with 0 nodes, 3 s before the deadline. The other chosen node is
    emptied and stays idle, and two nodes are never asked.
Cause: integrations/slurm/acquisitions.py pins the preemptor to its nodes, and both holders depend on it (line
    169). guarantees.py counts waiting holders as supply, so the bridge never replaces a node that cannot be
    freed.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from concurrent.futures import ThreadPoolExecutor

from _helpers import run_slurm_reproduction, start_site
from support import Client, Result, require_control, wait_until

NODE_COUNT = 4


def check_request(has_failure):
    with start_site(NODE_COUNT) as site, ThreadPoolExecutor() as executor:
        site.start_busy_pilot("work", NODE_COUNT)
        terms = {"nodes": 2, "deadline_s": 80, "grace_s": 10, "walltime_s": 60}
        answer = executor.submit(Client(site.client_config_path).request_urgent, ["true"], **terms)
        if has_failure:

            def list_victim_names():
                return sorted(set(site.slurm.node_names).difference(site.list_node_names("owned")))

            site.slurm.stop_process(wait_until(list_victim_names, "a node was reclaimed")[0])
        request = answer.result()
        message = f"{request.status} ({request.reason}), killed_count={site.count_killed_attempts('work')}"
        return Result(request.status == "granted", f"{message}, states={site.slurm.get_node_states()}")


def check_node_failure():
    require_control(check_request(has_failure=False))
    return check_request(has_failure=True)


run_slurm_reproduction(check_node_failure)
