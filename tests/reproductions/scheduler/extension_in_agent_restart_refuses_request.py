"""While one agent restarts, `urgent extend` takes the nodes for which a pending request waits.

Steps: a request runs on one of 3 nodes with a walltime of 14 s, and a second waits for all 3 with a deadline
    of 22 s. The agent of a free node is killed, the first request is extended, and the agent is started
    again. In the control run the agent is back before the extension.
Promise: JOB-2 (an extension is refused if a pending request needs the nodes), URG-8, OWN-14.
Expected: the extension is rejected, and the second request is granted.
Got: the extension succeeds, and the second request is refused.
Cause: `check_extension` in scheduler/owners/limits.py sees only the bookings of admitted requests. One that
    waits for a node to rejoin is in `waiting_requests`, whose nodes only the planner holds.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import kill_daemon
from support import Result, require_control, run_reproduction, start_cluster, wait_until

from nodelease import ConflictError


def extend_request(*, is_agent_down):
    with start_cluster(3) as cluster, ThreadPoolExecutor() as executor:
        client = cluster.client
        first = client.request_urgent(["sleep", "600"], id="first", nodes=1, deadline_s=10, walltime_s=14)
        future = executor.submit(client.request_urgent, ["true"], nodes=3, deadline_s=22, walltime_s=60)
        wait_until(lambda: len(client.list_urgent()) == 2, "the second request was pending")
        name = next(node.name for node in client.list_nodes() if node.name not in first.nodes)

        def start_agent():
            cluster.run_local("start", name)
            wait_until(lambda: not cluster.count_nodes("quarantined"), f"{name} rejoined")

        kill_daemon(cluster, name)
        time.sleep(0.5)
        if not is_agent_down:
            start_agent()
        try:
            client.extend_urgent("first", 600)
            extension = "accepted"
        except ConflictError:
            extension = "rejected"
        if is_agent_down:
            start_agent()
        second = future.result()
        return Result(
            second.status == "granted",
            f"the extension is {extension}, and the pending request is {second.status}: {second.reason}",
        )


def check_extension():
    require_control(extend_request(is_agent_down=False))
    return extend_request(is_agent_down=True)


run_reproduction(check_extension)
