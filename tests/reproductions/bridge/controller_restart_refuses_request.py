"""A request that arrives as slurmctld restarts is refused beside idle nodes, two minutes before its deadline.

Promise: URG-8, every feasible request is granted, also while machines fail. SLURM-12, a request gets idle
    nodes.
Steps: slurm.conf has the manual's lines, and all three nodes are idle. slurmctld gets SIGTERM. A command asks
    for one node within 120 s, and slurmctld is started 3 s later. The control has no restart.
Expected: the request is granted a few seconds later.
Got (bc6dc483, Slurm 22.05.8): it is refused with "Requested node configuration is not available".
Cause: a restarted slurmctld rejects every `sbatch --test-only` until the nodes have registered again.
    integrations/slurm/start_check.py waits for that, but acquisitions.py takes it for a final answer.
"""

import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import run_slurm_reproduction, start_site
from support import Result, require_control, wait_until

TRIAL_COUNT = 3  # The nodes register within seconds, so the bridge can miss that interval.


def check_request(site, has_restart):
    wait_until(lambda: set(site.slurm.get_node_states().values()) == {"idle"}, "all nodes were idle")
    with ThreadPoolExecutor() as executor:
        if has_restart:
            site.slurm.stop_process("slurmctld", signal.SIGTERM)
        start_time_s, answer = time.monotonic(), executor.submit(site.request_command, 1, 120)
        if has_restart:
            time.sleep(3)
            site.slurm.start_controller()
        request = answer.result()
    message = f"{request.status} after {time.monotonic() - start_time_s:.0f} s ({request.reason})"
    return Result(request.status == "granted", message)


def check_restart():
    with start_site(3, idle_timeout_s=2) as site:
        require_control(check_request(site, has_restart=False))
        for _ in range(TRIAL_COUNT):
            if not (result := check_request(site, has_restart=True)).is_correct:
                break
        return result


run_slurm_reproduction(check_restart)
