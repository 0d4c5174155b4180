"""A `--once` request on several nodes is `granted`, although its command never starts.

Steps: the init of the first of two nodes is paused across the deadline of a `--once` request for both. The
    control run has the same pause, and a `--once` request on a cluster of one node.
Promise: URG-4. docs/runs.md: a request of which no rank has started stays `unavailable`.
Expected: the answer is `granted` only if the command has started.
Got: the answer and every lookup say `granted`, and no process has run on any node.
Cause: the other nodes of a `--once` run have no command, but report `RankStarted(True)` (`_start_command` in
    agent/service.py), and `get_urgent_status` in scheduler/views.py counts them as started ranks.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import block_supervisor
from support import Result, require_control, require_setup, run_reproduction, start_cluster

DEADLINE_S = 4


def check_status(node_count):
    with start_cluster(node_count) as cluster:
        client = cluster.client
        agent_pid = cluster.get_pid(client.list_nodes()[0].name)
        options = {"id": "scan", "nodes": node_count, "deadline_s": DEADLINE_S, "walltime_s": 60}
        with block_supervisor(agent_pid):
            answer = client.request_urgent(["touch", "started"], is_once=True, **options)
            time.sleep(DEADLINE_S + 1)
            require_setup(not Path("started").exists(), "the command started in the pause")
        shown, has_started = client.wait_for_urgent("scan", timeout_s=30), Path("started").exists()
        return Result(
            has_started or "granted" not in (answer.status, shown.status),
            f"with {node_count=}, the answer is {answer.status} and the lookup says {shown.status}, with "
            f"{has_started=} and the ranks {[rank.state for rank in shown.ranks]}",
        )


def check_once_request():
    require_control(check_status(node_count=1))
    return check_status(node_count=2)


run_reproduction(check_once_request)
