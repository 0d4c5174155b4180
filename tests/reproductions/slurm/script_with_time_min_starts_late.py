"""An urgent script with `#SBATCH --time-min` starts after its deadline if the bridge is paused.

Steps: the site's `Epilog` takes 25 s, so a cancelled holder's node is free only after the request's deadline
    of 15 s. The bridge is paused once it has released the job. The control run's script has no #SBATCH line.
Promise: SLURM-4, "An urgent script ... never starts after the deadline".
Expected: the script never starts.
Got (0.4.0): it starts about 10 s after the deadline.
Cause: integrations/slurm/commands.py:151 sets `--deadline` to the latest start plus the time limit. By
    sbatch(1), Slurm drops a job only if "start > (deadline - time[-min])", so the script's line moves the
    latest start by almost the whole walltime.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from _helpers import read_lines, run_command, run_slurm_reproduction, start_site, write_script
from support import Result, poll_until, require_control, wait_until

DEADLINE_S = 15


def measure_start(*sbatch_lines):
    epilog = write_script("epilog.sh", "/bin/sleep 25")
    with start_site(2, [f"Epilog={epilog}"], min_nodes=2) as site:
        site.wait_for_free_nodes(2)
        script = write_script("scan.sh", *sbatch_lines, "date +%s.%N > start_time")
        deadline_time = time.time() + DEADLINE_S
        future = ThreadPoolExecutor().submit(site.request_script, script, 1, DEADLINE_S, walltime_s=1800)
        wait_until(
            lambda: run_command("squeue", "--noheader", "--states=COMPLETING"), "the holder was cancelled"
        )
        site.slurm.processes["bridge"].send_signal(signal.SIGSTOP)
        status = future.result().status
        if not (lines := poll_until(lambda: read_lines("start_time"), 45)):
            return Result(True, f"{status}, and the script never started")
        lateness_s = float(lines[0]) - deadline_time
        return Result(lateness_s <= 0.1, f"{status}, and the script started with {lateness_s=:.1f}")


def check_start_time():
    require_control(measure_start())
    return measure_start("#SBATCH --time-min=10")


run_slurm_reproduction(check_start_time)
