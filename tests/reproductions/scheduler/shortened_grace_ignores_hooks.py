"""A grace that is shortened for a later reservation leaves no time for the hooks, so the request is refused.

Steps: a site has a hook of 8 s, within the default `timeout_s` of 10. A pilot with a notice of 30 s is busy
    on both nodes. Another user's reservation starts in 620 s. A request needs both nodes for 600 s, with a
    deadline of 45 s and a grace of 30 s. In the control run, the grace is 0.
Promise: URG-8 (every feasible request is granted), URG-10 (without a fault, no node is emptied for nobody).
Expected: the request is granted.
Got: both tasks are killed after about 14 s, the hooks end after the gap of 20 s, and the request is refused.
Cause: `_find_shorter_delay` in scheduler/planning/urgent.py leaves `EMPTYING_MARGIN_S` (5) before the next
    booking, without `hook_timeout_s`. A grace that just fits, as with a gap of 25 s, has no margin at all.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import kill_daemon
from support import Result, require_control, run_reproduction, start_cluster, wait_until

WALLTIME_S, GAP_S = 600, 20
HOOK = '\n[[hook]]\nname = "cleanup"\ncommand = ["/bin/sleep", "8"]\n'


def add_hook(cluster):
    names = [cluster.client.get_status().leader, *(node.name for node in cluster.client.list_nodes())]
    site_path = cluster.state_directory / "site.toml"
    site_path.write_text(site_path.read_text() + HOOK)
    for name in names:
        kill_daemon(cluster, name)
    for name in names:
        cluster.run_local("start", name)
    wait_until(lambda: cluster.count_nodes("free") == 2, "both nodes were free")


def send_request(grace_s):
    with start_cluster(2) as cluster:
        client = cluster.client
        add_hook(cluster)
        cluster.start_busy_pilot("tomo", 2, command=("sh", "-c", "trap '' TERM; sleep 900"), notice_s=30)
        start_time = time.time() + WALLTIME_S + GAP_S
        client.create_reservation("next", user="nobody", nodes=2, start_time=start_time, duration_s=3600)
        sent_at_s = time.monotonic()
        request = client.request_urgent(
            ["true"], nodes=2, deadline_s=45, grace_s=grace_s, walltime_s=WALLTIME_S
        )
        return Result(
            request.status == "granted",
            f"with {grace_s=}, it is {request.status} after {time.monotonic() - sent_at_s:.1f} s, and "
            f"{cluster.count_killed_attempts('tomo')} tasks are killed: {request.reason or request.nodes}",
        )


def check_answer():
    require_control(send_request(grace_s=0))
    return send_request(grace_s=30)


run_reproduction(check_answer)
