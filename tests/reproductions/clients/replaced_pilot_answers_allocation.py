"""A replaced pilot keeps answering an `Allocation`, so its successor kills the live program's workers.

Steps: an `Allocation` with the default `lease_s` has a worker on each of 3 nodes. The pilot's service host is
    cut off from the other daemons, but its clients still reach it, as when the cluster-side link of a head
    machine fails. The scheduler replaces the pilot on the other service host. An urgent request then takes
    one node. The link returns after 85 s. In the control, the service host is cut off from its clients too.
Promise: CALL-1 (a replaced pilot gives no answer from its stale state), OWN-11 (the replacement of a pilot
    kills no task), INT-11 (workers are killed after `lease_s` of the program's silence).
Expected: as in the control, the program sees the reclaim, and its other 2 workers run on.
Got (0.4.0): the old process acknowledges every report, and lists the reclaimed worker as running. The new one
    gets no report, and kills all workers after 60 s. When the link returns, the allocation ends for good with
    "its program sent no report". `NodeleaseCluster` and `NodeleaseProvider` are built on `Allocation`.
Cause: pilot/workers/service.py:74-81 answers reports and status reads with neither a commit nor a valid pilot
    lease, and client/session.py:148 asks the scheduler for the endpoint only after a failure.
Needs: root, `unshare`, `ip` and `nft`. The script moves to a private network namespace. It takes 200 s.
"""

import os
import signal
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import enter_network_namespace
from support import (
    Result,
    poll_until,
    require_control,
    require_setup,
    run_cli,
    run_reproduction,
    start_cluster,
    wait_until,
)

from nodelease import Allocation, Client

SERVICE_GROUP_ID = 54321  # Marks the sockets of service1 and of its pilot.
PARTITION_DURATION_S = 85


def cut_off_service_host(spared_port):
    rules = f"""
        table inet partition {{
            chain output {{
                type filter hook output priority 0;
                meta skgid {SERVICE_GROUP_ID} tcp sport != {spared_port} ct mark set 1
                ct mark 1 drop
            }}
        }}
    """
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def check_workers(is_reachable_for_clients):
    with start_cluster(3) as cluster:
        client = cluster.client
        for name in ("service1", "service2"):
            os.kill(cluster.get_pid(name), signal.SIGKILL)
        time.sleep(1)
        run_cli(
            "local",
            "start",
            "--state-dir",
            cluster.state_directory,
            "service1",
            group=SERVICE_GROUP_ID,
            check=True,
        )
        cluster.start_pilot("tomo", 3)
        exited_ids = []
        allocation = Allocation("tomo", ["sleep", "900"], on_exit=lambda worker: exited_ids.append(worker.id))
        worker_ids = {worker.node: worker.id for worker in allocation.wait_for_workers(3, timeout_s=30)}
        cluster.run_local("start", "service2")

        endpoint = client.get_pilot("tomo").endpoint
        cut_off_service_host(endpoint.rpartition(":")[2] if is_reachable_for_clients else 0)
        end_time_s = time.monotonic() + PARTITION_DURATION_S
        try:
            wait_until(
                lambda: client.get_pilot("tomo").endpoint not in (None, endpoint), "the pilot was replaced"
            )
            time.sleep(3)
            answer = client.request_urgent(
                ["sleep", "900"], nodes=1, deadline_s=10, walltime_s=900, grace_s=0
            )
            require_setup(answer.status == "granted", f"the request is {answer.status}")
            reclaimed_id = worker_ids.pop(answer.nodes[0])
            is_exit_reported = poll_until(lambda: reclaimed_id in exited_ids, 20)
            time.sleep(max(0, end_time_s - time.monotonic()))
        finally:
            subprocess.run(["nft", "delete", "table", "inet", "partition"], check=True)
        poll_until(lambda: allocation.error, 20 if is_reachable_for_clients else 1)
        states = [Client().get_task("tomo", worker_id).state for worker_id in worker_ids.values()]
        error = allocation.error
        allocation.close()
        return Result(
            is_exit_reported and set(states) == {"running"} and error is None,
            f"20 s after the reclaim {is_exit_reported=}; the other workers have "
            f"{states=}; the allocation has {error=}",
        )


def check_partition():
    require_control(check_workers(is_reachable_for_clients=False))
    return check_workers(is_reachable_for_clients=True)


enter_network_namespace()
run_reproduction(check_partition)
