"""When a node that answers, but is not empty yet, gets a substitute."""

import math

from nodelease.scheduler.entities import Node
from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.ownership.states import Fenced
from nodelease.scheduler.planning.claims import Claims
from nodelease.scheduler.planning.demands import Demand
from nodelease.scheduler.planning.results import Assignment

MAX_ENTRY_EMPTYING_S = 600.0  # A queue entry has no deadline.
SUBSTITUTION_MARGIN_S = 5.0  # Plus the hooks' timeout twice: for a substitute, and for one of its own.


def get_slow_time(ledger: Ledger, kill_time_s: float) -> float:
    """Return when a node has outlived its SIGKILL by more than an ordinary handoff takes."""
    timeout_s = ledger.timeouts.substitution_timeout_s + ledger.config.hook_timeout_s
    return max(kill_time_s, ledger.elected_time_s) + timeout_s


def get_late_time(ledger: Ledger, demand: Demand, node: Node, kill_time_s: float) -> float:
    """Return when `node` puts the deadline of `demand` at risk, or -inf if its agent predicts a miss.

    Without a prediction, a substitute gets the margin: at least a quarter of the time from the SIGKILL to the
    cutoff, and at most half.
    """
    if demand.cutoff_time_s == math.inf:
        return kill_time_s + MAX_ENTRY_EMPTYING_S
    if node.expected_empty_time_s > demand.cutoff_time_s:
        return -math.inf
    timeout_s = ledger.timeouts.substitution_timeout_s
    window_s = demand.cutoff_time_s - kill_time_s
    wait_s = max(timeout_s, window_s / 2, min(window_s - _get_margin(ledger), 3 / 4 * window_s))
    # Until it has reported to this leader, a node that is empty looks like one that is not.
    return max(
        kill_time_s + wait_s, node.expected_empty_time_s + timeout_s, ledger.elected_time_s + timeout_s
    )


def _get_margin(ledger: Ledger) -> float:
    return SUBSTITUTION_MARGIN_S + 2 * ledger.config.hook_timeout_s


def is_late(ledger: Ledger, demand: Demand, node: Node) -> bool:
    state = node.state
    return (
        isinstance(state, Fenced) and get_late_time(ledger, demand, node, state.kill_time_s) <= ledger.now_s
    )


def get_last_late_cutoff(ledger: Ledger, node: Node, kill_time_s: float) -> float:
    """Return the cutoff up to which `node` is late for a request now: the inverse of `get_late_time`."""
    times_s = (kill_time_s, node.expected_empty_time_s, ledger.elected_time_s)
    is_overdue = max(times_s) + ledger.timeouts.substitution_timeout_s <= ledger.now_s
    wait_s = ledger.now_s - kill_time_s
    window_s = min(2 * wait_s, max(wait_s + _get_margin(ledger), 4 / 3 * wait_s))
    return max(node.expected_empty_time_s, kill_time_s + window_s if is_overdue else -math.inf)


def exchange_late_nodes(ledger: Ledger, claims: Claims, assignments: list[Assignment]) -> None:
    """Exchange a node that is late for one request for a clean one of a request that can wait for it."""

    for assignment in assignments:
        demand, nodes = assignment.demand, assignment.kill_times_s
        late_nodes = [node for node in nodes if is_late(ledger, demand, node)]
        for node in late_nodes[: max(0, assignment.commit_node_count - len(nodes) + len(late_nodes))]:
            is_predicted = node.expected_empty_time_s > ledger.now_s
            candidates = (
                (other, candidate)
                for other in assignments
                if (is_predicted or other.demand.priority <= demand.priority)
                and not is_late(ledger, other.demand, node)
                for candidate in other.kill_times_s
                if candidate.is_clean and claims.get_pool(candidate) == claims.get_pool(node)
            )
            if match := next(candidates, None):
                other, candidate = match
                nodes[candidate], other.kill_times_s[node] = (
                    nodes.pop(node),
                    other.kill_times_s.pop(candidate),
                )
                claims.add_node(candidate, demand.id)
                claims.add_node(node, other.demand.id)
