"""Finds out early that the leader is cut from all nodes, while a request still has time for a failover."""

import functools
import itertools

from nodelease.protocol.node import Probe
from nodelease.scheduler.ledger import Ledger

PROBED_NODE_COUNT = 16
TIMER_KEY = "isolation"


def suspect_isolation(ledger: Ledger, question_time_s: float) -> None:
    """A handoff's nodes are silent. If no agent has reported since `question_time_s`, probe a sample."""
    nodes = ledger.reporting_nodes
    if TIMER_KEY in ledger.timers or not ledger.has_reached_majority or _has_report(ledger, question_time_s):
        return
    for name in itertools.islice(nodes, 0, None, max(1, len(nodes) // PROBED_NODE_COUNT)):
        ledger.send("agent", name, Probe())
    _schedule_check(ledger, ledger.now_s, remaining_count=2)


def _has_report(ledger: Ledger, since_s: float) -> bool:
    latest_node = next(reversed(ledger.reporting_nodes.values()), None)
    return latest_node is not None and latest_node.last_report_time_s >= since_s


def _schedule_check(ledger: Ledger, probe_time_s: float, remaining_count: int) -> None:
    """The wait has two halves, because a slow commit can delay the probes beyond the first."""
    callback = functools.partial(_check_answers, ledger, probe_time_s, remaining_count - 1)
    ledger.timers.set(TIMER_KEY, ledger.now_s + ledger.timeouts.substitution_timeout_s / 2, callback)


def _check_answers(ledger: Ledger, probe_time_s: float, remaining_count: int) -> None:
    if _has_report(ledger, probe_time_s):
        return
    if remaining_count:
        _schedule_check(ledger, probe_time_s, remaining_count)
    else:
        ledger.is_partitioned = True
