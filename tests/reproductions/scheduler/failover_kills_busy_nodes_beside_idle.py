"""A new leader ranks the nodes of a pilot that is restarting as idle, and kills their tasks beside nodes that
are idle.

Steps: on 12 nodes, one pilot runs a task on each of its 6 nodes, and another has 6 nodes without a task. The
    leader and the busy pilot's process get SIGKILL together, and a request for 3 nodes with a deadline of 2
    minutes is sent at once. Two control runs kill only the leader, and only the pilot's process.
Promise: URG-17 (the nodes that lose the least work are taken, across all pilots), DASH-5 (a request's cost is
    true).
Expected: the request takes 3 idle nodes, and no task is killed.
Got (0.4.0): it takes busy nodes and kills their tasks, with an estimated waste of 0.
Cause: `Node.cost` is not stored, and a node without one ranks like an idle node
    (scheduler/planning/availability.py:224-227). So victims are chosen by name, although the other pilot has
    reported that its nodes are idle.
"""

import os
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import (
    Result,
    create_array,
    require_control,
    require_setup,
    run_reproduction,
    start_cluster,
    wait_until,
)

SETTLE_DELAY_S = 5


def request_nodes(cluster, pilot, *, kills_leader, kills_pilot):
    client = cluster.client
    wait_until(lambda: cluster.count_nodes("owned") == 12, "both pilots had their nodes")
    wait_until(lambda: cluster.count_tasks(pilot, "running") == 6, "6 tasks ran")
    time.sleep(SETTLE_DELAY_S)
    busy_nodes, leader_name = set(client.get_pilot(pilot).nodes), client.get_status().leader
    for pid in [cluster.get_pid(name) for name in [pilot] * kills_pilot + [leader_name] * kills_leader]:
        os.kill(pid, signal.SIGKILL)
    request = client.request_urgent(["true"], nodes=3, deadline_s=120, walltime_s=30)
    require_setup(request.status == "granted", f"the request is {request.status}: {request.reason}")
    client.wait_for_urgent(request.id, timeout_s=30)
    if kills_leader:
        cluster.run_local("start", leader_name)
    time.sleep(2)
    taken_count = len(busy_nodes & set(request.nodes))
    return Result(
        taken_count == 0,
        f"with {kills_leader=} and {kills_pilot=}, the request took "
        f"{taken_count} busy nodes beside 6 idle ones, "
        f"and {cluster.count_killed_attempts(pilot)} tasks were killed",
    )


def check_victims():
    with start_cluster(12, replicas=3) as cluster:
        for name in ("first", "second"):
            cluster.start_pilot(name, 6)
        pilot = cluster.client.list_nodes()[0].owner.removeprefix(
            "pilot:"
        )  # Ties are broken by the node's name.
        cluster.start_tasks(pilot, create_array(6, "sleep", "900"), 6)
        require_control(request_nodes(cluster, pilot, kills_leader=True, kills_pilot=False))
        require_control(request_nodes(cluster, pilot, kills_leader=False, kills_pilot=True))
        return request_nodes(cluster, pilot, kills_leader=True, kills_pilot=True)


run_reproduction(check_victims)
