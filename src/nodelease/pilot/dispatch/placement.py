"""The choice of the task that a node starts next."""

import math
from collections.abc import Callable, Collection

from nodelease.pilot.dispatch.duration_affinity import DurationAffinity
from nodelease.pilot.dispatch.session import Session
from nodelease.pilot.queue.entries import Rank, Shape
from nodelease.pilot.queue.task_queue import TaskQueue
from nodelease.protocol.allocation import NodeGrant

# Added to a predicted duration. It covers the launch, and the agent's lead over its kernel timer.
LAUNCH_OVERHEAD_S = 0.15
NEW_HOLDER_FRACTION = 0.9  # Of the longest stay of a holder's node.


class Placement:
    def __init__(self, queue: TaskQueue, return_margin_s: float) -> None:
        self.notice_s = 0.0  # A reclaimed node's tasks are signalled this long before its reclaim time.
        self.loan_notice_s = 0.0  # The same for the end of a loan.
        self.is_allowed: Callable[[Session, int], bool] | None = None  # Restricts a task id to some nodes.
        self._queue = queue
        self._return_margin_s = return_margin_s
        self._affinity = DurationAffinity(queue)
        # One node for each shape starts no worse-ranked task, so that small tasks cannot starve large ones.
        self._reservations: dict[Shape, Session] = {}
        self._longest_holder_stay_s = 0.0
        self._has_permanent_node = False

    def record_grants(self, grants: Collection[NodeGrant], walltime_s: float, cluster_time_s: float) -> None:
        kept = [grant for grant in grants if not grant.is_loan]
        stays_s = [grant.end_time_s - cluster_time_s for grant in kept if grant.description.holder]
        self._longest_holder_stay_s = min(max([self._longest_holder_stay_s, *stays_s]), walltime_s)
        self._has_permanent_node = len(stays_s) < len(kept)

    def select_task(
        self, session: Session, candidates: list[tuple[Rank, Shape]], now_s: float, clock_offset_s: float
    ) -> tuple[int, Shape] | None:
        """Return the id and shape of the best of `candidates` that `session` should start now."""
        if len(candidates) > 1:
            candidates = self._order_candidates(session, candidates, now_s)
        for rank, shape in candidates:
            if not session.capacity.count_tasks(shape):
                continue
            if self.is_allowed is not None and not self.is_allowed(session, rank[2]):
                continue
            if not self._ends_in_time(session, rank[2], now_s, clock_offset_s):
                continue
            if session.has_capacity_for(shape):
                self._reservations.pop(shape, None)
                return rank[2], shape
            holder = self._reservations.get(shape, session)
            if holder is session or not _is_held_indefinitely(holder):
                self._reservations[shape] = session
                return None
        return None

    def _order_candidates(
        self, session: Session, candidates: list[tuple[Rank, Shape]], now_s: float
    ) -> list[tuple[Rank, Shape]]:
        if _is_held_indefinitely(session):
            return [self._affinity.select_candidate(session.record.node, candidates, now_s), *candidates]
        if session.grant is not None and session.grant.reclaim_time_s is not None:
            # Within a priority, the longest go first, which leaves the short ones for the last seconds.
            return sorted(candidates, key=lambda item: (item[0][0], -(item[1].estimate_exponent or 0)))
        return candidates

    def _ends_in_time(self, session: Session, task_id: int, now_s: float, clock_offset_s: float) -> bool:
        grant = session.grant
        if grant is None:
            return False
        has_near_end = grant.is_loan or grant.description.holder is not None
        if not has_near_end and grant.reclaim_time_s is None:
            return True
        duration_s, is_reliable = self._queue.predict_duration(task_id)
        end_s = now_s + duration_s + LAUNCH_OVERHEAD_S
        end_margin_s = self._return_margin_s + (self.loan_notice_s if grant.is_loan else 0.0)
        if has_near_end and end_s + clock_offset_s > grant.end_time_s - end_margin_s:
            # Only an attempt corrects a learned prediction, so the longest stay admits any.
            is_learned = duration_s > (self._queue.tasks[task_id].entry.spec.estimate_s or 0.0)
            return is_learned and self._is_longest_stay(grant, now_s + clock_offset_s)
        if grant.reclaim_time_s is None:
            return True
        signal_at_s = grant.reclaim_time_s - self.notice_s - clock_offset_s
        if grant.is_drained:  # It is handed over as soon as it is empty.
            return is_reliable and end_s <= min(signal_at_s, self._predict_empty_time_s(session))
        # A handoff waits for its last node. An idle slot loses as much as a kill, so a chance is enough.
        duration_s, _ = self._queue.predict_duration(task_id, is_optimistic=True)
        return now_s + duration_s + LAUNCH_OVERHEAD_S <= signal_at_s

    def _is_longest_stay(self, grant: NodeGrant, cluster_time_s: float) -> bool:
        if grant.is_loan or grant.reclaim_time_s is not None or self._has_permanent_node:
            return False
        return grant.end_time_s - cluster_time_s >= NEW_HOLDER_FRACTION * self._longest_holder_stay_s

    def _predict_empty_time_s(self, session: Session) -> float:
        empty_time_s = -math.inf
        for task, started_at_s in session.attempts.values():
            duration_s, is_reliable = self._queue.predict_duration(task.id)
            if is_reliable:
                empty_time_s = max(empty_time_s, started_at_s + duration_s)
        return empty_time_s


def _is_held_indefinitely(session: Session) -> bool:
    grant = session.grant
    return grant is not None and session.is_accepting and not grant.is_loan and grant.reclaim_time_s is None
