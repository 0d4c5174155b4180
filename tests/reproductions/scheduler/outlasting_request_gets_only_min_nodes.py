"""With `--min-nodes`, a request that outlasts its plain reservation gets fewer nodes than without it.

Steps: of 6 idle nodes, 3 have a GPU. One user has reserved those for a day, and 3 nodes of any kind for 5
    minutes. Another user's shift of 2 nodes follows. The first user requests 3 nodes for 10 minutes, with
    `min_nodes=1`. The control run has no `min_nodes`.
Promise: URG-19 (a reservation guarantees its user N nodes for the whole period), URG-8.
Expected: the request gets 3 nodes.
Got: it gets 1.
Cause: `_admit_peers` in scheduler/planning/admission.py calls `allow_all_reservations` only if the minimum is
    not admitted. `_enlarge_booking` never calls it.
"""

import getpass
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_control, run_reproduction, start_cluster

SHIFT_S, DAY_S = 300, 86_400


def send_request(min_nodes):
    with start_cluster(6) as cluster:
        client = cluster.client
        cluster.add_gpus([node.name for node in client.list_nodes()[-3:]])
        start_time = time.time()
        options = {"user": getpass.getuser(), "nodes": 3, "start_time": start_time}
        client.create_reservation("gpu", gpus=1, duration_s=DAY_S, **options)
        client.create_reservation("plain", duration_s=SHIFT_S, **options)
        client.create_reservation(
            "next", user="nobody", nodes=2, start_time=start_time + SHIFT_S + 1, duration_s=DAY_S
        )
        request = client.request_urgent(
            ["true"], nodes=3, min_nodes=min_nodes, deadline_s=5, walltime_s=2 * SHIFT_S
        )
        return Result(len(request.nodes) == 3, f"with {min_nodes=}, it is {request.status}: {request.nodes}")


def check_node_count():
    require_control(send_request(min_nodes=None))
    return send_request(min_nodes=1)


run_reproduction(check_node_count)
