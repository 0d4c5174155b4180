"""Just after a failover, `--dry-run` calls a request feasible whose nodes a job holds for an hour.

Steps: of 6 nodes, a job holds 4 for an hour, and one is down. The leader gets SIGKILL, and a dry run for 4
    nodes with a deadline of 2 minutes is sent at once. The control dry run is sent without a failover.
Promise: URG-21 (`--dry-run` shows what a request would get now), OWN-14 (a killed machine never costs a right
    answer).
Expected: `is_feasible` is false, with a reason.
Got (0.4.0): `is_feasible` is true, with `secured_node_count` 0 and no reason. The command line then prints
    "feasible: yes" and exits with 0.
Cause: while a new leader awaits reports, `_await_reports` gives every request that is not met an empty
    assignment (scheduler/planning/urgent.py:57-74), and `estimate_request` takes any assignment for a grant
    (scheduler/owners/refusals.py:39-49).
"""

import os
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import kill_daemon, wait_for_running_ranks
from support import Result, require_control, run_reproduction, start_cluster

FAILOVER_COUNT = 3


def estimate_request(client):
    estimate = client.estimate_urgent(nodes=4, deadline_s=120, walltime_s=60)
    return Result(
        not estimate.is_feasible, f"the dry run for 4 nodes, of which 1 can be had, returned {estimate}"
    )


def check_estimate():
    with start_cluster(6, replicas=3) as cluster:
        client = cluster.client
        client.submit_job(["sleep", "3000"], id="long", nodes=4, walltime_s=3600)
        wait_for_running_ranks(client.get_job, "long")
        kill_daemon(cluster, next(node.name for node in client.list_nodes() if node.owner is None))
        require_control(estimate_request(client))
        for _ in range(FAILOVER_COUNT):
            time.sleep(5)
            leader_name = client.get_status().leader
            os.kill(cluster.get_pid(leader_name), signal.SIGKILL)
            if not (result := estimate_request(client)).is_correct:
                break
            cluster.run_local("start", leader_name)
        return result


run_reproduction(check_estimate)
