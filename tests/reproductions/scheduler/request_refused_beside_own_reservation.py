"""A request is refused although a node that is reserved for its user is idle.

Steps: of 4 idle nodes, 2 have a GPU. One user has two reservations: 2 nodes of any kind, and 2 GPU nodes. The
    user requests 3 nodes of any kind, and then 1 more. The control run sends them in the other order.
Promise: URG-8 (every feasible request is granted), URG-19 (a reservation guarantees its user N nodes).
Expected: both requests are granted, as in 0.4.0.
Got: the second request is refused.
Cause: `_find_covering_constraints` (scheduler/planning/reservations.py:57-72) charges a request that fits no
    single reservation to none. The plain reservation, which the first request has used up, then seems to
    guarantee the second, so `_may_use` denies that one the GPU reservation.
"""

import getpass
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import NO_HEADROOM, Result, require_control, run_reproduction, start_cluster


def send_requests(node_counts):
    with start_cluster(4, settings=[NO_HEADROOM]) as cluster:
        client = cluster.client
        cluster.add_gpus([node.name for node in client.list_nodes()[-2:]])
        for name, gpu_count in (("plain", 0), ("gpu", 1)):
            period = {"start_time": time.time(), "duration_s": 3600}
            client.create_reservation(name, user=getpass.getuser(), nodes=2, gpus=gpu_count, **period)
        requests = [
            client.request_urgent(
                ["sleep", "600"], id=f"nodes-{count}", nodes=count, deadline_s=10, walltime_s=600
            )
            for count in node_counts
        ]
        return Result(
            all(request.status == "granted" for request in requests),
            f"with {cluster.count_nodes('free')} free nodes: "
            + "; ".join(f"{r.id} is {r.status}: {r.reason or r.nodes}" for r in requests),
        )


def check_reservations():
    require_control(send_requests([1, 3]))
    return send_requests([3, 1])


run_reproduction(check_reservations)
