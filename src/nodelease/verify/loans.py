"""Records the return times that the scheduler states, and tests the borrowers' locks at those times."""

import functools
import threading
import time

from nodelease import Client
from nodelease.protocol.clock import read_clock_s
from nodelease.verify.evidence import Evidence
from nodelease.verify.history import History, LoanedNode
from nodelease.verify.waiting import POLL_INTERVAL_S, start_thread

LISTING_INTERVAL_S = 0.25
MIN_EXTENSION_S = 0.5  # A smaller change of a return time is an error of the clock conversion.


def observe_loans(client: Client, evidence: Evidence, history: History, is_stopped: threading.Event) -> None:
    """Run until `is_stopped`. Locks are tested on time even while the scheduler does not answer."""

    def record_loans_until_stopped() -> None:
        while not is_stopped.wait(LISTING_INTERVAL_S):
            _record_loans(client, history)

    recorder = start_thread(record_loans_until_stopped)
    while not is_stopped.wait(POLL_INTERVAL_S):
        for loan in history.loaned_nodes.copy().values():
            if loan.is_alive_after_return is None and read_clock_s() > loan.return_at_s:
                loan.is_alive_after_return = evidence.is_ownership_alive(loan.node, loan.owner, loan.epoch)
    recorder.result()


def _record_loans(client: Client, history: History) -> None:
    """Before its return time, a loan may be extended or become an ordinary ownership."""
    nodes, get_pilot = client.list_nodes(), functools.cache(client.get_pilot)
    now_s, unix_time = read_clock_s(), time.time()
    for node in nodes:
        key = (node.name, node.epoch)
        known_loan = history.loaned_nodes.get(key)
        if node.state != "owned" or (known_loan is not None and now_s > known_loan.return_at_s):
            continue
        if node.return_time is None or not node.owner or not node.owner.startswith("pilot:"):
            history.loaned_nodes.pop(key, None)
        else:
            return_at_s = now_s + node.return_time - unix_time
            former_times_s: tuple[float, ...] = ()
            if known_loan is None:
                notice_s = get_pilot(node.owner.removeprefix("pilot:")).spec.get_end_notice_s()
            else:
                notice_s, former_times_s = known_loan.notice_s, known_loan.former_return_times_s
                if return_at_s >= known_loan.return_at_s + MIN_EXTENSION_S:
                    former_times_s += (known_loan.return_at_s,)
            history.loaned_nodes[key] = LoanedNode(
                node.name, node.owner, node.epoch, return_at_s, None, notice_s, former_times_s
            )
