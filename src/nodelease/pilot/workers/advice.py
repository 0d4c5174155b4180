"""The negotiator's view of a pilot with a worker pool: the program's reports, with defaults for silence.

Nothing here waits for the program, except an offer for part of the time until it expires.
"""

import math
from collections.abc import Callable
from functools import partial
from typing import NamedTuple

from msgspec.structs import replace

from nodelease.allocation.negotiator import Negotiator
from nodelease.allocation.workload import Progress
from nodelease.config import Timeouts
from nodelease.pilot.dispatch.dispatcher import Dispatcher
from nodelease.pilot.dispatch.workload import TaskWorkload
from nodelease.pilot.workers.pool import WorkerPool, count_workers
from nodelease.protocol.allocation import NodeCost, Offer
from nodelease.protocol.node import NodeSize
from nodelease.protocol.workers import (
    REPORT_TIMEOUT_S,
    NodeOffer,
    Work,
    WorkerCost,
    WorkerPoolReport,
    WorkerPoolStatus,
)

OFFER_WAIT_FRACTION = 0.5  # Of `offer_timeout_s`.


class _ReportedCost(NamedTuple):
    cost: WorkerCost
    received_at_s: float
    idle_since_s: float | None


class AdvisedWorkload(TaskWorkload):
    """Without a worker pool it equals `TaskWorkload`."""

    def __init__(
        self,
        dispatcher: Dispatcher,
        negotiator: Negotiator,
        pool: WorkerPool,
        timeouts: Timeouts,
        read_clock_s: Callable[[], float],
    ) -> None:
        super().__init__(dispatcher, negotiator, timeouts, read_clock_s)
        self.pool = pool
        self._timeouts = timeouts
        self._costs: dict[int, _ReportedCost] = {}  # By worker id.
        self._was_program_live = False
        self._open_offers: dict[str, tuple[Offer, list[str], float]] = {}  # With the default and its time.
        self._accepted_nodes: dict[str, list[str]] = {}
        self._offer_count = 0

    @property
    def version(self) -> int:
        """Rises with each change of `get_status` that the program has to see."""
        return self.pool.version + self._offer_count

    @property
    def _is_program_live(self) -> bool:
        return self.pool.spec is not None and self.pool.silence_s < REPORT_TIMEOUT_S

    def get_status(self, pool_id: str, incarnation: int) -> WorkerPoolStatus:
        self.pool.require_pool(pool_id)
        now_s = self._read_clock_s()
        end_offset_s = (
            now_s + self._negotiator.clock_offset_s + self._negotiator.get_end_margin_s(is_loan=True)
        )
        offers = [
            NodeOffer(
                offer.id,
                offer.kind,
                offer.nodes,
                None if offer.return_time_s is None else offer.return_time_s - end_offset_s,
                default_nodes,
            )
            for offer, default_nodes, default_at_s in self._open_offers.values()
            if now_s < default_at_s
        ]
        pool = self.pool
        return WorkerPoolStatus(
            (incarnation, self.version),
            pool.list_workers(),
            offers,
            pool.is_pilot_active,
            pool.failure_count,
            pool.last_failed_id,
        )

    def apply_report(self, report: WorkerPoolReport, now_s: float) -> None:
        pool = self.pool
        pool.require_pool(report.id)
        if report.sequence < pool.report_sequence:
            return
        pool.report_sequence = report.sequence
        pool.silence_s, pool.worker_count = 0.0, report.worker_count
        self._accepted_nodes |= {id: n for id, n in report.accepted_nodes.items() if id in self._open_offers}
        for cost in report.costs:
            if (task := pool.tasks.get(cost.worker_id)) is None:
                continue
            previous = self._costs.get(cost.worker_id)
            idle_since_s = None
            if not cost.work and not cost.penalty_s:
                idle_since_s = now_s if previous is None else previous.idle_since_s or now_s
            self._costs[cost.worker_id] = _ReportedCost(cost, now_s, idle_since_s)
            if task.session is not None:
                self._dispatcher.changed_nodes.add(task.session.record.node)
        for worker_id in self._costs.keys() - pool.tasks.keys():
            del self._costs[worker_id]

    def review_offer(self, offer: Offer, default_nodes: list[str]) -> list[str] | None:
        """Return the nodes to accept, or None while the program may still answer."""
        if self.pool.spec is None or not self.pool.spec.answers_offers or not self._is_program_live:
            return default_nodes
        now_s = self._read_clock_s()
        if offer.id not in self._open_offers:
            for offer_id, (_, _, default_at_s) in list(self._open_offers.items()):
                if now_s > default_at_s + self._timeouts.offer_timeout_s:
                    del self._open_offers[offer_id]
                    self._accepted_nodes.pop(offer_id, None)
            default_at_s = now_s + OFFER_WAIT_FRACTION * self._timeouts.offer_timeout_s
            self._open_offers[offer.id] = (offer, default_nodes, default_at_s)
            self._offer_count += 1
        if offer.id in self._accepted_nodes:
            accepted_nodes = set(self._accepted_nodes[offer.id])
            return [node for node in offer.nodes if node in accepted_nodes]
        return default_nodes if now_s >= self._open_offers[offer.id][2] else None

    def get_node_demand(self, max_duration_s: float) -> int:
        node_count, pool = super().get_node_demand(max_duration_s), self.pool
        allocation = self._negotiator.allocation
        if pool.success_counts:  # No further node gets a worker.
            return node_count
        if pool.spec is None or allocation is None or max_duration_s <= pool.spec.min_loan_s:
            return node_count
        workers_per_node = self._count_per_node(partial(count_workers, pool.spec))
        if not workers_per_node:
            return node_count
        if pool.worker_count is None:
            return max(node_count, allocation.spec.node_limit)
        return max(0, node_count + math.ceil((pool.worker_count - len(pool.tasks)) / workers_per_node))

    def _list_waiting_sizes(self) -> set[NodeSize]:
        """The pool submits a worker only for a node that it fits, so its size counts also without one."""
        sizes, spec = super()._list_waiting_sizes(), self.pool.spec
        if spec is not None and (
            self.pool.worker_count is None or self.pool.worker_count > len(self.pool.tasks)
        ):
            sizes.add((spec.slots or 1, spec.memory_mb, spec.gpus))
        return sizes

    def get_progress(self) -> Progress:
        progress = super().get_progress()
        return progress._replace(has_succeeded=True) if self.pool.has_succeeded else progress

    def is_attached(self, node: str) -> bool:
        session = self._dispatcher.granted_sessions.get(node)
        return session is not None and session.is_accepting

    def get_idle_time_s(self, node: str) -> float | None:
        """A node also counts as empty if it is not reclaimed, and has only idle and surplus workers."""
        idle_time_s, pool = super().get_idle_time_s(node), self.pool
        if idle_time_s is not None or pool.worker_count is None or len(pool.tasks) <= pool.worker_count:
            return idle_time_s
        session = self._dispatcher.granted_sessions[node]
        if not self._is_program_live or session.grant is None or session.grant.reclaim_time_s is not None:
            return None
        idle_times_s = []
        for task_id in session.attempts:
            if (reported := self._costs.get(task_id)) is None or reported.idle_since_s is None:
                return None
            idle_times_s.append(self._read_clock_s() - reported.idle_since_s)
        return min(idle_times_s, default=None)

    def take_changed_nodes(self) -> set[str]:
        nodes = super().take_changed_nodes()
        if self._was_program_live != self._is_program_live:
            self._was_program_live = self._is_program_live
            nodes.update(self._dispatcher.granted_sessions)
        return nodes

    def get_cost(self, node: str, clock_offset_s: float) -> NodeCost:
        """A reported cost never exceeds that of a task that is as old and as large as the worker."""
        session = self._dispatcher.granted_sessions.get(node) if self.pool.tasks else None
        if session is None or not session.attempts or not session.attempts.keys() <= self.pool.tasks.keys():
            return super().get_cost(node, clock_offset_s)
        total = NodeCost(node, 0, 0.0)
        for task_id, attempt in session.attempts.items():
            free_slots = slots = self.pool.tasks[task_id].shape.slots
            reported = self._costs.get(task_id) if self._is_program_live else None
            if reported is None:
                cost = WorkerCost(worker_id=task_id, work=[Work(elapsed_s=math.inf, slots=slots)])
                reported = _ReportedCost(cost, attempt.started_at_s, None)
            allowance_s = slots * max(0.0, reported.received_at_s - attempt.started_at_s)
            start_time_sum_s, expected_ends = 0.0, []
            for work in reported.cost.work:
                if not (work_slots := min(work.slots, free_slots)):
                    break
                free_slots -= work_slots
                started_at_s = max(reported.received_at_s - work.elapsed_s, attempt.started_at_s)
                allowance_s -= work_slots * max(0.0, reported.received_at_s - started_at_s)
                start_time_sum_s += work_slots * (started_at_s + clock_offset_s)
                if work.remaining_s is not None:
                    end_time_s = reported.received_at_s + work.remaining_s + clock_offset_s
                    expected_ends.append((started_at_s + clock_offset_s, end_time_s, work_slots))
            total = replace(
                total,
                busy_slots=total.busy_slots + slots - free_slots,
                start_time_sum_s=total.start_time_sum_s + start_time_sum_s,
                penalty_s=total.penalty_s + min(reported.cost.penalty_s, max(0.0, allowance_s)),
                expected_ends=total.expected_ends + expected_ends,
            )
        return total
