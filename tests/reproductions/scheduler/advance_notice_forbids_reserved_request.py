"""An advance notice for a later scan makes the present request inside a reservation `forbidden`.

Steps: a user has a quota of 1 node, and a reservation of 4 nodes for two hours. The user announces a request
    for 4 nodes with `--start-after 1h`, and then requests 4 nodes now, for a minute. The control run has no
    advance notice. The cluster is idle, and there is no fault.
Promise: URG-19 (a reservation guarantees its nodes for the whole period), URG-12 (a short deadline does not
    wait behind an advance notice that starts after it ends).
Expected: the present request is granted, because the two never hold nodes together.
Got: it is `forbidden` for the whole hour.
Cause: `check_urgent_quota` in scheduler/owners/limits.py counts every open request, whenever it starts.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import create_user_client
from support import Result, require_control, run_reproduction, start_cluster, wait_until

from nodelease.protocol.errors import ForbiddenError


def check_request(has_advance_notice):
    with start_cluster(6) as cluster:
        client = create_user_client(cluster, "nobody", urgent_node_quota=1)
        cluster.client.create_reservation(
            "beamtime", user="nobody", nodes=4, start_time=time.time(), duration_s=7200
        )
        time.sleep(1)
        if has_advance_notice:
            (config_path,) = cluster.state_directory.glob("client-*.toml")
            options = ("--nodes", 4, "--start-after", "1h", "--deadline", "62m", "--walltime", "1m")
            cluster.start_cli("urgent", "request", "--config", config_path, *options, "--", "true", cwd="/")
            wait_until(client.list_urgent, "the advance notice was recorded")
        try:
            answer = client.request_urgent(
                ["true"], nodes=4, deadline_s=20, walltime_s=60, working_directory="/"
            )
        except ForbiddenError as error:
            return Result(False, f"the request inside the reservation is forbidden: {error}")
        return Result(answer.status == "granted", f"the request is {answer.status}")


def check_advance_notice():
    require_control(check_request(has_advance_notice=False))
    return check_request(has_advance_notice=True)


run_reproduction(check_advance_notice)
