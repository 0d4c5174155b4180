"""A reservation of GPU nodes is refused although all reservations fit on nodes that never change.

Steps: of 7 nodes, 4 have a GPU, and a pilot is busy on the others. Reservations are made in this order: 2 GPU
    nodes in an hour, 4 nodes of any kind for 30 minutes, 3 of any kind for 2 hours, and the other 2 GPU nodes
    in an hour. The control run makes the long reservation before the short one.
Promise: URG-19 (a reservation is refused only if it cannot be kept).
Expected: all are accepted: the long one has the 3 plain nodes, and the others have the GPU nodes.
Got: the last is refused.
Cause: `_list_later_scarcer_reservations` in scheduler/planning/plan.py and `align_free_nodes` in shifts.py
    change the order and the pools of the bookings, and `make_room` then finds no room for the new one.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_control, run_reproduction, start_cluster

from nodelease.protocol.errors import RefusedError

RESERVATIONS = {  # The nodes, the GPUs of each, the delay and the duration.
    "first-gpu": (2, 1, 3600, 1800),
    "short": (4, 0, 0, 1800),
    "long": (3, 0, 0, 7200),
    "second-gpu": (2, 1, 3600, 7200),
}


def create_reservations(names):
    with start_cluster(7) as cluster:
        client = cluster.client
        cluster.start_busy_pilot("tomo", 3)
        cluster.add_gpus([node.name for node in client.list_nodes() if node.state == "free"])
        now = time.time()
        for name, user in zip(names, ["daemon", "nobody", "bin", "sys"], strict=True):
            nodes, gpus, delay_s, duration_s = RESERVATIONS[name]
            period = {"start_time": now + delay_s, "duration_s": duration_s}
            try:
                client.create_reservation(name, user=user, nodes=nodes, gpus=gpus, **period)
            except RefusedError as error:
                return Result(False, f"{name} is refused: {error}")
        return Result(True, "all reservations are accepted")


def check_reservations():
    require_control(create_reservations(["first-gpu", "long", "short", "second-gpu"]))
    return create_reservations(list(RESERVATIONS))


run_reproduction(check_reservations)
