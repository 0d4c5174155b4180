"""After a restart of slurmctld, a waiting holder outranks every later job, and requests are refused beside
idle nodes.

Promise: SLURM-12, a request with a window above 10 s that lacks nodes gets idle ones. Also URG-8 and OWN-14.
Steps: slurm.conf has the manual's lines and PriorityType=priority/basic. Of three nodes, one is reserved and
    runs an urgent script, so its successor holder waits. slurmctld is restarted with SIGTERM. 15 s later a
    command asks for one node within 60 s, which spans a backfill pass. The control has no restart.
Expected: the request is granted on one of the two idle nodes.
Got (bc6dc483, Slurm 22.05.8): it is refused at once, with "Slurm is certain of 1 further nodes only in
    10512000 s".
Cause: integrations/slurm/acquisitions.py and 165 rely on --nice to rank holders last. A restarted slurmctld
    counts new priorities down from the lowest one that it has loaded, which includes the nice value. `sbatch
    --test-only` then adds the holder's time limit of a year to its estimate. Scripts rank behind that holder
    too.
"""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import create_reservation, run_slurm_reproduction, start_site, write_script
from support import Result, require_control, require_setup

TRIAL_COUNT = 2  # The bridge replaces waiting holders every 4 minutes, which ends the fault.


def check_request(has_restart):
    with start_site(3, ["PriorityType=priority/basic"]) as site:
        require_setup(create_reservation("beamtime", 1) is None, "the reservation is refused")
        script = write_script("scan.sh", "#SBATCH --output=/dev/null", "exec sleep 600")
        first = site.request_script(script, 1, 40, walltime_s=900)
        require_setup(first.status == "granted", f"the script is {first.status}: {first.reason}")
        if has_restart:
            site.slurm.stop_process("slurmctld", signal.SIGTERM)
            site.slurm.start_controller()
            time.sleep(15)
        states, request = site.slurm.get_node_states(), site.request_command(1, 60)
        return Result(request.status == "granted", f"{request.status} ({request.reason}), {states=}")


def check_restart():
    require_control(check_request(has_restart=False))
    for _ in range(TRIAL_COUNT):
        if not (result := check_request(has_restart=True)).is_correct:
            break
    return result


run_slurm_reproduction(check_restart)
