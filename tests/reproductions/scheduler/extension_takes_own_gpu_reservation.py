"""The extension of a plain request takes the nodes of its user's later GPU reservation.

Steps: of 4 nodes, 2 have a GPU, and a pilot is busy on the others. A user has reserved 2 nodes of any kind
    for 4 s, and the GPU nodes from 10 s on. A plain request for 6 s gets the idle GPU nodes, and is extended
    to 10 minutes. In the control run, the plain reservation lasts for 9 s.
Promise: JOB-2 (an extension is refused if a reservation needs the nodes), URG-19.
Expected: the extension is rejected, and a request inside the GPU reservation is granted.
Got: the extension succeeds, and that request is refused.
Cause: `check_extension` in scheduler/owners/limits.py calls `allow_all_reservations` for each request that
    outlasts its reservation, also if it has never counted against the GPU reservation.
"""

import contextlib
import getpass
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_control, require_setup, run_reproduction, start_cluster

from nodelease.protocol.errors import ConflictError


def extend_request(plain_duration_s):
    with start_cluster(4) as cluster:
        client, options = cluster.client, {"user": getpass.getuser(), "nodes": 2}
        cluster.start_busy_pilot("tomo", 2)
        gpu_nodes = {node.name for node in client.list_nodes() if node.state == "free"}
        cluster.add_gpus(gpu_nodes)
        now = time.time()
        client.create_reservation("plain", start_time=now, duration_s=plain_duration_s, **options)
        client.create_reservation("gpu", gpus=1, start_time=now + 10, duration_s=1000, **options)
        first = client.request_urgent(["sleep", "600"], nodes=2, deadline_s=2, walltime_s=6)
        require_setup(set(first.nodes) == gpu_nodes, f"{first.status=} with {first.nodes=}")
        with contextlib.suppress(ConflictError):
            first = client.extend_urgent(first.id, walltime_s=600)
        time.sleep(11)
        second = client.request_urgent(["true"], nodes=2, gpus=1, deadline_s=3, walltime_s=6)
        return Result(second.status == "granted", f"{first.walltime_s=}, and {second.status=}")


def check_reservation():
    require_control(extend_request(plain_duration_s=9))
    return extend_request(plain_duration_s=4)


run_reproduction(check_reservation)
