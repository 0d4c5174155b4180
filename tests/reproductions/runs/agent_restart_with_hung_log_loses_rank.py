"""An agent's restart while `output_directory` hangs loses a rank that has succeeded. It needs /dev/fuse.

Steps: with `kill_on_failure`, rank 0 exits with 0 while rank 1 works on. The agent of rank 0 is killed, and
    restarted after 1 s, as by the supplied unit. The control run has the same restart without the hang.
Promise: JOB-5 (a rank that exited in time does not become `lost` by an agent's restart).
Expected: the run succeeds.
Got: rank 0 is `lost`, and rank 1 is killed.
Cause: the new agent waits `RANK_LOG_TIMEOUT_S` (10 s) for the former rank's log before it registers, so its
    node is silent for longer than `node_timeout_s` (12 s).
"""

import os
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from slow_filesystem import mount_slow_filesystem
from support import Result, require_control, run_reproduction, start_cluster, wait_until

SCRIPT = "echo started; if [ $NODELEASE_RANK = 0 ]; then sleep 2; touch exited; else sleep 15; fi"


def restart_agent(*, is_hung):
    with start_cluster(2) as cluster, mount_slow_filesystem(cluster, "state/output") as filesystem:
        pids = {process["name"]: process["pid"] for process in cluster.list_processes()}
        if is_hung:
            filesystem.pause_server()
        request = cluster.client.request_urgent(
            ["sh", "-c", SCRIPT], nodes=2, deadline_s=20, walltime_s=60, kill_on_failure=True
        )
        wait_until(Path("exited").exists, "rank 0 exited")
        time.sleep(0.5)
        os.kill(pids[request.nodes[0]], signal.SIGKILL)
        time.sleep(1)
        cluster.run_local("start", request.nodes[0])
        request = cluster.client.wait_for_urgent(request.id, timeout_s=60)
        return Result(request.state == "succeeded", f"the run has state {request.state}: {request.reason}")


def check_rank():
    require_control(restart_agent(is_hung=False))
    return restart_agent(is_hung=True)


run_reproduction(check_rank)
