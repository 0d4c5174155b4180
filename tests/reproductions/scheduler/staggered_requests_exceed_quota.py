"""Staggered advance notices of a user with a quota of 2 nodes empty all 8 nodes at the same time.

Steps: a pilot with a notice of 12 s is busy on 8 nodes. A user whose `urgent_node_quota` is 2 sends 4
    requests for 2 nodes, whose periods follow each other 3 s apart. The control run sends one.
Promise: SEC-3 (an `urgent` token is held to its quota), URG-10 (no node is emptied for nobody).
Expected: at most 2 tasks are killed. Either the requests share 2 nodes, or the later ones are forbidden.
Got: all 8 nodes are `draining` at once, and all 8 tasks are killed.
Cause: `_compute_quota_use` in scheduler/owners/limits.py counts a request only from its `start_after_s`, but
    the planner sets separate nodes aside for each at once, and signals their tasks a notice period earlier.
"""

import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import create_user_client
from support import NO_HEADROOM, Result, require_control, run_reproduction, start_cluster

from nodelease.protocol.errors import ForbiddenError

NODE_COUNT, QUOTA = 8, 2


def send_request(client, start_after_s):
    """Return the granted nodes."""
    times = {"start_after_s": start_after_s, "deadline_s": start_after_s + 1.5, "walltime_s": 1}
    try:
        return client.request_urgent(["true"], nodes=QUOTA, working_directory="/", **times).nodes
    except ForbiddenError:
        return []


def check_requests(request_count):
    with start_cluster(NODE_COUNT, settings=[NO_HEADROOM]) as cluster, ThreadPoolExecutor() as executor:
        cluster.start_busy_pilot("p", NODE_COUNT, notice_s=12)
        client = create_user_client(cluster, "nobody", urgent_node_quota=QUOTA)
        futures = [executor.submit(send_request, client, 14 + 3 * index) for index in range(request_count)]
        used_node_count = len({node for future in futures for node in future.result()})
        cluster.wait_for_regrowth("p")
        killed_count = cluster.count_killed_attempts("p")
        return Result(
            killed_count <= QUOTA, f"{request_count=} with {QUOTA=}: {killed_count=}, {used_node_count=}"
        )


def check_staggered_requests():
    require_control(check_requests(1))
    return check_requests(NODE_COUNT // QUOTA)


run_reproduction(check_staggered_requests)
