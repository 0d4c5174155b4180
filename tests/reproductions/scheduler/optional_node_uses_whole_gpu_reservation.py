"""A request that lacks one optional node takes all 3 nodes of its user's GPU reservation.

Steps: of 6 nodes, 3 have a GPU, and a pilot is busy on the others. A user has reserved the GPU nodes, and 3
    of any kind for 5 minutes, after which another user has reserved 1. The first user requests 1 to 3 nodes
    for 10 minutes, and then 1 GPU node. In the control run, the first request is for 1 to 2 nodes.
Promise: URG-19. docs/scheduling.md: a request leaves its user's reservations of scarcer nodes whole, unless
    it outlasts its own and no other nodes can serve it.
Expected: the first request takes at most 1 GPU node, and the second is granted.
Got: it takes all 3 and no plain node, and the second is refused.
Cause: `_enlarge_booking` in scheduler/planning/admission.py calls `allow_all_reservations`, which opens the
    GPU reservation to all of the request's nodes. Idle nodes are then preferred.
"""

import getpass
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_control, require_setup, run_reproduction, start_cluster


def send_requests(node_count):
    with start_cluster(6) as cluster:
        client, user = cluster.client, getpass.getuser()
        cluster.start_busy_pilot("tomo", 3)
        gpu_nodes = {node.name for node in client.list_nodes() if node.state == "free"}
        cluster.add_gpus(gpu_nodes)
        now = time.time()
        client.create_reservation("plain", user=user, nodes=3, start_time=now, duration_s=300)
        client.create_reservation("gpu", user=user, nodes=3, gpus=1, start_time=now, duration_s=5000)
        client.create_reservation("next", user="nobody", nodes=1, start_time=now + 301, duration_s=5000)
        first = client.request_urgent(
            ["sleep", "600"], nodes=node_count, min_nodes=1, deadline_s=5, walltime_s=600
        )
        require_setup(first.status == "granted", f"{first.status=}: {first.reason}")
        second = client.request_urgent(["true"], nodes=1, gpus=1, deadline_s=3, walltime_s=6)
        return Result(
            second.status == "granted",
            f"the plain request has {len(gpu_nodes & set(first.nodes))} GPU nodes, and {second.status=}",
        )


def check_reservation():
    require_control(send_requests(node_count=2))
    return send_requests(node_count=3)


run_reproduction(check_reservation)
