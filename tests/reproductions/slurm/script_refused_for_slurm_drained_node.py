"""One node that Slurm drains makes a feasible urgent script fail, after tasks were killed for it.

Steps: a pool of 6 nodes. A pilot is busy on 5, and the sixth is free. An administrator runs `scontrol update
    NodeName=NODE State=DRAIN` for the free node; its holder keeps running, as every job does. 25 s later,
    which is more than two polls of the bridge, an urgent script asks for 3 nodes within 40 s. The control run
    has no drain.
Promises: URG-8, "Every feasible request is granted"; URG-10, "A task is killed only for a demand that can
    still be met".
Expected: `granted` on 3 of the 5 nodes that Slurm can use.
Got (0.4.0): the drained node is chosen, the tasks of two other nodes are killed and their holders cancelled,
    the job waits with ReqNodeNotAvail, and the request is `refused` 3 s before its deadline.
Cause: the bridge never tells the scheduler Slurm's state of a node (integrations/slurm/node_types.py:38,
    commands.py:111), and after the commit no other node is substituted (transfers.py:121-136).
"""

import time

from _helpers import run_command, run_slurm_reproduction, start_site, write_script
from support import Result, require_control


def request_three_nodes(has_drain):
    with start_site(6, min_nodes=6) as site:
        site.wait_for_free_nodes(6)
        site.start_busy_pilot("work", 5)
        if has_drain:
            (name,) = site.list_node_names("free")
            run_command("scontrol", "update", f"NodeName={name}", "State=DRAIN", "Reason=replace a fan")
            time.sleep(25)
        request = site.request_script(write_script("scan.sh", "true"), 3, deadline_s=40)
        killed_count = site.count_killed_attempts("work")
        return Result(request.status == "granted", f"{request.status} with {killed_count=}: {request.reason}")


def check_request_is_granted():
    require_control(request_three_nodes(has_drain=False))
    return request_three_nodes(has_drain=True)


run_slurm_reproduction(check_request_is_granted)
