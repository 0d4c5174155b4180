"""An advance notice for a later reservation forbids the extension of an unrelated request.

Steps: on 8 idle nodes, a user with a quota of 2 runs a request on 1 node for 60 s. The user has a reservation
    of 4 nodes that begins in 10 minutes, and announces a request of 3 nodes for that period. The user then
    extends the running request to 120 s. The control run has no announcement.
Promise: JOB-2 (an extension is refused if a pending request or a reservation needs the nodes), URG-19 (a
    reservation raises its user's quota).
Expected: the extension succeeds, as in 0.4.0. The user never holds more than 1 node outside the reservation.
Got: it is forbidden, so the command is killed at its former walltime.
Cause: `Scheduler.extend_run` (scheduler/core.py:271) compares all open requests, also those that a later
    reservation covers, with the quota and the reservations of the present.
"""

import getpass
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import create_user_client, wait_for_running_ranks
from support import Result, require_control, require_setup, run_reproduction, start_cluster, wait_until

from nodelease import NodeleaseError


def extend_request(*, has_announcement):
    with start_cluster(8) as cluster:
        user = getpass.getuser()
        client = create_user_client(cluster, user, urgent_node_quota=2)
        cluster.client.create_reservation(
            "beamtime", user=user, nodes=4, start_time=time.time() + 600, duration_s=3600
        )
        request = client.request_urgent(["sleep", "100"], id="now", nodes=1, deadline_s=10, walltime_s=60)
        require_setup(request.status == "granted", f"the request is {request.status}")
        wait_for_running_ranks(client.get_urgent, "now")
        if has_announcement:
            options = ("--id", "later", "--nodes", 3, "--start-after", "700s", "--deadline", "730s")
            config_path = next(cluster.state_directory.glob("client-*.toml"))
            cluster.start_cli(
                "urgent", "request", "--config", config_path, *options, "--walltime", "60s", "--", "true"
            )
            wait_until(lambda: len(client.list_urgent()) == 2, "the announcement was recorded")
        try:
            client.extend_urgent("now", walltime_s=120)
        except NodeleaseError as error:
            return Result(False, f"the extension has raised {error!r}")
        return Result(True, "the extension has succeeded")


def check_extension():
    require_control(extend_request(has_announcement=False))
    return extend_request(has_announcement=True)


run_reproduction(check_extension)
