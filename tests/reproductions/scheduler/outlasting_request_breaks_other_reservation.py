"""A request that falls back to its user's GPU reservation makes another user's reservation fail.

Steps: of 6 idle nodes, 4 have a GPU. Two users have each reserved 2 GPU nodes for a day. The first has also
    reserved 2 nodes of any kind for 5 minutes, which a third user's shift follows. The first user requests 2
    nodes for 10 minutes, and rightly gets GPU nodes. The second then requests 2 GPU nodes. In the control
    run, the first user has no reservation of plain nodes.
Promise: URG-19 (a reservation guarantees its user N nodes for the whole period).
Expected: both requests are granted.
Got: the second is refused with 0 of 2, while 4 nodes are idle.
Cause: `allow_all_reservations` in scheduler/planning/reservations.py applies only to a pending request. Once
    that runs, `_find_covering_constraints` covers it by the plain reservation again, so it does not count
    against the GPU reservation, which is booked a second time.
"""

import getpass
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import create_user_client
from support import Result, require_control, require_setup, run_reproduction, start_cluster

SHIFT_S, DAY_S = 300, 86_400
REQUEST = {"nodes": 2, "deadline_s": 5, "working_directory": "/"}


def send_requests(*, has_plain_reservation):
    with start_cluster(6) as cluster:
        client, user = cluster.client, getpass.getuser()
        gpu_nodes = [node.name for node in client.list_nodes()[-4:]]
        cluster.add_gpus(gpu_nodes)
        start_time = time.time()
        options = {"nodes": 2, "start_time": start_time}
        client.create_reservation("gpu", user=user, gpus=1, duration_s=DAY_S, **options)
        client.create_reservation("other-gpu", user="nobody", gpus=1, duration_s=DAY_S, **options)
        if has_plain_reservation:
            client.create_reservation("plain", user=user, duration_s=SHIFT_S, **options)
        client.create_reservation(
            "next", user="daemon", nodes=2, start_time=start_time + SHIFT_S + 1, duration_s=DAY_S
        )
        first = client.request_urgent(["sleep", "600"], id="first", walltime_s=2 * SHIFT_S, **REQUEST)
        require_setup(len(set(first.nodes) & set(gpu_nodes)) == 2, f"{first.status=} with {first.nodes=}")
        second = create_user_client(cluster, "nobody").request_urgent(
            ["true"], gpus=1, walltime_s=60, **REQUEST
        )
        return Result(
            second.status == "granted",
            f"the other user's request is {second.status}: {second.reason or second.nodes}",
        )


def check_reservations():
    require_control(send_requests(has_plain_reservation=False))
    return send_requests(has_plain_reservation=True)


run_reproduction(check_reservations)
