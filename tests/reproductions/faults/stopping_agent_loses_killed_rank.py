"""A cancelled rank is `lost` after 12 s, although its agent has killed it and shut down in order.

Steps: a job's command handles SIGTERM and runs on. `job cancel` signals it, and within the 2 s before the
    SIGKILL its agent gets SIGTERM, as at a shutdown for maintenance. The control run stops no agent.
Promise: JOB-3, JOB-4.
Expected: the agent's last report proves the node empty, so the rank is `killed` and `job cancel` returns at
    once, as in release 0.4.0 and at 747385b.
Got: `job cancel` blocks for `node_timeout_s`, and the rank is `lost`, which means that it may still run.
Cause: `_send_report` in agent/service.py reports `draining` for `clean` during a shutdown. That withholds the
    proof from the former owner too, and not only from the planner.
"""

import os
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import NO_HEADROOM, Result, require_control, run_reproduction, start_cluster, wait_until

SCRIPT = "trap 'touch signalled' TERM; touch started; while :; do sleep 0.1; done"


def check_cancellation(stops_agent):
    with start_cluster(1, settings=[NO_HEADROOM]) as cluster:
        agent_pid = cluster.get_pid("node0001")
        job = cluster.client.submit_job(["bash", "-c", SCRIPT], nodes=1, walltime_s=600)
        wait_until(Path("started").exists, "the job started")
        cancellation = cluster.start_cli("job", "cancel", job.id)
        wait_until(Path("signalled").exists, "the command had the signal")
        signalled_at_s = time.monotonic()
        if stops_agent:
            os.kill(agent_pid, signal.SIGTERM)
        cancellation.wait(40)
        duration_s = time.monotonic() - signalled_at_s
        states = [rank.state for rank in cluster.client.get_job(job.id).ranks]
        return Result(
            states == ["killed"], f"with {stops_agent=}, the call took {duration_s:.1f} s, and {states=}"
        )


def check_shutdown():
    require_control(check_cancellation(stops_agent=False))
    return check_cancellation(stops_agent=True)


run_reproduction(check_shutdown)
