"""Start latency, regrowth and waste, from the probes' records."""

import math
from bisect import bisect_right
from collections.abc import Sequence

from nodelease.verify.evidence import CLOCK_RESOLUTION_S, Evidence
from nodelease.verify.history import History, UrgentCall
from nodelease.verify.waste import AttemptPeriod, Handoff, Waste, compute_wastes

REGROWTH_FRACTION = 0.9


def compute_percentile(values: Sequence[float], fraction: float) -> float:
    """Return the nearest-rank percentile."""
    return sorted(values)[max(math.ceil(fraction * len(values)) - 1, 0)]


def measure_start_latency(evidence: Evidence, call: UrgentCall) -> float:
    """Return the seconds from the first send to the start on the last node, rounded up, or infinity."""
    ranks = evidence.executions_by_owner.get(call.owner, [])
    if call.status != "granted" or len(ranks) < call.node_count:
        return math.inf
    return max(rank.started_at_s for rank in ranks) + CLOCK_RESOLUTION_S - call.sent_at_s


def measure_regrowth(evidence: Evidence, call: UrgentCall) -> float:
    """Return the seconds from the command's last end until 90% of its nodes run tasks, or infinity."""
    ranks = evidence.executions_by_owner.get(call.owner, [])
    end_times_s = [rank.ended_at_s for rank in ranks if rank.ended_at_s is not None]
    if len(end_times_s) < call.node_count:
        return math.inf
    start_times_s = []
    for rank in ranks:
        executions = evidence.executions_by_node[rank.node]
        index = bisect_right(executions, rank.epoch, key=lambda execution: execution.epoch)
        later_tasks = (executions[later] for later in range(index, len(executions)))
        start_times_s.append(next((task.started_at_s for task in later_tasks if task.is_task), math.inf))
    return max(compute_percentile(start_times_s, REGROWTH_FRACTION) - max(end_times_s), 0.0)


def count_needless_reclaims(evidence: Evidence, history: History) -> int:
    """Return how many ownerships had tasks killed, although no run came next on their node and no loan ended.

    It also counts a node that a new pilot has taken from another, so start all pilots on free nodes.
    """
    repeated = (each for attempts in evidence.group_attempts().values() for each in attempts[:-1])
    count = 0
    for node, epoch in {(each.node, each.epoch) for each in repeated} - history.loaned_nodes.keys():
        executions = evidence.executions_by_node[node]
        index = bisect_right(executions, epoch, key=lambda execution: execution.epoch)
        count += index == len(executions) or executions[index].is_task
    return count


def measure_waste(evidence: Evidence, calls: Sequence[UrgentCall], slots: int) -> list[Waste]:
    """Return the waste of each of the sequential `calls`, once all tasks have ended."""
    handoffs = [
        Handoff(
            call.sent_at_s,
            call.node_count,
            {rank.node: rank.started_at_s for rank in evidence.executions_by_owner.get(call.owner, [])},
        )
        for call in calls
    ]
    return compute_wastes(_list_attempt_periods(evidence), handoffs, evidence.executions_by_node, slots)


def _list_attempt_periods(evidence: Evidence) -> list[AttemptPeriod]:
    """A killed attempt stops when its node's next owner starts."""
    attempts = evidence.group_attempts()
    periods = []
    for executions in evidence.executions_by_node.values():
        next_owner_start_s, successor = math.inf, None
        for execution in reversed(executions):
            if successor is not None and successor.epoch != execution.epoch:
                next_owner_start_s = successor.started_at_s
            successor = execution
            if execution.is_task:
                last_attempt = attempts[execution.owner, execution.task_id][-1]
                stopped_at_s = execution.ended_at_s or next_owner_start_s
                if stopped_at_s == math.inf:
                    stopped_at_s = last_attempt.started_at_s
                node, owner, is_completed = execution.node, execution.owner, execution is last_attempt
                periods.append(AttemptPeriod(node, owner, execution.started_at_s, stopped_at_s, is_completed))
    return periods
