"""A request inside its reservation is refused if another user has booked the GPU nodes for a later time.

Steps: of 4 nodes, 2 have a GPU, and a pilot is busy on the others. One user has reserved 2 nodes of any kind
    for 2 hours, another 2 for the next 30 minutes, and a third both GPU nodes in an hour. The first user's
    request for 2 nodes is granted for 60 s. The second then requests 2 nodes for 120 s. The
    control run omits the GPU reservation.
Promise: URG-19 (a reservation guarantees its user N nodes for the whole period).
Expected: both requests are granted. Neither outlasts its reservation, and no node fails.
Got: the first gets the idle GPU nodes, and the second is refused.
Cause: `book_reservation` in scheduler/planning/reservations.py books the rest of the long reservation on the
    plain nodes, and the short one moves to the GPU nodes when the first request ends. So the short one has
    its count in changing pools, and cannot serve a request that spans the change.
"""

import getpass
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import create_user_client
from support import Result, require_control, require_setup, run_reproduction, start_cluster

REQUEST = {"nodes": 2, "deadline_s": 5, "working_directory": "/"}


def send_requests(*, has_gpu_reservation):
    with start_cluster(4) as cluster:
        client, user = cluster.client, getpass.getuser()
        cluster.start_busy_pilot("tomo", 2)
        cluster.add_gpus([node.name for node in client.list_nodes() if node.state == "free"])
        start_time = time.time()
        client.create_reservation("long", user=user, nodes=2, start_time=start_time, duration_s=7200)
        client.create_reservation("short", user="nobody", nodes=2, start_time=start_time, duration_s=1800)
        if has_gpu_reservation:
            client.create_reservation(
                "gpu", user="daemon", nodes=2, gpus=1, start_time=start_time + 3600, duration_s=3600
            )
        first = client.request_urgent(["sleep", "600"], walltime_s=60, **REQUEST)
        require_setup(first.status == "granted", f"{first.status=}: {first.reason}")
        second = create_user_client(cluster, "nobody").request_urgent(["true"], walltime_s=120, **REQUEST)
        return Result(
            second.status == "granted",
            f"the second user's request is {second.status}: {second.reason or second.nodes}",
        )


def check_reservation():
    require_control(send_requests(has_gpu_reservation=False))
    return send_requests(has_gpu_reservation=True)


run_reproduction(check_reservation)
