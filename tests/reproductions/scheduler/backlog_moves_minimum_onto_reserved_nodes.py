"""A pilot's new backlog moves its minimum onto reserved nodes, and the reserved request is refused.

Steps: a pilot with `nodes=3` and `min_nodes=3` has grown to 3 plain nodes and 3 GPU nodes, and the GPU nodes
    are reserved. Its queue has only GPU tasks for a while, so it releases the plain nodes, which the
    scheduler withholds. It then gets tasks without a GPU, while another pilot waits to grow. The control run
    omits those tasks.
Promise: URG-19 (a reservation guarantees its nodes for the whole period).
Expected: the request for the 3 GPU nodes is granted.
Got: it is refused.
Cause: `apply_release` (scheduler/owners/pilots.py) applies a withheld release once the pilot has a backlog,
    to offer the nodes back at a new epoch. A pilot that is still at its `nodes` gets no such offer.
"""

import getpass
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import NO_HEADROOM, Result, create_array, require_control, run_reproduction, start_cluster

RELEASE_DELAY_S = 10  # Above the time after which a pilot releases a node that fits no waiting task.
OFFER_DELAY_S = 6


def check_request(*, has_backlog):
    with start_cluster(7, settings=[NO_HEADROOM]) as cluster:
        client = cluster.client
        cluster.start_pilot("other", 1, max_nodes=4)
        cluster.add_gpus([node.name for node in client.list_nodes() if node.owner is None][-3:])
        cluster.start_pilot("tomo", 6, min_nodes=3, max_nodes=6)
        period = {"start_time": time.time(), "duration_s": 3600}
        client.create_reservation("gpu", user=getpass.getuser(), nodes=3, gpus=1, **period)
        client.resize_pilot("tomo", nodes=3)
        cluster.start_tasks("tomo", create_array(6, "sleep", "900", gpus=1), 3)
        time.sleep(RELEASE_DELAY_S)
        client.submit_tasks("other", create_array(20, "sleep", "900"))
        if has_backlog:
            client.submit_tasks("tomo", create_array(20, "sleep", "900"))
        time.sleep(OFFER_DELAY_S)
        owners = [node.owner for node in client.list_nodes()]
        request = client.request_urgent(["true"], nodes=3, gpus=1, deadline_s=10, walltime_s=10, grace_s=0)
        return Result(
            request.status == "granted", f"with {owners=}, the request is {request.status}: {request.reason}"
        )


def check_requests():
    require_control(check_request(has_backlog=False))
    return check_request(has_backlog=True)


run_reproduction(check_requests)
