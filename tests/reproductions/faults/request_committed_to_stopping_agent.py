"""An urgent request is committed to an agent that is shutting down, and its command never starts.

Steps: a pilot is busy on 4 nodes. An agent gets SIGTERM, as in a rolling restart, and at once a request for
    1 node with a deadline of 4 s is sent. The control run signals no agent. Up to 8 rounds are made.
Promise: URG-8 (a feasible request is granted), URG-4, URG-2 (`urgent show` tells the outcome).
Expected: the command starts on one of the 3 other nodes.
Got: the answer is `unavailable`. After the deadline, `urgent show` has `granted` and `running`, although
    the command has started nowhere.
Cause: presumably the stopping agent reports its node as clean before it disconnects, so the planner prefers
    it, and a commit has no substitute. Only `wait_for_answer` in scheduler/api/urgent_answer.py withholds
    `granted`, and the view that `urgent show` reads does not.
"""

import os
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import Result, require_control, run_reproduction, start_cluster

NODE_COUNT, ROUND_COUNT = 4, 8


def check_request(cluster, request_id, stopped_node=None):
    if stopped_node:
        os.kill(cluster.get_pid(stopped_node), signal.SIGTERM)
    command = ["touch", request_id]
    answer = cluster.client.request_urgent(command, nodes=1, deadline_s=4, walltime_s=5, id=request_id)
    time.sleep(1)
    request, has_started = cluster.client.get_urgent(request_id), Path(request_id).exists()
    return Result(
        has_started,
        f"with {stopped_node=}, the answer is {answer.status}; later the request is {request.status} and "
        f"{request.state} on {request.nodes}, and {has_started=}",
    )


def check_requests():
    with start_cluster(NODE_COUNT, settings=("policy.urgent_headroom_nodes=0",)) as cluster:
        cluster.start_busy_pilot("pilot", NODE_COUNT)
        require_control(check_request(cluster, "control"))
        for index in range(ROUND_COUNT):
            cluster.wait_for_regrowth("pilot")
            node = f"node{index % NODE_COUNT + 1:04}"
            result = check_request(cluster, f"round{index}", node)
            if not result[0]:
                break
            cluster.run_local("start", node)
        return Result(result[0], f"in round {index}, {result[1]}")


run_reproduction(check_requests)
