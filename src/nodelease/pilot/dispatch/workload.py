"""The dispatcher's state, as the negotiator's `Workload`."""

import math
from collections.abc import Callable

from nodelease.allocation.workload import Progress
from nodelease.pilot.dispatch.dispatcher import Dispatcher
from nodelease.pilot.dispatch.placement import LAUNCH_OVERHEAD_S
from nodelease.protocol.allocation import NodeCost, NodeLoss

REFILL_QUANTILE = 0.1


class TaskWorkload:
    def __init__(self, dispatcher: Dispatcher, read_clock_s: Callable[[], float]) -> None:
        self._dispatcher = dispatcher
        self._queue = dispatcher.queue
        self._read_clock_s = read_clock_s
        self._refill_s = 0.0

    def get_node_demand(self, max_duration_s: float) -> int:
        queue = self._queue
        next_ranks = {shape: rank for rank, shape in self._dispatcher.window.list_candidates()}
        node_count = 0.0
        for shape, group in queue.groups.items():
            task_count = group.running_count
            if max_duration_s == math.inf:
                task_count += group.waiting_count
            elif rank := next_ranks.get(shape) or queue.get_next_rank(group):
                fits = queue.predict_duration(rank[2])[0] + LAUNCH_OVERHEAD_S < max_duration_s
                task_count += group.waiting_count if fits else 0
            capacities = self._dispatcher.capacities
            if tasks_per_node := max((capacity.count_tasks(shape) for capacity in capacities), default=1):
                node_count += task_count / tasks_per_node
        return math.ceil(node_count)

    def get_idle_time_s(self, node: str) -> float | None:
        session = self._dispatcher.granted_sessions[node]
        if session.attempts or session.has_unknown_attempts:
            return None
        return self._read_clock_s() - session.idle_since_s

    def get_cost(self, node: str, clock_offset_s: float) -> NodeCost:
        session = self._dispatcher.granted_sessions.get(node)
        if session is None:
            return NodeCost(node, 0, 0.0)
        start_time_sum_s = penalty_s = 0.0
        expected_ends = []
        for task, started_at_s in session.attempts.values():
            slots, start_time_s = task.entry.spec.slots, started_at_s + clock_offset_s
            start_time_sum_s += slots * start_time_s
            duration_s, is_reliable = self._queue.predict_duration(task.id)
            # Lost work is a sunk cost, so it only counts beyond one whole attempt, to prevent starvation.
            lost_s = sum(task.list_killed_durations())
            penalty_s += slots * max(lost_s - (duration_s if is_reliable else 0.0), 0.0)
            if is_reliable:
                expected_ends.append((start_time_s, start_time_s + duration_s, slots))
        return NodeCost(node, session.used_slots, start_time_sum_s, penalty_s, expected_ends, self._refill_s)

    def take_changed_nodes(self) -> set[str]:
        self._refill_s = self._predict_refill_s()
        nodes, self._dispatcher.changed_nodes = self._dispatcher.changed_nodes, set()
        return nodes

    def _predict_refill_s(self) -> float:
        """Return a low quantile of the waiting tasks' durations. The very shortest are soon used up."""
        queue, predictions = self._queue, []
        for rank, shape in self._dispatcher.window.list_candidates():
            duration_s, is_reliable = queue.predict_duration(rank[2])
            if is_reliable:
                predictions.append((duration_s, queue.groups[shape].waiting_count))
        remaining_count = REFILL_QUANTILE * sum(task_count for _, task_count in predictions)
        for duration_s, task_count in sorted(predictions):
            remaining_count -= task_count
            if remaining_count <= 0:
                return duration_s
        return 0.0

    def take_losses(self) -> list[NodeLoss]:
        return self._queue.node_losses.take_losses()

    def list_unreachable_nodes(self) -> list[str]:
        return self._dispatcher.list_unreachable_nodes()

    def get_progress(self) -> Progress:
        queue = self._queue
        task_counts: dict[str, int] = {state: count for state, count in queue.counts.items()}  # noqa: C416
        return Progress(task_counts, self._dispatcher.is_settled, queue.killed_slot_s, queue.completed_slot_s)
