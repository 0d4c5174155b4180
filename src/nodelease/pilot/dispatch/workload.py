"""The dispatcher's state, as the negotiator's `Workload`."""

import math
from collections.abc import Callable
from functools import cache, partial

from nodelease.allocation.negotiator import Negotiator
from nodelease.allocation.workload import NodeRelease, Progress, is_useful_size
from nodelease.config import Timeouts
from nodelease.pilot.dispatch.dispatcher import Dispatcher
from nodelease.pilot.dispatch.placement import LAUNCH_OVERHEAD_S
from nodelease.pilot.dispatch.wait_reasons import explain_backlog
from nodelease.pilot.queue.entries import Capacity, Shape
from nodelease.pilot.queue.node_sizes import list_minimal_sizes
from nodelease.protocol.allocation import NodeCost, NodeGrant, NodeLoss
from nodelease.protocol.node import NodeSize

REFILL_QUANTILE = 0.1
UNFIT_RELEASE_S = 2.0  # An empty node that no waiting task fits is released after this time.
WAIT_REASON_INTERVAL_S = 1.0  # Finding the reason reads every node.


class TaskWorkload:
    def __init__(
        self,
        dispatcher: Dispatcher,
        negotiator: Negotiator,
        timeouts: Timeouts,
        read_clock_s: Callable[[], float],
    ) -> None:
        self._dispatcher = dispatcher
        self._queue = dispatcher.queue
        self._read_clock_s = read_clock_s
        self._negotiator = negotiator
        self._refill_s = 0.0
        self._wait_reason = (-math.inf, "")  # With the time at which it was found.
        self._unfit_since_s: dict[str, float] = {}  # By node.
        self._expiring_node_count = 0  # Of the idle nodes whose maintenance precedes each waiting task's end.
        self._expiring_grant: NodeGrant | None = None  # The last of those to end, also after its release.
        self._full_node_count: int | None = None  # Counted once per renewal, because that reads every node.
        self._timeouts = timeouts
        self._unadopted_count = 0  # Of the nodes of an earlier incarnation that have not answered this one.
        self._adopted_at_s = -math.inf  # When that count last fell.

    def get_node_demand(self, max_duration_s: float) -> int:
        queue = self._queue
        next_ranks = {shape: rank for rank, shape in self._dispatcher.window.list_candidates()}
        node_count = waiting_node_count = 0.0
        oversized_count, has_fitting_task = 0, False  # Of the waiting tasks.
        for shape, group in queue.groups.items():
            task_count = group.running_count
            if max_duration_s == math.inf:
                task_count += group.waiting_count
            elif rank := next_ranks.get(shape) or queue.get_next_rank(group):
                fits = queue.predict_duration(rank[2])[0] + LAUNCH_OVERHEAD_S < max_duration_s
                task_count += group.waiting_count if fits else 0
            if tasks_per_node := self._count_per_node(partial(Capacity.count_tasks, shape=shape)):
                node_count += task_count / tasks_per_node
                waiting_node_count += (task_count - group.running_count) / tasks_per_node
                has_fitting_task |= group.waiting_count > 0
            else:
                oversized_count += task_count - group.running_count
        # Without `node_sizes`, any task may fit a node. While smaller tasks wait, small nodes are offered.
        if not self._negotiator.node_sizes and not has_fitting_task:
            waiting_node_count = oversized_count
        # Both sides subtract the held nodes from the demand, also those that `min_nodes` keeps unused.
        demand = math.ceil(node_count) + (
            len(self._unfit_since_s) + self._expiring_node_count if node_count else 0
        )
        if waiting_node_count and self._full_node_count is not None:
            full_node_count = min(self._full_node_count, len(self._dispatcher.granted_sessions))
            return max(demand, full_node_count + math.ceil(waiting_node_count))
        return demand

    def _count_full_nodes(self) -> int | None:
        """Return the number of the pilot's nodes if none has room for any waiting task, or else None."""
        if not (sizes := self._list_waiting_sizes()):
            return None
        shapes = [Shape(*size, None) for size in list_minimal_sizes(sizes) or [(1, 0, 0)]]
        sessions = self._dispatcher.granted_sessions.values()
        has_room = any(session.has_capacity_for(shape) for shape in shapes for session in sessions)
        return None if has_room else len(sessions)

    def _count_per_node(self, count_on_node: Callable[[Capacity], int]) -> int:
        """Return the highest count among the pilot's nodes, or else among the largest of the cluster."""
        if not (capacities := self._dispatcher.capacities):
            return 1
        cluster_capacities = (Capacity(*size) for size in self._negotiator.node_sizes)
        return max(map(count_on_node, capacities)) or max(map(count_on_node, cluster_capacities), default=0)

    def _list_waiting_sizes(self) -> set[NodeSize]:
        return {shape[:3] for shape, group in self._queue.groups.items() if group.waiting_count}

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
        for attempt in session.attempts.values():
            task, started_at_s, saved_s = attempt.task, attempt.started_at_s, attempt.saved_s
            if task.id in session.unsaved_task_ids:
                continue
            # A kill loses only the work since the latest checkpoint, as if the attempt had started then.
            slots, start_time_s = task.entry.spec.slots, started_at_s + saved_s + clock_offset_s
            start_time_sum_s += slots * start_time_s
            duration_s, is_reliable = self._queue.predict_duration(task.id)
            penalty_s += slots * self._queue.compute_penalty_s(task)
            if is_reliable:
                expected_ends.append((start_time_s, start_time_s - saved_s + duration_s, slots))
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

    def _is_adoption_progressing(self, now_s: float) -> bool:
        """While agents still give a new process their first answers, others may be queued behind them."""
        count = sum(session.has_unknown_attempts for session in self._dispatcher.granted_sessions.values())
        if count < self._unadopted_count:
            self._adopted_at_s = now_s
        self._unadopted_count = count
        return now_s < self._adopted_at_s + self._timeouts.node_timeout_s

    def list_unusable_nodes(self) -> list[NodeRelease]:
        dispatcher, now_s, releases = self._dispatcher, self._read_clock_s(), []
        required_sizes = list_minimal_sizes(self._list_waiting_sizes())
        unfit_capacities = {
            each for each in dispatcher.capacities if not is_useful_size(each, required_sizes)
        }
        earlier_unfit_since_s, self._unfit_since_s = self._unfit_since_s, {}
        self._full_node_count, self._expiring_node_count = self._count_full_nodes(), 0
        find_task_id, cluster_time_s = cache(self._find_shortest_task_id), now_s + dispatcher.clock_offset_s

        def is_too_short(grant: NodeGrant) -> bool:
            if not grant.has_maintenance or (task_id := find_task_id()) is None:
                return False
            return not dispatcher.placement.ends_before_notice(grant, task_id, cluster_time_s)

        if self._expiring_grant and not is_too_short(self._expiring_grant):
            self._expiring_grant = None
        is_adoption_progressing = self._is_adoption_progressing(now_s)
        for node, session in dispatcher.granted_sessions.items():
            if session.has_unknown_attempts and is_adoption_progressing:
                continue
            if dispatcher.is_silent(session, timeout_fraction=1.0):
                detail = f"its agent at {session.record.address} does not answer the pilot"
                releases.append(NodeRelease(node, "unreachable", detail))
            elif session.attempts or session.has_unknown_attempts:
                continue
            elif node in dispatcher.health.faults:
                releases.append(NodeRelease(node, "faulty", dispatcher.health.faults[node]))
            elif session.capacity in unfit_capacities:
                self._unfit_since_s[node] = earlier_unfit_since_s.get(node, now_s)
                if now_s - self._unfit_since_s[node] >= UNFIT_RELEASE_S:
                    releases.append(NodeRelease(node, "idle"))
            elif (grant := session.grant) and is_too_short(grant):
                self._expiring_node_count += 1
                if self._expiring_grant is None or grant.end_time_s > self._expiring_grant.end_time_s:
                    self._expiring_grant = grant
        return releases

    def _find_shortest_task_id(self) -> int | None:
        """Of the waiting tasks that the placement considers for a node."""
        window = self._dispatcher.window
        task_ids = [
            rank[2]
            for first, shape in window.list_candidates()
            for rank in (first, *window.list_later_ranks(shape))
        ]
        return min(task_ids, key=lambda task_id: self._queue.predict_duration(task_id)[0], default=None)

    def get_progress(self) -> Progress:
        queue = self._queue
        task_counts: dict[str, int] = {state: count for state, count in queue.counts.items()}  # noqa: C416
        if (now_s := self._read_clock_s()) >= self._wait_reason[0] + WAIT_REASON_INTERVAL_S:
            self._wait_reason = (now_s, explain_backlog(self._dispatcher))
        return Progress(
            task_counts,
            self._dispatcher.is_settled,
            queue.killed_slot_s,
            queue.completed_slot_s,
            list_minimal_sizes(self._list_waiting_sizes()),
            self._wait_reason[1] if queue.counts["queued"] else "",
            queue.worker_slot_s,
            queue.killed_worker_count,
            preempted_slot_s=queue.preempted_slot_s,
            unfit_window_time_s=self._expiring_grant.end_time_s if self._expiring_grant else None,
        )
