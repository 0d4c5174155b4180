"""A drained node that is on loan never leaves service: its loan is extended, and it gets new tasks.

Steps: with `max_loan_s = 18`, a pilot with a backlog has 1 node and 4 on loan while a job waits. `node drain
    --grace 1` names one loaned node. The control drain names the pilot's regular node.
Promise: NODE-15 (`node drain` takes nodes out of service after its grace), NODE-14 (a failed health hook uses
    the same drain), LOAN-5 (loaned nodes return by their stated time).
Expected: the node is `drained` at the latest at the return time that the loan had when the drain was
    accepted.
Got (0.4.0): three times `max_loan_s` later the node is still `owned`, runs new tasks, and has a later return
    time. That goes on for as long as the job waits.
Cause: `extend_loans` does not check `Node.is_usable` (scheduler/planning/loans.py:135-143), and the pilot
    accepts.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from _helpers import MAX_LOAN_S, start_cluster_with_loans
from support import Result, poll_until, require_control, run_reproduction


def drain_node(*, is_loan):
    with start_cluster_with_loans() as cluster:
        client = cluster.client
        nodes = [node for node in client.list_nodes() if node.owner == "pilot:tomo"]
        name = next(node.name for node in nodes if (node.return_time is not None) == is_loan)
        (drained_node,), drain_time = client.drain_nodes([name], grace_s=1), time.time()
        poll_until(lambda: client.get_node(name).state == "drained", 3 * MAX_LOAN_S)
        node = client.get_node(name)
        extension_s = node.return_time - drained_node.return_time if node.return_time else 0
        return Result(
            node.state == "drained",
            f"{time.time() - drain_time:.0f} s after its drain, the node with {is_loan=} is {node.state}, "
            f"and its return time has moved by {extension_s:.0f} s",
        )


def check_drain():
    require_control(drain_node(is_loan=False))
    return drain_node(is_loan=True)


run_reproduction(check_drain)
