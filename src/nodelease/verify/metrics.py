"""Start latency, regrowth and waste, from the probes' records."""

import math
from bisect import bisect_right
from collections.abc import Sequence
from dataclasses import dataclass

from nodelease.verify.evidence import CLOCK_RESOLUTION_S, Evidence, Execution
from nodelease.verify.history import UrgentCall

REGROWTH_FRACTION = 0.9


@dataclass(frozen=True)
class Waste:
    killed_task_count: int
    wasted_slot_s: float
    random_slot_s: float  # The expected loss from killing as many random nodes at the time of the request.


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


def measure_waste(evidence: Evidence, calls: Sequence[UrgentCall], slots: int) -> list[Waste]:
    """Return the waste of each of the sequential `calls`, once all tasks have ended.

    On a taken node it is the age of the killed attempts at the first send, plus all slot time from then to
    the command's start that went into no completed attempt. Attempts killed on other nodes count too.
    """
    sent_times_s = [call.sent_at_s for call in calls]
    random_totals_s, wasted_totals_s, killed_counts = [0.0] * len(calls), [0.0] * len(calls), [0] * len(calls)
    rank_starts_s = [
        {rank.node: rank.started_at_s for rank in evidence.executions_by_owner.get(call.owner, [])}
        for call in calls
    ]
    for index, starts_s in enumerate(rank_starts_s):
        wasted_totals_s[index] = slots * sum(start_s - sent_times_s[index] for start_s in starts_s.values())
    for attempt, stopped_at_s, is_completed in _list_attempt_periods(evidence):
        started_at_s = attempt.started_at_s
        first_index = bisect_right(sent_times_s, started_at_s)
        last_index = bisect_right(sent_times_s, stopped_at_s) - 1
        for index in range(first_index, last_index + 1):
            random_totals_s[index] += sent_times_s[index] - started_at_s
        if last_index < 0:
            continue
        sent_at_s, rank_start_s = sent_times_s[last_index], rank_starts_s[last_index].get(attempt.node)
        is_taken = rank_start_s is not None and stopped_at_s <= rank_start_s
        if not is_completed:
            killed_counts[last_index] += 1
            wasted_totals_s[last_index] += max((sent_at_s if is_taken else stopped_at_s) - started_at_s, 0.0)
        elif is_taken:
            wasted_totals_s[last_index] -= stopped_at_s - max(started_at_s, sent_at_s)
    node_count = len(evidence.executions_by_node)
    return [
        Waste(killed_count, wasted_s, random_s * call.node_count / node_count)
        for call, killed_count, wasted_s, random_s in zip(
            calls, killed_counts, wasted_totals_s, random_totals_s, strict=True
        )
    ]


def measure_least_waste(evidence: Evidence, calls: Sequence[UrgentCall]) -> list[float]:
    """Return, for each call, the slot-seconds lost by killing the best choice of nodes at its first send."""
    sent_times_s = [call.sent_at_s for call in calls]
    losses_s = [dict.fromkeys(evidence.executions_by_node, 0.0) for _ in calls]
    for attempt, stopped_at_s, _ in _list_attempt_periods(evidence):
        first_index = bisect_right(sent_times_s, attempt.started_at_s)
        for index in range(first_index, bisect_right(sent_times_s, stopped_at_s)):
            losses_s[index][attempt.node] += sent_times_s[index] - attempt.started_at_s
    return [
        sum(sorted(node_losses_s.values())[: call.node_count])
        for call, node_losses_s in zip(calls, losses_s, strict=True)
    ]


def _list_attempt_periods(evidence: Evidence) -> list[tuple[Execution, float, bool]]:
    """Return (attempt, stop time, is completed). A killed attempt stops when its node's next owner starts."""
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
                periods.append((execution, stopped_at_s, execution is last_attempt))
    return periods
