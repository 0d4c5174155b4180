"""`node resume` gives a node whose health hook fails to a pilot, whose tasks then fail on it.

Steps: a pilot on 2 nodes has a backlog. An administrator drains one node, as for an upgrade. That node then
    breaks: its health hook fails, as does every task on it. The administrator resumes it, up to 3 times. In
    the control, the node is drained and broken in the same way, and is not resumed.
Promise: NODE-14. The node is drained while a health hook fails.
Expected: no task starts on the node.
Got (0.4.0): a resumption granted the node to the pilot, and tasks failed on it.
Cause: scheduler/drains.py:41-42 clears the drain without looking at `node.report.health_error`. Only the next
    report of the agent drains the node again, and the pilot's tasks then get `reclaim_grace_s`.
"""

import contextlib
import time
from pathlib import Path

from _helpers import ANA, run_isolated_reproduction, start_site
from support import Result, create_array, require_control, wait_until

from nodelease import NodeleaseError


def check_tasks(site, client, is_resumed):
    for _ in range(3):
        site.admin.drain_nodes("node0", grace_s=0, reason="upgrade")
        time.sleep(5)
        if is_resumed:
            with contextlib.suppress(NodeleaseError):
                site.admin.resume_nodes("node0")
            time.sleep(2)
    failed_count = client.get_task_summary("tomo").counts["failed"]
    return Result(not failed_count, f"{failed_count} tasks have failed on a node whose health hook fails")


def check_health_hook():
    fault_path = Path("fault").absolute()
    script = f"test ! -e {fault_path}.$NODELEASE_NODE"
    settings = f'[[health_hook]]\nname = "disk"\ncommand = ["sh", "-c", "{script}"]\ninterval_s = 1\n'
    with start_site(2, slots=4, settings=settings) as site:
        ana = site.create_client(ANA)
        ana.start_pilot("tomo", 2)
        ana.submit_tasks("tomo", create_array(2000, "sh", "-c", f"{script} && sleep 1"))
        ana.wait_for_pilot("tomo", node_count=2, timeout_s=30)
        site.admin.drain_nodes("node0", grace_s=0, reason="upgrade")
        wait_until(lambda: site.admin.get_node("node0").state == "drained", "node0 was drained")
        fault_path.with_suffix(".node0").touch()
        require_control(check_tasks(site, ana, is_resumed=False))
        return check_tasks(site, ana, is_resumed=True)


run_isolated_reproduction(check_health_hook)
