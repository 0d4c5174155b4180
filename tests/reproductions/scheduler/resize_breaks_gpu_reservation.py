"""`pilot resize` to a smaller maximum leaves the pilot's minimum on reserved nodes, and the reservation is
broken.

Steps: of 8 nodes, 3 have a GPU. A pilot with `--min-nodes 3` holds all 8, and runs a task on each; those on
    the GPU nodes are the oldest. A reservation for the 3 GPU nodes is accepted. The pilot's user then resizes
    it to 3 nodes, with the same minimum. Once it has shrunk, the reservation's user requests 3 GPU nodes. The
    control run has no resize.
Promise: URG-19 (a reservation guarantees its user N nodes for the whole period).
Expected: the request is granted.
Got (0.4.0): it is refused with 0 of 3 nodes, because "pilot:tomo keeps 3 as its minimum", while 5 nodes are
    free.
Cause: `plan_limits` reclaims the cheapest nodes of any pool, and does not consult the reservations' bookings
    (scheduler/planning/reclaims.py:39-46). No node has failed, and the pilot releases none by itself.
"""

import getpass
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, create_array, poll_until, require_control, run_reproduction, start_cluster

from nodelease import NodeleaseError


def use_reservation(*, resizes_pilot):
    with start_cluster(8, settings=["policy.reclaim_grace_s=3"]) as cluster:
        client = cluster.client
        cluster.add_gpus([node.name for node in client.list_nodes()[-3:]])
        cluster.start_pilot("tomo", 8, min_nodes=3)
        cluster.start_tasks("tomo", create_array(3, "sleep", "900", gpus=1), 3)
        time.sleep(3)
        cluster.start_tasks("tomo", create_array(5, "sleep", "900"), 8)
        client.create_reservation(
            "beamtime", user=getpass.getuser(), nodes=3, gpus=1, start_time=time.time(), duration_s=3600
        )
        if resizes_pilot:
            try:
                client.resize_pilot("tomo", 3)
            except NodeleaseError as error:
                return Result(True, f"the resize was rejected: {error}")
            poll_until(lambda: client.get_pilot("tomo").node_count == 3, 20)
        request = client.request_urgent(["true"], nodes=3, gpus=1, deadline_s=15, walltime_s=60)
        return Result(
            request.status == "granted",
            f"with {resizes_pilot=}, the request inside the reservation is "
            f"{request.status}: {request.reason}",
        )


def check_reservation():
    require_control(use_reservation(resizes_pilot=False))
    return use_reservation(resizes_pilot=True)


run_reproduction(check_reservation)
