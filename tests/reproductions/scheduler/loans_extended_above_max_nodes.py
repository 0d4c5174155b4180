"""After `pilot resize --max-nodes`, the loans above the new maximum are extended for as long as the job
waits.

Steps: with `max_loan_s = 18`, a pilot with a backlog has 1 node and 4 on loan while a job waits. It is
    resized to `--max-nodes 2`. In the control run the waiting job is cancelled first, so that no loan is
    extended.
Promise: LOAN-10, and "Offers" in docs/scheduling.md: loans and growth take a pilot up to its `max_nodes`.
Expected: the pilot has at most 2 nodes once the accepted loans have reached their return time.
Got (0.4.0): three times `max_loan_s` later it still has 5 nodes, and runs 5 tasks at a time.
Cause: `plan_limits` assumes that loans "end by themselves" (scheduler/planning/reclaims.py:40), but
    `extend_loans` does not read the pilot's maximum (scheduler/planning/loans.py:122-143).
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import MAX_LOAN_S, start_cluster_with_loans
from support import Result, poll_until, require_control, run_reproduction

MAX_NODES = 2


def resize_pilot(*, cancels_job):
    with start_cluster_with_loans() as cluster:
        client = cluster.client
        if cancels_job:
            client.cancel_job("waiting")
        client.resize_pilot("tomo", max_nodes=MAX_NODES)
        resized_at_s = time.monotonic()
        poll_until(lambda: client.get_pilot("tomo").node_count <= MAX_NODES, 3 * MAX_LOAN_S)
        pilot = client.get_pilot("tomo")
        return Result(
            pilot.node_count <= MAX_NODES,
            f"{time.monotonic() - resized_at_s:.0f} s after the resize to {MAX_NODES=}, the pilot has "
            f"{pilot.node_count} nodes, {pilot.loaned_node_count} of them on loan",
        )


def check_maximum():
    require_control(resize_pilot(cancels_job=True))
    return resize_pilot(cancels_job=False)


run_reproduction(check_maximum)
