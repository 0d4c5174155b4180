"""A request whose send time is in the past gets the quota of a reservation that has not begun.

Steps: on 4 nodes, a user has `--urgent-node-quota 1`, and a reservation of 3 nodes that begins in an hour.
    Over HTTP, the user requests 3 nodes with `start_after_s` of 61 minutes, and with a `sent_cluster_time_s`
    that is as long ago, as in a late retry. The control request has the present time and no `start_after_s`.
Promise: SEC-3, CHANGELOG.md (a reservation raises the quota only if it covers the request's earliest start).
Expected: both requests are forbidden.
Got: the request is granted 3 nodes at once.
Cause: `check_urgent_limits` in scheduler/owners/limits.py adds `start_after_s` to the present time, but
    `create_urgent_run` in scheduler/owners/submissions.py counts it from the send time.
"""

import json
import time

from _helpers import ANA, run_isolated_reproduction, start_site
from support import Result, require_control

NOTICE_S = 3660


def request_nodes(site, secret, age_s):
    now_s = json.loads(site.send_request(secret, "GET", "/v1/clock")[1])["cluster_time_s"]
    body = {"id": f"age{age_s}", "nodes": 3, "walltime_s": 60, "command": {"argv": ["sleep", "60"]}}
    body |= {"sent_cluster_time_s": now_s - age_s, "start_after_s": age_s, "deadline_s": age_s + 15}
    status, _ = site.send_request(secret, "POST", "/v1/urgent", body)
    time.sleep(3)
    node_count = sum(node.state == "owned" for node in site.admin.list_nodes())
    return Result(node_count <= 1, f"with {age_s=} ({status=}), the user holds {node_count} nodes; quota 1")


def check_quota():
    with start_site(4) as site:
        secret = site.create_token(ANA, "urgent", urgent_node_quota=1)[0]
        site.admin.create_reservation(
            "later", user=ANA, nodes=3, start_time=time.time() + 3600, duration_s=3600
        )
        require_control(request_nodes(site, secret, 0))
        return request_nodes(site, secret, NOTICE_S)


run_isolated_reproduction(check_quota)
