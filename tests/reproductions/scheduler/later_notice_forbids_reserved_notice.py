"""An advance notice for tomorrow's reservation forbids every request with `--start-after` today.

Steps: a user with a quota of 2 nodes has reservations of 4 nodes today and tomorrow, and announces 4 nodes
    for tomorrow. The user then requests 1 node with a `start_after_s` of 3. The control has no announcement.
    The cluster is idle, and there is no fault.
Promise: URG-19 (a reservation guarantees its nodes for the whole period).
Expected: the request is granted, because each of the two is inside its own reservation.
Got (6740928): it is `forbidden`, although it is within the quota and within an unused reservation.
Cause: `check_urgent_limits` in scheduler/owners/limits.py compares the sum of all advance notices with the
    reservations at the new one's start, and ignores the reservations that cover the others.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import create_user_client
from support import Result, require_control, run_reproduction, start_cluster, wait_until

from nodelease.protocol.errors import ForbiddenError


def check_request(has_advance_notice):
    with start_cluster(10) as cluster:
        client = create_user_client(cluster, "nobody", urgent_node_quota=2)
        for name, delay_s in (("today", 0), ("tomorrow", 20 * 3600)):
            cluster.client.create_reservation(
                name, user="nobody", nodes=4, start_time=time.time() + delay_s, duration_s=7200
            )
        time.sleep(1)
        if has_advance_notice:
            (config_path,) = cluster.state_directory.glob("client-*.toml")
            options = ("--nodes", 4, "--start-after", "1260m", "--deadline", "1262m", "--walltime", "1m")
            cluster.start_cli("urgent", "request", "--config", config_path, *options, "--", "true", cwd="/")
            wait_until(client.list_urgent, "the advance notice was recorded")
        try:
            answer = client.request_urgent(
                ["true"], nodes=1, start_after_s=3, deadline_s=20, walltime_s=60, working_directory="/"
            )
        except ForbiddenError as error:
            return Result(False, f"the request inside the reservation is forbidden: {error}")
        return Result(answer.status == "granted", f"the request is {answer.status}")


def check_advance_notice():
    require_control(check_request(has_advance_notice=False))
    return check_request(has_advance_notice=True)


run_reproduction(check_advance_notice)
