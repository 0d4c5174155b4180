"""Records when each notice period ends, because a former owner uses its node until then.

A node's record says that its notice is open, so a new leader records the ends that its predecessor has not.
The ends wait for the commit that grants one of their nodes, so that a handoff has no further commit.
"""

import math
from functools import partial

from nodelease.scheduler.accounting.notices import end_charges
from nodelease.scheduler.entities import Node
from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.ownership.states import Revoked

RECORD_DELAY_S = 1.0  # From the end of a notice until its event, unless a node is granted earlier.


def open_notice(ledger: Ledger, node: Node) -> None:
    node.has_open_notice, ledger.notice_proof_times_s[node] = True, math.inf
    _schedule_record(ledger, _get_end_time(ledger, node))


def recover_notices(ledger: Ledger) -> None:
    """A notice of a restored backup ends at the backup's time, the last at which it was observed."""
    for node in ledger.iterate_unowned_nodes():
        if node.has_open_notice:
            open_notice(ledger, node)
    restored_nodes = [n for n in ledger.notice_proof_times_s if n.state.epoch < ledger.generation_base]
    if restored_nodes:
        ledger.notice_proof_times_s.update(dict.fromkeys(restored_nodes, ledger.leaderless_period_s[0]))
        record_notice_ends(ledger)


def apply_notice_proof(ledger: Ledger, node: Node) -> None:
    if ledger.notice_proof_times_s.get(node) == math.inf:
        ledger.notice_proof_times_s[node] = ledger.now_s
        _schedule_record(ledger, ledger.now_s)


def get_notice_end_times(ledger: Ledger) -> dict[Node, float]:
    """Return the end of each notice that no event has yet. That of a running notice is its kill time."""
    return {node: _get_end_time(ledger, node) for node in ledger.notice_proof_times_s}


def record_notice_ends(ledger: Ledger) -> None:
    """Record one event for all notices that have ended, by a proof or at their kill time."""
    end_times_s = get_notice_end_times(ledger)
    overdue_s = {}
    for node in [node for node, time_s in end_times_s.items() if time_s <= ledger.now_s]:
        end_time_s, node.has_open_notice = end_times_s.pop(node), False
        del ledger.notice_proof_times_s[node]
        if ledger.nodes.get(node.name) is node:
            ledger.outbox.stored_nodes[node] = None
        overdue_s[node.name] = round(ledger.now_s - end_time_s, 3)
    if overdue_s:
        ledger.record_event("emptied", None, detail="the notice period has ended")
        ledger.events[-1].nodes, ledger.events[-1].overdue_s = list(overdue_s), overdue_s
        if ledger.accounting.charged_notices:
            end_charges(ledger, {name: ledger.now_s - each for name, each in overdue_s.items()})
    ledger.timers.cancel("notices")
    ledger.notice_record_time_s = math.inf
    _schedule_record(ledger, min(end_times_s.values(), default=math.inf))


def _get_end_time(ledger: Ledger, node: Node) -> float:
    assert isinstance(node.state, Revoked)
    return min(ledger.notice_proof_times_s[node], node.state.kill_time_s)


def _schedule_record(ledger: Ledger, end_time_s: float) -> None:
    if (time_s := end_time_s + RECORD_DELAY_S) < ledger.notice_record_time_s:
        ledger.notice_record_time_s = time_s
        ledger.timers.set("notices", time_s, partial(record_notice_ends, ledger))
