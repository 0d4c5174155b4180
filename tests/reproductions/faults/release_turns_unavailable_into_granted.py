"""Releasing an `unavailable` request makes it `granted`, although its command has never started.

Steps: the init of the only node is paused across the deadline of a request. The client gets `unavailable`,
    and releases the request to clean up. The init then resumes. The control run has no release.
Promise: URG-2, URG-4, URG-11. docs/runs.md: a request of which no rank has started stays `unavailable`.
Expected: neither `urgent show` nor a retry says `granted`.
Got: both say `granted`.
Cause: `get_urgent_status` in scheduler/views.py takes a `killed` rank for one that has started.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import block_supervisor
from support import Result, require_control, require_setup, run_reproduction, start_cluster


def check_status(is_released):
    with start_cluster(1) as cluster:
        client = cluster.client
        agent_pid = cluster.get_pid(client.list_nodes()[0].name)
        options = {"id": "scan", "nodes": 1, "deadline_s": 3, "walltime_s": 60}
        with block_supervisor(agent_pid):
            answer = client.request_urgent(["touch", "started"], **options)
            require_setup(answer.status == "unavailable", f"the answer is {answer.status}")
            if is_released:
                client.release_urgent("scan")
            time.sleep(1)
        shown = client.wait_for_urgent("scan", timeout_s=30)
        retry, has_started = client.request_urgent(["touch", "started"], **options), Path("started").exists()
        return Result(
            has_started or "granted" not in (shown.status, retry.status),
            f"the answer is {answer.status}, the lookup says {shown.status}, and a retry says "
            f"{retry.status}, with {has_started=} and the ranks {[rank.state for rank in shown.ranks]}",
        )


def check_release():
    require_control(check_status(is_released=False))
    return check_status(is_released=True)


run_reproduction(check_release)
