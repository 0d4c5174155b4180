"""One silent node disables the check of an urgent request's program, so a misspelled program kills tasks.

Steps: a pilot is busy on 6 nodes. The agent of the first is paused, and a user requests 3 nodes for a
    misspelled program. The other 5 nodes answer that they lack it. The control run pauses no agent.
Promise: URG-20 (a request whose program is missing is rejected before any task is killed), URG-10.
Expected: the request is rejected, because too few nodes can have the program.
Got: it is `granted` on 3 nodes that have answered that they lack the program. Their tasks are killed, and
    every rank exits with 127.
Cause: `require_program` in scheduler/api/program_check.py rejects only if every queried node answers, and
    always queries the same first 8 nodes.
"""

import os
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support import NO_HEADROOM, Result, require_control, run_reproduction, start_cluster

from nodelease.protocol.errors import InvalidInputError


def check_request(client):
    try:
        answer = client.request_urgent(["misspelled"], nodes=3, deadline_s=20, walltime_s=10, grace_s=0)
    except InvalidInputError as error:
        return Result(True, f"the request is rejected: {error}")
    exit_codes = [rank.exit_code for rank in client.wait_for_urgent(answer.id, timeout_s=30).ranks]
    return Result(False, f"the request is {answer.status} on the busy {answer.nodes}, with {exit_codes=}")


def check_silent_node():
    with start_cluster(6, settings=[NO_HEADROOM]) as cluster:
        cluster.start_busy_pilot("p", 6)
        require_control(check_request(cluster.client))
        os.kill(pid := cluster.get_pid(cluster.client.list_nodes()[0].name), signal.SIGSTOP)
        try:
            return check_request(cluster.client)
        finally:
            os.kill(pid, signal.SIGCONT)


run_reproduction(check_silent_node)
