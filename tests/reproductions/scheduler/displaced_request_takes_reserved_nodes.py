"""A request that a higher priority displaces takes the nodes of another user's GPU reservation.

Steps: of 7 nodes, 5 have a GPU, and a pilot is busy on the others. A user has reserved 2 GPU nodes for a day
    and 2 nodes of any kind for 5 minutes. That user's plain request for 10 minutes gets 2 idle, unreserved
    GPU nodes. A second user requests the last unreserved GPU node with a start in 4 s, and a third takes it
    with a higher priority. The first user then requests 2 GPU nodes. In the control run, the third user's
    request precedes that of the second.
Promise: URG-19 (a reservation guarantees its user N nodes for the whole period).
Expected: the second user's request is refused, and the request inside the GPU reservation is granted.
Got: the second user gets a reserved node, and the request inside the reservation is refused.
Cause: `_admit_peer` in scheduler/planning/admission.py calls `charge_outlasting_runs` for any admitted
    request that no longer fits, whatever has displaced it. That counts the plain request against the GPU
    reservation, although other nodes could have served it.
"""

import getpass
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import create_user_client
from support import Result, require_control, require_setup, run_reproduction, start_cluster

COMMAND = ["sleep", "600"]
REQUEST = {"deadline_s": 8, "walltime_s": 600, "working_directory": "/"}


def send_requests(*, is_displaced):
    with start_cluster(7) as cluster, ThreadPoolExecutor() as executor:
        client = cluster.client
        cluster.start_busy_pilot("tomo", 2)
        gpu_nodes = [node.name for node in client.list_nodes() if node.state == "free"]
        cluster.add_gpus(gpu_nodes)
        options = {"user": getpass.getuser(), "nodes": 2, "start_time": time.time()}
        client.create_reservation("gpu", gpus=1, duration_s=86_400, **options)
        client.create_reservation("plain", duration_s=300, **options)
        plain = client.request_urgent(COMMAND, nodes=2, **REQUEST)
        require_setup(len(set(plain.nodes) & set(gpu_nodes)) == 2, f"{plain.status=} with {plain.nodes=}")
        low_client, high_client = (create_user_client(cluster, user) for user in ("nobody", "daemon"))
        options = {**REQUEST, "nodes": 1, "gpus": 1, "walltime_s": 120}
        if not is_displaced:
            high = high_client.request_urgent(COMMAND, **options)
        future = executor.submit(low_client.request_urgent, COMMAND, start_after_s=4, priority=-1, **options)
        if is_displaced:
            time.sleep(1.5)
            high = high_client.request_urgent(COMMAND, **options)
        require_setup(high.status == "granted", f"{high.status=}: {high.reason}")
        low = future.result()
        reserved = client.request_urgent(["true"], nodes=2, gpus=1, deadline_s=3, walltime_s=60)
        return Result(
            reserved.status == "granted",
            f"the request without a reservation is {low.status}, and the one inside its reservation is "
            f"{reserved.status}: {reserved.reason or reserved.nodes}",
        )


def check_reservation():
    require_control(send_requests(is_displaced=False))
    return send_requests(is_displaced=True)


run_reproduction(check_reservation)
