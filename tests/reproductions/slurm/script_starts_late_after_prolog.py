"""On a site with a `Prolog`, an urgent script is `granted` and then starts after its deadline.

Steps: slurm.conf has a `Prolog` that takes 20 s, like a node health check. An urgent script with a deadline
    of 15 s records its start time. In the control run the `Prolog` takes 1 s. There is no fault.
Promises: SLURM-4, "An urgent script ... never starts after the deadline"; URG-4; URG-5.
Expected: the script starts by the deadline, or it never starts and the request is not `granted`.
Got (0.4.0): `granted` within a second, and the script starts about 5 s after the deadline.
Cause: Slurm checks `--deadline` (integrations/slurm/commands.py:151) only when it allocates the nodes, and a
    job is RUNNING while the `Prolog` runs. commands.py:276 takes that, and also CONFIGURING, for the script's
    start, and nothing checks the time when the script begins.
"""

import time
from pathlib import Path

from _helpers import read_lines, run_slurm_reproduction, start_site, write_script
from support import Result, poll_until, require_control

DEADLINE_S = 15


def measure_start(prolog_duration_s):
    prolog = write_script(f"prolog-{prolog_duration_s}.sh", f"/bin/sleep {prolog_duration_s}")
    with start_site(2, [f"Prolog={prolog}"], min_nodes=2) as site:
        site.wait_for_free_nodes(2)
        script = write_script("scan.sh", f"date +%s.%N > {Path('start_time').absolute()}")
        deadline_time = time.time() + DEADLINE_S
        request = site.request_script(script, 1, deadline_s=DEADLINE_S)
        if not (lines := poll_until(lambda: read_lines("start_time"), prolog_duration_s + 20)):
            return Result(request.status != "granted", f"{request.status}, and the script never started")
        lateness_s = float(lines[0]) - deadline_time
        return Result(lateness_s <= 0.1, f"{request.status}, and the script started with {lateness_s=:.1f}")


def check_start_time():
    require_control(measure_start(prolog_duration_s=1))
    return measure_start(prolog_duration_s=20)


run_slurm_reproduction(check_start_time)
