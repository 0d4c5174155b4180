"""Concurrent urgent requests for a misspelled program pass the program check, and kill tasks.

Steps: a pilot is busy on 8 nodes. A user sends 12 requests at once, each for one node and a misspelled
    program. The control run sends them one after the other. Nothing fails.
Promise: URG-20 (a request whose program is missing is rejected before any task is killed), URG-10.
Expected: every request is rejected, and no task is killed.
Got: several are `granted`, and each kills a task.
Cause: `start_lookup` in agent/program_queries.py drops a query while 4 lookups are open, and
    `require_program` in scheduler/api/program_check.py accepts a request if any one answer is missing.
"""

import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import NO_HEADROOM, Result, require_control, run_reproduction, start_cluster

from nodelease.protocol.errors import InvalidInputError

REQUEST_COUNT = 12


def send_request(client):
    try:
        return client.request_urgent(["misspelled"], nodes=1, deadline_s=60, walltime_s=10, grace_s=0).status
    except InvalidInputError:
        return "rejected"


def check_requests(cluster, thread_count):
    with ThreadPoolExecutor(thread_count) as executor:
        statuses = dict(Counter(executor.map(send_request, REQUEST_COUNT * [cluster.client])))
    cluster.wait_for_regrowth("p")
    killed_count = cluster.count_killed_attempts("p")
    return Result(statuses == {"rejected": REQUEST_COUNT}, f"{thread_count=}: {statuses=}, {killed_count=}")


def check_concurrent_requests():
    with start_cluster(8, settings=[NO_HEADROOM]) as cluster:
        cluster.start_busy_pilot("p", 8)
        require_control(check_requests(cluster, 1))
        return check_requests(cluster, REQUEST_COUNT)


run_reproduction(check_concurrent_requests)
