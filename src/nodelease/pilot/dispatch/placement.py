"""The choice of the task that a node starts next."""

import math
from collections.abc import Callable, Mapping

from nodelease.pilot.dispatch.duration_affinity import DurationAffinity
from nodelease.pilot.dispatch.holder_lifetimes import HolderLifetimes
from nodelease.pilot.dispatch.node_health import NodeHealth
from nodelease.pilot.dispatch.retries import RetryPolicy
from nodelease.pilot.dispatch.session import Session
from nodelease.pilot.dispatch.window import LaunchWindow
from nodelease.pilot.queue.entries import Entry, Rank, Shape
from nodelease.pilot.queue.task_queue import TaskQueue

# Added to a predicted duration. It covers the launch, and the agent's lead over its kernel timer.
LAUNCH_OVERHEAD_S = 0.15
MAX_SKIPPED_TASK_COUNT = 64  # Of one shape, that a node may not start.


class Placement:
    def __init__(
        self,
        queue: TaskQueue,
        window: LaunchWindow,
        granted_sessions: Mapping[str, Session],
        health: NodeHealth,
        return_margin_s: float,
    ) -> None:
        self.holder_lifetimes = HolderLifetimes()
        self.notice_s = 0.0  # A reclaimed node's tasks are signalled this long before its reclaim time.
        self.loan_notice_s = 0.0  # The same for the end of a loan.
        self.is_allowed: Callable[[Session, int], bool] | None = None  # Restricts a task id to some nodes.
        self._queue = queue
        self._window = window
        self._health = health
        self._retries = RetryPolicy(granted_sessions, health)
        self._return_margin_s = return_margin_s
        self._affinity = DurationAffinity(queue)
        # One node for each shape starts no worse-ranked task, so that small tasks cannot starve large ones.
        self._reservations: dict[Shape, Session] = {}

    def select_task(
        self, session: Session, candidates: list[tuple[Rank, Shape]], now_s: float, clock_offset_s: float
    ) -> tuple[Rank, Shape] | None:
        """Return the best task of the shapes of `candidates` that `session` should start now."""
        if self._health.has_failures and not self._health.accepts_tasks(session.record.node, now_s):
            return None
        if len(candidates) > 1:
            candidates = self._order_candidates(session, candidates, now_s)
        for first_rank, shape in candidates:
            if not (has_capacity := session.has_capacity_for(shape)) and not session.capacity.count_tasks(
                shape
            ):
                continue
            rank: Rank | None = first_rank
            if not self._is_eligible(session, first_rank[2], now_s, clock_offset_s):
                rank = self._find_later_task(session, shape, now_s, clock_offset_s)
            if rank is None:
                continue
            if self.is_allowed is not None and not self.is_allowed(session, rank[2]):
                continue
            if not self.ends_in_time(session, rank[2], now_s, clock_offset_s):
                continue
            if has_capacity:
                if self._reservations:
                    self._reservations.pop(shape, None)
                return rank, shape
            holder = self._reservations.get(shape, session)
            if holder is session or not holder.is_held_indefinitely:
                self._reservations[shape] = session
                return None
        return None

    def exceeds_longest_lifetime(self, entry: Entry) -> bool:
        """Return whether the task's own estimate rules out every node but a loan, also a new one."""
        duration_s = min(entry.spec.estimate_s or 0.0, entry.spec.time_limit_s or math.inf)
        return (
            duration_s + self._return_margin_s > self.holder_lifetimes.longest_lifetime_s and duration_s > 0
        )

    def _find_later_task(
        self, session: Session, shape: Shape, now_s: float, clock_offset_s: float
    ) -> Rank | None:
        """Return the best task of `shape`, after the first, that `session` may start."""
        ranks = self._window.list_launchable_ranks(shape, MAX_SKIPPED_TASK_COUNT + 1)[1:]
        return next(
            (rank for rank in ranks if self._is_eligible(session, rank[2], now_s, clock_offset_s)), None
        )

    def _is_eligible(self, session: Session, task_id: int, now_s: float, clock_offset_s: float) -> bool:
        task, health = self._queue.tasks[task_id], self._health
        if health.has_failures and not health.accepts_program(session.record.node, task.entry.program, now_s):
            return False
        if task.history and not self._retries.may_start(session, task, now_s):
            return False
        if task.entry.spec.estimate_s is None or not self.exceeds_longest_lifetime(task.entry):
            return True
        is_loan = session.grant is not None and session.grant.is_loan
        return is_loan and self.ends_in_time(session, task_id, now_s, clock_offset_s)

    def _order_candidates(
        self, session: Session, candidates: list[tuple[Rank, Shape]], now_s: float
    ) -> list[tuple[Rank, Shape]]:
        if session.is_held_indefinitely:
            return [self._affinity.select_candidate(session.record.node, candidates, now_s), *candidates]
        if session.grant is not None and session.grant.reclaim_time_s is not None:
            # Within a priority, the longest go first, which leaves the short ones for the last seconds.
            return sorted(candidates, key=lambda item: (item[0][0], -(item[1].estimate_exponent or 0)))
        return candidates

    def ends_in_time(self, session: Session, task_id: int, now_s: float, clock_offset_s: float) -> bool:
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
            # Only an attempt corrects a learned prediction, so the longest lifetime admits any.
            is_learned = duration_s > (self._queue.get_entry(task_id).spec.estimate_s or 0.0)
            return is_learned and self.holder_lifetimes.is_longest_lifetime(grant, now_s + clock_offset_s)
        if grant.reclaim_time_s is None:
            return True
        signal_at_s = grant.reclaim_time_s - self.notice_s - clock_offset_s
        if grant.is_drained:  # It is handed over as soon as it is empty.
            return is_reliable and end_s <= min(signal_at_s, self._predict_empty_time_s(session))
        # A handoff waits for its last node. An idle slot loses as much as a kill, so a chance is enough.
        duration_s, _ = self._queue.predict_duration(task_id, is_optimistic=True)
        return now_s + duration_s + LAUNCH_OVERHEAD_S <= signal_at_s

    def _predict_empty_time_s(self, session: Session) -> float:
        empty_time_s = -math.inf
        for task, started_at_s, _ in session.attempts.values():
            duration_s, is_reliable = self._queue.predict_duration(task.id)
            if is_reliable:
                empty_time_s = max(empty_time_s, started_at_s + duration_s)
        return empty_time_s
