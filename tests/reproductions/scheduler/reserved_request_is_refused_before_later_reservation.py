"""A request inside its reservation is refused if a later reservation ends after that one.

Steps: of 3 nodes, 1 has a GPU, and a pilot is busy on the others. Four users reserve one node each: any node
    for 25 minutes, any node for 50 minutes, the GPU node for 12 minutes, and any node from minute 14 to 39.
    The second user and then the first request one node for 20 minutes. In the control run, the last
    reservation ends at minute 24.
Promise: URG-19 (a reservation guarantees its user N nodes for the whole period).
Expected: both are granted. The later reservation fits on the GPU node.
Got: the first user's request is refused.
Cause: `create_schedule` in scheduler/planning/plan.py books by descending end time, so the later reservation
    gets a plain node. The first one then has that node until minute 14 and the GPU node afterwards.
"""

import getpass
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import create_user_client
from support import Result, require_control, require_setup, run_reproduction, start_cluster

REQUEST = {"nodes": 1, "deadline_s": 5, "walltime_s": 1200, "working_directory": "/"}


def send_request(*, later_duration_min):
    reservations = {  # By user: the GPUs, the delay and the duration in minutes.
        getpass.getuser(): (0, 0, 25),
        "nobody": (0, 0, 50),
        "daemon": (1, 0, 12),
        "bin": (0, 14, later_duration_min),
    }
    with start_cluster(3) as cluster:
        client = cluster.client
        cluster.start_busy_pilot("tomo", 2)
        cluster.add_gpus([node.name for node in client.list_nodes() if node.state == "free"])
        now = time.time()
        for user, (gpus, delay_min, duration_min) in reservations.items():
            period = {"start_time": now + 60 * delay_min, "duration_s": 60 * duration_min}
            client.create_reservation(user, user=user, nodes=1, gpus=gpus, **period)
        other = create_user_client(cluster, "nobody").request_urgent(["sleep", "600"], **REQUEST)
        require_setup(other.status == "granted", f"{other.status=}: {other.reason}")
        answer = client.request_urgent(["true"], **REQUEST)
        return Result(answer.status == "granted", f"the request is {answer.status}: {answer.reason}")


def check_reservation():
    require_control(send_request(later_duration_min=10))
    return send_request(later_duration_min=25)


run_reproduction(check_reservation)
