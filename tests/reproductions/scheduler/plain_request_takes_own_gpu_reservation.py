"""A user's request for plain nodes takes the GPU nodes of their other reservation, so their GPU request is
refused.

Steps: of 8 nodes, 3 have a GPU and are idle, and a pilot without a minimum is busy on the other 5. One user
    has two reservations: 3 nodes of any kind, and 3 GPU nodes. The user requests 3 nodes of any kind, and
    then 3 GPU nodes. The control run sends the two requests in the other order.
Promise: URG-19 (a reservation guarantees its user N nodes for the whole period), URG-13 (scarce nodes).
Expected: both requests are granted.
Got (0.4.0): the first request gets the 3 GPU nodes, and the second is refused with 0 of 3.
Cause: `lift_reservations` frees all reservations of the request's user, whatever their constraints
    (scheduler/planning/reservations.py:96-105), and the selection prefers idle nodes to victims
    (scheduler/planning/urgent.py:98-105).
"""

import getpass
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_control, require_setup, run_reproduction, start_cluster


def send_requests(gpu_counts):
    with start_cluster(8) as cluster:
        client = cluster.client
        gpu_nodes = [node.name for node in client.list_nodes()[-3:]]
        cluster.add_gpus(gpu_nodes)
        cluster.start_busy_pilot("tomo", 5)
        require_setup(set(gpu_nodes).isdisjoint(client.get_pilot("tomo").nodes), "the pilot has a GPU node")
        for name, gpu_count in (("plain", 0), ("gpu", 1)):
            period = {"start_time": time.time(), "duration_s": 3600}
            client.create_reservation(name, user=getpass.getuser(), nodes=3, gpus=gpu_count, **period)
        requests = [
            client.request_urgent(
                ["sleep", "600"], id=f"gpus-{count}", nodes=3, gpus=count, deadline_s=15, walltime_s=600
            )
            for count in gpu_counts
        ]
        return Result(
            all(request.status == "granted" for request in requests),
            f"with {gpu_nodes=}: "
            + "; ".join(f"{r.id} is {r.status}: {r.reason or r.nodes}" for r in requests),
        )


def check_reservations():
    require_control(send_requests([1, 0]))
    return send_requests([0, 1])


run_reproduction(check_reservations)
