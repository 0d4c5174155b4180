"""A request with `--same-label rack` is refused beside an idle rack, because the largest rack is busy.

Promise: SLURM-12, a request that lacks nodes gets idle ones. URG-8, every feasible request is granted.
Steps: Slurm's features are rack=a for three nodes and rack=b for two. Jobs of 10 hours fill rack a. A command
    asks for two nodes of one rack within 40 s. The control asks for the label rack=b.
Expected: the request is granted on rack b.
Got (bc6dc483, Slurm 22.05.8): it is refused at once, with "Slurm is certain of 2 further nodes only in 35997
    s".
Cause: scheduler/batch_pool/demand.py requires the value that the most nodes have, whatever runs on them, and
    guarantees.py asks Slurm for that value alone.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import list_job_nodes, run_slurm_reproduction, start_site, submit_batch_jobs
from support import Result, require_control, wait_until

NODE_LINES = [
    "NodeName=n[1-3] Port=[7001-7003] CPUs=2 Features=rack=a",
    "NodeName=n[4-5] Port=[7004-7005] CPUs=2 Features=rack=b",
]


def check_request(**constraints):
    with start_site(5, NODE_LINES) as site:
        submit_batch_jobs(3, "--exclude=n[4-5]")
        wait_until(lambda: len(list_job_nodes("batch")) == 3, "the Slurm jobs ran")
        states, request = site.slurm.get_node_states(), site.request_command(2, 40, **constraints)
        return Result(request.status == "granted", f"{request.status} ({request.reason}), {states=}")


def check_same_label():
    require_control(check_request(labels={"rack": "b"}))
    return check_request(same_label="rack")


run_slurm_reproduction(check_same_label)
