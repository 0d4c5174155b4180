"""A short request kills tasks although idle GPU nodes are reserved only from an hour later.

Steps: of 4 nodes, 2 have a GPU and are idle, and a pilot is busy on the others. One user has reserved 2 nodes
    of any kind for 2 hours, another 2 for 30 minutes, and a third both GPU nodes in an hour. The first user
    requests 2 nodes for 60 s. The control run omits the GPU reservation.
Promise: URG-14 (a request takes free nodes first).
Expected: the request gets the idle nodes, and no task is killed.
Got: both tasks are killed, and the GPU nodes stay idle.
Cause: `_create_selector` in scheduler/planning/urgent.py reverses `keep_idle_nodes` if `count_lasting_nodes`
    falls, however short the request is.
"""

import getpass
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_control, require_setup, run_reproduction, start_cluster


def send_request(*, has_gpu_reservation):
    with start_cluster(4) as cluster:
        client, user = cluster.client, getpass.getuser()
        cluster.start_busy_pilot("tomo", 2)
        idle_names = [node.name for node in client.list_nodes() if node.state == "free"]
        cluster.add_gpus(idle_names)
        now = time.time()
        client.create_reservation("long", user=user, nodes=2, start_time=now, duration_s=7200)
        client.create_reservation("short", user="nobody", nodes=2, start_time=now, duration_s=1800)
        if has_gpu_reservation:
            period = {"start_time": now + 3600, "duration_s": 3600}
            client.create_reservation("gpu", user="daemon", nodes=2, gpus=1, **period)
        answer = client.request_urgent(["sleep", "50"], nodes=2, deadline_s=5, walltime_s=60)
        require_setup(answer.status == "granted", f"{answer.status=}: {answer.reason}")
        time.sleep(1)
        killed_count = cluster.count_killed_attempts("tomo")
        return Result(not killed_count, f"{killed_count=}, {answer.nodes=}, {idle_names=}")


def check_victims():
    require_control(send_request(has_gpu_reservation=False))
    return send_request(has_gpu_reservation=True)


run_reproduction(check_victims)
