"""A request inside its reservation is refused while another user has a plain and a GPU reservation.

Steps: of 7 nodes, 3 have a GPU, and a pilot is busy on the others. One user has reserved 2 GPU nodes, and 3
    nodes of any kind for 5 minutes. Another has reserved 2 of any kind. The first user's request for 1 node
    gets an idle GPU node. The second then requests 2 nodes. The control run omits the first request.
Promise: URG-19 (a reservation guarantees its user N nodes for the whole period).
Expected: both requests are granted. Neither outlasts its reservation.
Got: the second is refused.
Cause: `keep_idle_nodes` in scheduler/planning/shifts.py tries to free idle GPU nodes for the admitted
    request. It moves the part of the plain reservation that follows the first request onto the plain nodes
    that the second was booked on. That frees no GPU node now, and `_create_selector` does not undo it.
"""

import getpass
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import create_user_client
from support import Result, require_control, require_setup, run_reproduction, start_cluster

REQUEST = {"deadline_s": 5, "walltime_s": 20, "working_directory": "/"}


def send_requests(*, has_first_request):
    with start_cluster(7) as cluster:
        client, user = cluster.client, getpass.getuser()
        cluster.start_busy_pilot("tomo", 4)
        cluster.add_gpus([node.name for node in client.list_nodes() if node.state == "free"])
        start_time = time.time()
        client.create_reservation("gpu", user=user, nodes=2, gpus=1, start_time=start_time, duration_s=5000)
        client.create_reservation("plain", user=user, nodes=3, start_time=start_time, duration_s=300)
        client.create_reservation("other", user="nobody", nodes=2, start_time=start_time, duration_s=5000)
        if has_first_request:
            first = client.request_urgent(["sleep", "600"], nodes=1, **REQUEST)
            require_setup(first.status == "granted", f"{first.status=}: {first.reason}")
        second = create_user_client(cluster, "nobody").request_urgent(["true"], nodes=2, **REQUEST)
        return Result(
            second.status == "granted",
            f"the other user's request is {second.status}, and {cluster.count_killed_attempts('tomo')} "
            f"tasks are killed: {second.reason or second.nodes}",
        )


def check_reservation():
    require_control(send_requests(has_first_request=False))
    return send_requests(has_first_request=True)


run_reproduction(check_reservation)
