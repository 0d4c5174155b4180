"""`usage` charges a job for the whole time that the site was down, far beyond its walltime.

Steps: a job with a walltime of 5 s starts on two nodes. Every daemon is then stopped for 40 s, which kills
    the job, and started again. In the control run, the site stays up.
Promise: DASH-5 (`usage` gives node-hours exactly), DASH-1.
Expected: at most about 10 node-seconds. `node history --at` names no owner 20 s after the end of the
    walltime.
Got (0.4.0): over 80 node-seconds, and the job is named as the owner.
Cause: scheduler/events/history.py:180-183 ends an ownership at the time of the event that the next leader
    records. Nothing limits that to the end of the grant.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import start_site
from support import Result, require_control, run_reproduction, wait_until

NODE_COUNT, WALLTIME_S, OUTAGE_S, TOLERANCE_S = 2, 5, 40, 3


def check_usage(has_outage):
    with start_site(NODE_COUNT, store_count=1) as site:
        client = site.client
        client.submit_job(
            ["sh", "-c", "touch started; sleep 900"], nodes=NODE_COUNT, walltime_s=WALLTIME_S, id="a"
        )
        wait_until(Path("started").exists, "the job had started")
        query_time = time.time() + WALLTIME_S + 20
        names = list(site.processes) if has_outage else []
        site.stop_daemons([name for name in names if name not in site.nodes])
        site.stop_daemons([name for name in names if name in site.nodes])
        time.sleep(OUTAGE_S)
        site.start_daemons(names)
        client.wait_for_job("a", timeout_s=60)
        node_s = sum(usage.node_s for usage in client.get_usage().users)
        owner = client.get_node_history("node1", at=query_time).owner
        return Result(
            node_s <= NODE_COUNT * (WALLTIME_S + TOLERANCE_S) and owner is None,
            f"{NODE_COUNT} nodes with {WALLTIME_S=} have {node_s=:.0f}; 20 s "
            f"after the walltime, node1 has {owner=}",
        )


def check_outage():
    require_control(check_usage(has_outage=False))
    return check_usage(has_outage=True)


run_reproduction(check_outage)
