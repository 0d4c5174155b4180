"""A request with a long deadline gets the quota of reservations that have not begun, and of all of them
together.

Steps: on 10 nodes, a user has `--urgent-node-quota 2`, and reservations of 3 nodes for one hour on each of
    the next three days. A pilot is busy on all nodes. The user requests 9 nodes with `--deadline 4d`, and
    without `--start-after`. The control request has a deadline of 30 s.
Promise: SEC-3 (an `urgent` token is held to its quota), URG-19 (a reservation raises the quota to N for its
    period).
Expected: the user holds at most 2 nodes today.
Got (0.4.0): the request is granted 9 nodes within seconds, and kills 9 of the pilot's 10 tasks.
Cause: `check_urgent_limits` adds up every reservation between the earliest start and the deadline
    (scheduler/owners/limits.py:100-109), but the planner starts the request as early as it can.
"""

import getpass
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import create_user_client
from support import Result, poll_until, require_control, run_reproduction, start_cluster

from nodelease import NodeleaseError

QUOTA = 2
DAY_S = 86_400


def request_nodes(client, request_id, deadline_s):
    errors = []

    def send_request():
        try:
            client.request_urgent(
                ["sleep", "600"], id=request_id, nodes=9, deadline_s=deadline_s, walltime_s=600
            )
        except NodeleaseError as error:
            errors.append(error)

    def count_held_nodes():
        return sum(len(request.nodes) for request in client.list_urgent() if request.state == "running")

    threading.Thread(target=send_request, daemon=True).start()
    poll_until(lambda: errors or count_held_nodes(), 20)
    node_count = count_held_nodes()
    return Result(
        node_count <= QUOTA, f"with {deadline_s=} and {QUOTA=}, the user holds {node_count} nodes now"
    )


def check_quota():
    with start_cluster(10) as cluster:
        user = getpass.getuser()
        client = create_user_client(cluster, user, urgent_node_quota=QUOTA)
        for day in (1, 2, 3):
            cluster.client.create_reservation(
                f"day{day}", user=user, nodes=3, start_time=time.time() + day * DAY_S, duration_s=3600
            )
        cluster.start_busy_pilot("tomo", 10)
        require_control(request_nodes(client, "control", 30))
        result = request_nodes(client, "long-deadline", 4 * DAY_S)
        time.sleep(2)
        return Result(
            result.is_correct, f"{result.message}; {cluster.count_killed_attempts('tomo')} tasks were killed"
        )


run_reproduction(check_quota)
