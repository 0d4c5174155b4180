"""The choice of the task that a node starts next."""

import math
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field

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
# One more node is reserved for a shape if it has room this many times sooner than those that are.
RESERVATION_GAIN_FACTOR = 2.0
RESERVATION_REFRESH_S = 1.0


@dataclass(slots=True)
class _Reservation:
    """The nodes that start no task of a worse rank than a task for which they have no room yet."""

    sessions: list[Session] = field(default_factory=list)
    wait_s: float = math.inf  # Until the first of them has room, as predicted at `refreshed_at_s`.
    refreshed_at_s: float = -math.inf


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
        self.loan_notice_s = 0.0  # The same for the end of a loan or of a holder.
        self.is_allowed: Callable[[Session, int], bool] | None = None  # Restricts a task id to some nodes.
        self._queue = queue
        self._window = window
        self._health = health
        self._retries = RetryPolicy(granted_sessions, health)
        self._return_margin_s = return_margin_s
        self._affinity = DurationAffinity(queue)
        self._reservations: dict[Shape, _Reservation] = {}  # So that small tasks cannot starve large ones.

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
            if self._reserve_node(session, shape, now_s):
                return None
        return None

    def _reserve_node(self, session: Session, shape: Shape, now_s: float) -> bool:
        """Return whether `session` waits for `shape`. Earlier nodes stay, as a prediction can be wrong."""
        reservation = self._reservations.setdefault(shape, _Reservation())
        if session in reservation.sessions:
            return True
        sessions = reservation.sessions = [each for each in reservation.sessions if each.is_held_indefinitely]
        if sessions:
            if now_s >= reservation.refreshed_at_s + RESERVATION_REFRESH_S:
                reservation.wait_s = min(self._predict_wait_s(each, shape, now_s) for each in sessions)
                reservation.refreshed_at_s = now_s
            max_wait_s = reservation.wait_s / RESERVATION_GAIN_FACTOR - RESERVATION_REFRESH_S
            if (
                not session.is_held_indefinitely
                or max_wait_s <= 0
                or self._predict_wait_s(session, shape, now_s) >= max_wait_s
            ):
                return False
        sessions.append(session)
        reservation.refreshed_at_s = -math.inf
        return True

    def _predict_wait_s(self, session: Session, shape: Shape, now_s: float) -> float:
        """Return the time until `session` has room. An overdue attempt is assumed to double its excess."""
        ends = []
        for task, started_at_s, _ in session.attempts.values():
            if task.id not in session.unsaved_task_ids:
                duration_s, is_reliable = self._queue.predict_duration(task.id)
                age_s = now_s - started_at_s
                ends.append((abs(duration_s - age_s) if is_reliable else age_s, task.entry.shape[:3]))
        capacity, slots, memory_mb, gpus = session.capacity, shape.slots, shape.memory_mb, shape.gpus
        for remaining_s, size in sorted(ends, reverse=True):
            slots, memory_mb, gpus = slots + size[0], memory_mb + size[1], gpus + size[2]
            if not capacity.count_tasks(Shape(slots, memory_mb, gpus, None)):
                return remaining_s
        return 0.0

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
        ranks = self._window.list_later_ranks(shape)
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
        slack_s = grant.end_time_s - self._return_margin_s - end_s - clock_offset_s
        if has_near_end and slack_s < self.loan_notice_s:
            # Only an attempt corrects a learned prediction, so the longest lifetime admits any. It also
            # admits a task that ends in its notice period, which no other node would start.
            is_learned = duration_s > (self._queue.get_entry(task_id).spec.estimate_s or 0.0)
            is_longest = self.holder_lifetimes.is_longest_lifetime(grant, now_s + clock_offset_s)
            return is_longest and (is_learned or slack_s >= 0)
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
