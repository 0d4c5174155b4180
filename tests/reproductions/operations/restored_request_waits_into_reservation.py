"""After a restore, a feasible request waits for a dead node until it no longer fits before a reservation.

Steps: of three nodes, one has been dead since before the backup. A request for the other two, with
    `--start-after 12 --deadline 30 --walltime 60`, is pending in the backup, which is restored at once.
    Another user's reservation begins 66 s after its earliest start. The control run has no dead node.
Promise: a feasible request is granted (docs/guarantees.md, Urgent requests).
Expected: the request is granted while it still fits.
Got: it holds both empty nodes without starting, and ends as `unavailable`. Its command never runs.
Cause: `_commit_or_defer_handoff` in scheduler/handoff.py limits the wait by the deadline only, and not by the
    latest start that the plan allows.
"""

import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import call_or_none, start_site
from support import Result, require_control, require_setup, run_reproduction, wait_until

START_AFTER_S, WALLTIME_S, SLACK_S = 12, 60, 6


def check_request(*, has_dead_node):
    with start_site(2 + has_dead_node, store_count=1) as site, ThreadPoolExecutor() as executor:
        client = site.client
        if has_dead_node:
            site.stop_daemons([site.nodes.pop()], signal.SIGKILL)
            wait_until(lambda: sum(node.state == "free" for node in client.list_nodes()) == 2, "it was down")
        start_time = time.time() + START_AFTER_S
        reservation_time = start_time + WALLTIME_S + SLACK_S
        client.create_reservation("next", user="nobody", nodes=2, start_time=reservation_time, duration_s=600)
        options = {"start_after_s": START_AFTER_S, "deadline_s": 30, "walltime_s": WALLTIME_S}
        executor.submit(client.request_urgent, ["true"], id="scan", nodes=2, **options)
        wait_until(lambda: call_or_none(client.get_urgent, "scan"), "the request was recorded")
        backup_path = site.create_backup()
        site.stop_daemons(site.stores + site.schedulers + site.services)
        site.restore_member("store1", backup_path)
        site.start_daemons(site.stores + site.schedulers + site.services)
        wait_until(lambda: call_or_none(client.get_urgent, "scan"), "the scheduler answered")
        require_setup(time.time() < start_time, "the restore has outlasted --start-after")
        wait_until(lambda: client.get_urgent("scan").status != "pending", "the request had an answer", 60)
        answer = client.get_urgent("scan")
        return Result(answer.status == "granted", f"the request is {answer.status}: {answer.reason}")


def check_restore():
    require_control(check_request(has_dead_node=False))
    return check_request(has_dead_node=True)


run_reproduction(check_restore)
