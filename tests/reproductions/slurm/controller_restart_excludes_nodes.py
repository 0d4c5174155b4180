"""A restart of slurmctld while holders start keeps all their nodes out of the pool for 10 minutes.

Steps: the site's `Prolog` takes 3 s. A pilot asks for all 4 nodes. When Slurm has allocated the holders,
    slurmctld is stopped with SIGTERM for 30 s. In the control run that happens after the pilot has its nodes.
    It needs a Slurm before 23.02, which sets no SLURM_JOB_END_TIME.
Promises: SLURM-8, "The pool grows with demand"; SLURM-7, on a restart of slurmctld.
Expected: the pilot has 4 nodes within 100 s of the restart.
Got (0.4.0): it has none, although Slurm's nodes are healthy and idle.
Cause: integrations/slurm/holder.py:36 calls `squeue` once, and exits with 1 if that fails. holders.py:60-63
    takes that for a fault of the node, and excludes it for EXCLUSION_S.
"""

import signal
import time

from _helpers import run_command, run_slurm_reproduction, start_site, write_script
from support import Result, poll_until, require_control, run_cli, wait_until

NODE_COUNT = 4


def count_nodes_after_restart(waits_for_pilot):
    prolog = write_script("prolog.sh", "/bin/sleep 3")
    with start_site(NODE_COUNT, [f"Prolog={prolog}"]) as site:
        run_cli("pilot", "start", "work", "--nodes", NODE_COUNT, *["--wait"] * waits_for_pilot, check=True)
        list_command = ("squeue", "--noheader", "--states=RUNNING", "--format=%N")
        wait_until(lambda: len(run_command(*list_command).split()) == NODE_COUNT, "the holders had nodes")
        time.sleep(1)
        site.slurm.stop_process("slurmctld", signal.SIGTERM)
        time.sleep(30)
        site.slurm.start_controller()
        poll_until(lambda: site.client.get_pilot("work").node_count == NODE_COUNT, 100)
        node_count, states = (
            site.client.get_pilot("work").node_count,
            set(site.slurm.get_node_states().values()),
        )
        message = f"the pilot has {node_count=}, Slurm has {states=}: {site.client.get_status().warnings}"
        return Result(node_count == NODE_COUNT, message)


def check_pool_grows():
    require_control(count_nodes_after_restart(waits_for_pilot=True))
    return count_nodes_after_restart(waits_for_pilot=False)


run_slurm_reproduction(check_pool_grows)
