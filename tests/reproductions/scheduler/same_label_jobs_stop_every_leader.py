"""Queued `--same-label` jobs that wait for a reservation stop every leader in turn, on a cluster of 20 nodes.

Steps: 20 nodes are in 10 racks. For each of the next 30 days, 18 nodes are reserved for 8 hours; the first
    period starts in an hour. While a job runs on all nodes, 600 jobs with `--nodes 2 --walltime 2h
    --same-label rack` are queued. The running job then exits. A job of 10 s is submitted, and 8 urgent
    requests for 1 node, each with a deadline of 3 s. The control run queues the same jobs without
    `--same-label`. No process is killed or paused.
Promise: URG-1 and URG-8 (every feasible request is granted by its deadline), CALL-4 (submissions keep no
    request from its deadline), LIM-1 and LIM-7 (the queue may have 10,000 entries).
Expected: all requests are granted and the short job runs, because all nodes are idle.
Got (0.4.0): each plan of the queue computes for longer than a leader may. The next leader loads the same
    queue, so the cluster does not recover, and requests are `unavailable` or refused.
Cause: for each entry that idle nodes would fit but for a reservation, `find_quotas_by_shifts` and
    `_find_quotas_beside_reservations` call `make_room` once for each rack and undo it
    (scheduler/planning/queue_timelines.py:100-139). Each call moves the booking of every reservation, also of
    those weeks after the job's end, across all pools (scheduler/planning/shifts.py:60-75). A plan therefore
    takes jobs x reservations x racks^2 steps, and has no budget.
"""

import contextlib
import getpass
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import wait_for_running_ranks
from support import Result, require_control, run_reproduction, start_cluster

from nodelease import UnavailableError

NODE_COUNT, RACK_SIZE, RESERVATION_COUNT, JOB_COUNT = 20, 2, 30, 600
REQUEST_COUNT = 8
HOUR_S = 3600


def count_terms(cluster):
    paths = cluster.state_directory.glob("logs/scheduler*.log")
    return sum(
        '"term ' in line and " started" in line for path in paths for line in path.read_text().splitlines()
    )


def send_requests(same_label):
    with start_cluster(NODE_COUNT, replicas=3) as cluster:
        client = cluster.client
        for index, node in enumerate(client.list_nodes()):
            cluster.replace_agent(node.name, "--slots", 1, "--label", f"rack=r{index // RACK_SIZE}")
        for day in range(RESERVATION_COUNT):
            period = {"start_time": time.time() + (1 + 24 * day) * HOUR_S, "duration_s": 8 * HOUR_S}
            client.create_reservation(f"day{day}", user=getpass.getuser(), nodes=NODE_COUNT - 2, **period)
        command = ["sh", "-c", "until test -e finish; do sleep 0.5; done"]
        client.submit_job(command, id="running", nodes=NODE_COUNT, walltime_s=1800, is_once=True)
        wait_for_running_ranks(client.get_job, "running")

        def submit_job(_):
            client.submit_job(["true"], nodes=2, walltime_s=2 * HOUR_S, same_label=same_label, export="NONE")

        with ThreadPoolExecutor(8) as executor:
            list(executor.map(submit_job, range(JOB_COUNT)))
        term_count = count_terms(cluster)
        Path("finish").touch()
        time.sleep(3)
        with contextlib.suppress(UnavailableError):
            client.submit_job(["touch", "short.ran"], id="short", nodes=1, walltime_s=10, priority=1)
        statuses = Counter()
        for _ in range(REQUEST_COUNT):
            statuses[client.request_urgent(["true"], nodes=1, deadline_s=3, walltime_s=10).status] += 1
            time.sleep(1.5)
        has_run = Path("short.ran").exists()
        return Result(
            statuses["granted"] == REQUEST_COUNT and has_run,
            f"with {same_label=}, the requests for 1 of {NODE_COUNT} idle "
            f"nodes were {dict(statuses)}, the short job "
            f"{has_run=}, and the leader changed {count_terms(cluster) - term_count} times",
        )


def check_requests():
    require_control(send_requests(None))
    return send_requests("rack")


run_reproduction(check_requests)
