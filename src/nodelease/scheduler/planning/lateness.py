"""When a node that answers, but is not empty yet, gets a substitute."""

import math

from nodelease.scheduler.entities import Node
from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.planning.demands import Demand

MAX_ENTRY_EMPTYING_S = 600.0  # A queue entry has no deadline.


def get_slow_time(ledger: Ledger, kill_time_s: float) -> float:
    """Return when a node has outlived its SIGKILL by more than an ordinary handoff takes."""
    timeout_s = ledger.timeouts.substitution_timeout_s + ledger.config.hook_timeout_s
    return max(kill_time_s, ledger.elected_time_s) + timeout_s


def get_late_time(ledger: Ledger, demand: Demand, node: Node, kill_time_s: float) -> float:
    """Return when `node` puts the deadline of `demand` at risk, or -inf if its agent predicts a miss.

    Without a prediction, that is halfway from its SIGKILL to the cutoff: a substitute may need as long again.
    """
    if demand.cutoff_time_s == math.inf:
        return kill_time_s + MAX_ENTRY_EMPTYING_S
    if node.expected_empty_time_s > demand.cutoff_time_s:
        return -math.inf
    timeout_s = ledger.timeouts.substitution_timeout_s
    halfway_time_s = kill_time_s + max(timeout_s, (demand.cutoff_time_s - kill_time_s) / 2)
    # Until it has reported to this leader, a node that is empty looks like one that is not.
    return max(halfway_time_s, node.expected_empty_time_s + timeout_s, ledger.elected_time_s + timeout_s)
