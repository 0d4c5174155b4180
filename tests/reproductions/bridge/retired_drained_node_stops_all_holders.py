"""A node that is drained in nodelease and then removed from slurm.conf keeps every holder from being
submitted.

Promise: SLURM-12, a request gets idle nodes. SLURM-8, the pool grows with demand.
Steps: node n3 has a holder, and gets `nodelease node drain`. After the holder has left, n3 is removed from
    slurm.conf, and the daemons of Slurm are restarted. A command asks for one node within 30 s. In the
    control n3 stays in Slurm.
Expected: the request is granted on one of the two idle nodes.
Got (bc6dc483, Slurm 22.05.8): it is refused with "Invalid node name specified", which names no node.
Cause: integrations/slurm/holders.py excludes each drained node, and acquisitions.py passes it to --exclude,
    also if Slurm no longer has it.
"""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import list_jobs, run_slurm_reproduction, start_site
from support import Result, require_control, require_setup, run_cli, wait_until


def check_request(removes_node):
    with start_site(3, idle_timeout_s=5) as site:
        slurm = site.slurm
        require_setup(site.request_command(3, 40).status == "granted", "the first request is not granted")
        run_cli("node", "drain", "n3", check=True)
        wait_until(lambda: not list_jobs(), "all holders left")
        for name in ("slurmctld", *slurm.node_names):
            slurm.stop_process(name, signal.SIGTERM if name == "slurmctld" else signal.SIGKILL)
        if removes_node:
            path = slurm.directory / "slurm.conf"
            path.write_text(path.read_text().replace("n[1-3] Port=[7001-7003]", "n[1-2] Port=[7001-7002]"))
            slurm.node_names.pop()
        slurm.start_controller()
        for name in slurm.node_names:
            slurm.start_node(name)
        wait_until(lambda: set(slurm.get_node_states().values()) == {"idle"}, "all nodes were idle")
        time.sleep(15)
        request = site.request_command(1, 30)
        return Result(
            request.status == "granted", f"{request.status} ({request.reason}), {site.list_warnings()}"
        )


def check_removal():
    require_control(check_request(removes_node=False))
    return check_request(removes_node=True)


run_slurm_reproduction(check_removal)
