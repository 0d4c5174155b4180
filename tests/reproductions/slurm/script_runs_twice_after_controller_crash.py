"""An urgent script runs twice if slurmctld crashes just after it has started the script.

Steps: a pool of 2 nodes. An urgent script for 1 node, with a deadline of 2 minutes, appends a line to a file
    and sleeps. When the request is `granted` and the line exists, slurmctld gets SIGKILL and is started
    again. In the control run it gets SIGTERM.
Promise: SLURM-4, "An urgent script runs at most once".
Expected: one line.
Got (0.4.0): two lines, and the bridge logs "released job N" twice.
Cause: slurmctld saves its state at most every 5 s, so it returns with the job still held.
    integrations/slurm/transfers.py:121-132 releases a held job without reading `transfer.is_started`,
    although the ledger has recorded the start and the client has got `granted`.
"""

import signal
import time

from _helpers import read_lines, run_slurm_reproduction, start_site, write_script
from support import Result, poll_until, require_control, require_setup, wait_until

STATE_SAVE_INTERVAL_S = 5  # SAVE_MAX_WAIT of slurmctld.


def count_starts(signal_number):
    with start_site(2, min_nodes=2) as site:
        site.wait_for_free_nodes(2)
        time.sleep(2 * STATE_SAVE_INTERVAL_S + 1)
        script = write_script("scan.sh", "date +%s.%N >> starts", "sleep 20")
        request = site.request_script(script, 1, deadline_s=120)
        require_setup(request.status == "granted", f"the request is {request.status}: {request.reason}")
        wait_until(lambda: read_lines("starts"), "the script started")
        site.slurm.stop_process("slurmctld", signal_number)
        site.slurm.start_controller()
        poll_until(lambda: site.client.get_urgent(request.id).state != "running", 100)
        start_count, state = len(read_lines("starts")), site.client.get_urgent(request.id).state
        release_count = sum("released job" in line for line in read_lines("slurm/bridge.out"))
        return Result(start_count == 1, f"{start_count=}, {release_count=}, and the request is {state}")


def check_single_start():
    require_control(count_starts(signal.SIGTERM))
    return count_starts(signal.SIGKILL)


run_slurm_reproduction(check_single_start)
