"""A plain request that may outlast its reservation takes the nodes of its user's GPU reservation.

Steps: of 8 nodes, 3 have a GPU and are idle, and a pilot without a minimum is busy on the other 5. One user
    has reserved the GPU nodes for a day, and 3 nodes of any kind in two consecutive reservations, of which
    the first ends in 5 minutes. The user requests 3 nodes of any kind with a walltime of 10 minutes, and then
    3 GPU nodes. In the control run, the first reservation ends in an hour.
Promise: URG-19 (a reservation guarantees its user N nodes for the whole period), URG-13 (scarce nodes).
Expected: both requests are granted.
Got: the first request gets the 3 GPU nodes, and the second is refused with 0 of 3.
Cause: `_find_covering_constraints` in scheduler/planning/reservations.py needs one reservation to last until
    the request's deadline plus its walltime. Otherwise the request may use every reservation of its user.
"""

import getpass
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_control, require_setup, run_reproduction, start_cluster

DAY_S = 86_400


def send_requests(remaining_s):
    with start_cluster(8) as cluster:
        client = cluster.client
        gpu_nodes = [node.name for node in client.list_nodes()[-3:]]
        cluster.add_gpus(gpu_nodes)
        cluster.start_busy_pilot("tomo", 5)
        require_setup(set(gpu_nodes).isdisjoint(client.get_pilot("tomo").nodes), "the pilot has a GPU node")
        start_time, size = time.time(), {"user": getpass.getuser(), "nodes": 3}
        client.create_reservation("gpu", gpus=1, start_time=start_time, duration_s=DAY_S, **size)
        client.create_reservation("first", start_time=start_time, duration_s=remaining_s, **size)
        client.create_reservation(
            "next", start_time=start_time + remaining_s + 0.01, duration_s=DAY_S, **size
        )
        requests = [
            client.request_urgent(
                ["sleep", "600"], id=f"gpus-{count}", nodes=3, gpus=count, deadline_s=10, walltime_s=600
            )
            for count in (0, 1)
        ]
        return Result(
            all(request.status == "granted" for request in requests),
            f"with {gpu_nodes=}: "
            + "; ".join(f"{r.id} is {r.status}: {r.reason or r.nodes}" for r in requests),
        )


def check_reservations():
    require_control(send_requests(remaining_s=3600))
    return send_requests(remaining_s=300)


run_reproduction(check_reservations)
