"""A restarted urgent request takes its user above the token's quota.

Steps: a token has `--urgent-node-quota 3`. It requests 3 nodes with `--restarts 1`. Two ranks succeed at once
    and give their nodes back, so a second request for 2 nodes is granted. The agent of the remaining rank is
    killed and started again. The control has no `--restarts`.
Promise: SEC-3. An `urgent` token is held to its quota.
Expected: the user's requests own at most 3 nodes.
Got (0.4.0): they owned 5.
Cause: scheduler/owners/limits.py:79-86 counts only the nodes that a running request still has, and a restart
    takes the full number again without `check_urgent_limits`.
"""

import contextlib

from _helpers import ANA, run_isolated_reproduction, start_site
from support import Result, poll_until, require_control, wait_until

from nodelease import ForbiddenError

QUOTA = 3
SCRIPT = 'if [ "$NODELEASE_RANK" = 0 ] || [ "$NODELEASE_RESTART_COUNT" = 1 ]; then sleep 80; fi'


def check_owned_nodes(restarts):
    with start_site(8) as site:

        def count_owned_nodes():
            return sum(node.state == "owned" for node in site.admin.list_nodes())

        ana, times = (
            site.create_client(ANA, "urgent", urgent_node_quota=QUOTA),
            {"deadline_s": 10, "walltime_s": 90},
        )
        node = ana.request_urgent(["sh", "-c", SCRIPT], nodes=3, restarts=restarts, **times).nodes[0]
        wait_until(lambda: count_owned_nodes() == 1, "two ranks succeeded")
        with contextlib.suppress(ForbiddenError):
            ana.request_urgent(["sleep", "80"], nodes=2, **times)
        site.processes[node].kill()
        site.processes[node].wait()
        site.start_daemon(node)
        poll_until(lambda: count_owned_nodes() > QUOTA, 15)
        return Result((owned_count := count_owned_nodes()) <= QUOTA, f"{owned_count=} with {QUOTA=}")


def check_quota():
    require_control(check_owned_nodes(restarts=0))
    return check_owned_nodes(restarts=1)


run_isolated_reproduction(check_quota)
