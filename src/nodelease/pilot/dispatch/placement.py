"""The choice of the task that a node starts next."""

import math
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from itertools import islice

from nodelease.pilot.dispatch.duration_affinity import DurationAffinity
from nodelease.pilot.dispatch.holder_lifetimes import HolderLifetimes
from nodelease.pilot.dispatch.node_health import NodeHealth
from nodelease.pilot.dispatch.retries import MAX_RESTART_DELAY_S, RetryPolicy
from nodelease.pilot.dispatch.session import Claim, Resources, Session, covers_shape, subtract_shape
from nodelease.pilot.dispatch.window import MAX_SKIPPED_TASK_COUNT, LaunchWindow
from nodelease.pilot.queue.entries import Entry, Rank, Shape, TaskStatus
from nodelease.pilot.queue.task_queue import TaskQueue
from nodelease.protocol.allocation import NodeGrant

# Added to a predicted duration. It covers the launch, and the agent's lead over its kernel timer.
LAUNCH_OVERHEAD_S = 0.15
# One more node is reserved for a shape if it has room this many times sooner than those that are.
RESERVATION_GAIN_FACTOR = 2.0
RESERVATION_REFRESH_S = 1.0
MAX_PUBLICATION_WAIT_S = 2.0  # For this long, a staged task's resources are kept for its dependents.


@dataclass(slots=True)
class _Reservation:
    """The nodes that start nothing that could delay a task of a better rank, for which they have no room."""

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
        self.claimed_sessions: dict[int, Session] = {}  # By the id of each task that has a `Claim`.
        self._queue = queue
        self._window = window
        self._health = health
        self._retries = RetryPolicy(granted_sessions, health)
        self._return_margin_s = return_margin_s
        self._affinity = DurationAffinity(queue)
        self._reservations: dict[Shape, _Reservation] = {}  # So that small tasks cannot starve large ones.

    def take_uncontested_tasks(self, session: Session, shape: Shape, max_count: int) -> list[TaskStatus]:
        """Take what successive calls of `select_task` would return, as long as no rule of it applies.

        `shape` is the only one in the window.
        """
        grant = session.grant
        if (
            grant is None
            or grant.reclaim_time_s is not None
            or session.is_outdated
            or _has_near_end(grant)
            or self.holder_lifetimes.longest_lifetime_s < math.inf
            or self._health.has_failures
            or self.is_allowed is not None
            or self.claimed_sessions
            or self._reservations
            or self._window.overtaking_tasks
            or shape.memory_mb
            or shape.gpus
        ):
            return []
        free_count = (session.capacity.slots - session.used_slots) // shape.slots
        return self._window.take_first_attempts(shape, min(free_count, max_count))

    def select_task(
        self, session: Session, candidates: list[tuple[Rank, Shape]], now_s: float, clock_offset_s: float
    ) -> tuple[Rank, Shape] | None:
        """Return the best task of the shapes of `candidates` that `session` should start now."""
        if self._health.has_failures and not self._health.accepts_tasks(session.record.node, now_s):
            return None
        for claim in list(session.claims.values()) if session.claims else ():
            if not self._is_claim_valid(session, claim, now_s, clock_offset_s):
                self.remove_claim(claim.rank[2])
            elif (
                session.has_capacity_for(claim.shape)
                and self._window.is_launchable(*claim[:2])
                and (not claim.kept_until_s or self.may_start(session, claim.rank[2], now_s, clock_offset_s))
            ):
                return claim[:2]
        if len(candidates) > 1:
            candidates = self._order_candidates(session, candidates, now_s)
        spare: Resources | None = None  # What delays no task for which `session` is reserved.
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
            if not has_capacity:
                if self._reserve_node(session, shape, now_s):
                    spare = _compute_spare_resources(session, shape, spare)
                    if spare[0] < 1:
                        return None
                continue
            if spare is not None and not covers_shape(spare, shape):
                continue
            if self._window.overtaking_tasks:
                self._claim_for_overtaking_tasks(session, rank[0], now_s, clock_offset_s)
            if session.claims and not covers_shape(session.predict_free_resources(now_s, rank[0]), shape):
                continue
            if self._reservations:
                self._reservations.pop(shape, None)
            return rank, shape
        return None

    def may_start(self, session: Session, task_id: int, now_s: float, clock_offset_s: float) -> bool:
        """Return whether `session` would start the admitted task if it had room."""
        return (
            self._health.accepts_tasks(session.record.node, now_s)
            and self._is_eligible(session, task_id, now_s, clock_offset_s)
            and (self.is_allowed is None or self.is_allowed(session, task_id))
            and self.ends_in_time(session, task_id, now_s, clock_offset_s)
        )

    def is_reserved(self, session: Session) -> bool:
        reservations = self._reservations.items()
        return any(session in each.sessions and shape in self._queue.groups for shape, each in reservations)

    def add_claim(self, session: Session, claim: Claim) -> None:
        self.remove_claim(claim.rank[2])
        session.claims[claim.rank[2]], self.claimed_sessions[claim.rank[2]] = claim, session

    def remove_claim(self, task_id: int) -> None:
        if (session := self.claimed_sessions.pop(task_id, None)) is not None:
            del session.claims[task_id]

    def remove_invalid_claims(self, now_s: float, clock_offset_s: float) -> None:
        for task_id, session in list(self.claimed_sessions.items()):
            if (
                not self._is_claim_valid(session, session.claims[task_id], now_s, clock_offset_s)
                or min(session.predict_free_resources(now_s)) < 0
            ):
                self.remove_claim(task_id)

    def claim_for_dependents(self, session: Session, task: TaskStatus, now_s: float) -> None:
        """`task` has just been staged. Its dependents are assumed to have its priority and its shape."""
        if (rank := task.get_rank())[0] < self._window.worst_order and self._queue.ready.is_last_dependency(
            task.id
        ):
            self.add_claim(session, Claim(rank, task.entry.shape, now_s + MAX_PUBLICATION_WAIT_S))

    def claim_for_restart(self, session: Session, task: TaskStatus, now_s: float) -> None:
        """`task` has missed its directory. Without a claim, each attempt would kill its victims again."""
        if task.entry.spec.preempt and not self._retries.has_untried_node(task):
            kept_until_s = now_s + MAX_RESTART_DELAY_S
            self.add_claim(session, Claim(task.get_rank(), task.entry.shape, kept_until_s=kept_until_s))

    def _claim_for_overtaking_tasks(
        self, session: Session, order: int, now_s: float, clock_offset_s: float
    ) -> None:
        """Keep room for the tasks of a higher priority than -`order` that only wait for a commit."""
        tasks = self._window.overtaking_tasks
        for rank, shape in sorted(islice(tasks.values(), MAX_SKIPPED_TASK_COUNT)):
            if (
                rank[0] < order
                and session.has_capacity_for(shape)
                and covers_shape(session.predict_free_resources(now_s), shape)
                and self.may_start(session, rank[2], now_s, clock_offset_s)
            ):
                self.add_claim(session, Claim(*tasks.pop(rank[2])))

    def _is_claim_valid(self, session: Session, claim: Claim, now_s: float, clock_offset_s: float) -> bool:
        if (task := self._queue.unfinished_tasks.get(claim.rank[2])) is None:
            return False
        if claim.staged_until_s is not None:
            return task.is_staged and now_s < claim.staged_until_s
        if now_s < claim.kept_until_s:
            return not session.is_silent and session.is_held_indefinitely
        return (
            task.phase == "admitted"
            and not session.is_silent
            and self.may_start(session, task.id, now_s, clock_offset_s)
        )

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
        for attempt in session.attempts.values():
            if (task := attempt.task).id not in session.unsaved_task_ids:
                duration_s, is_reliable = self._queue.predict_duration(task.id)
                age_s = now_s - attempt.started_at_s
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
        if not session.supports_task(task.entry.spec):
            return False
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

    def _compute_slack_s(self, grant: NodeGrant, duration_s: float, cluster_time_s: float) -> float:
        return grant.end_time_s - self._return_margin_s - (cluster_time_s + duration_s + LAUNCH_OVERHEAD_S)

    def ends_before_notice(self, grant: NodeGrant, task_id: int, cluster_time_s: float) -> bool:
        """The notice is that of the end of `grant`, which the pilot need not have any more."""
        duration_s, _ = self._queue.predict_duration(task_id)
        return self._compute_slack_s(grant, duration_s, cluster_time_s) >= self.loan_notice_s

    def ends_in_time(self, session: Session, task_id: int, now_s: float, clock_offset_s: float) -> bool:
        grant = session.grant
        if grant is None:
            return False
        has_near_end = _has_near_end(grant)
        if not has_near_end and grant.reclaim_time_s is None:
            return True
        duration_s, is_reliable = self._queue.predict_duration(task_id)
        end_s = now_s + duration_s + LAUNCH_OVERHEAD_S
        slack_s = self._compute_slack_s(grant, duration_s, now_s + clock_offset_s)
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
        for task_id, attempt in session.attempts.items():
            duration_s, is_reliable = self._queue.predict_duration(task_id)
            if is_reliable:
                empty_time_s = max(empty_time_s, attempt.started_at_s + duration_s)
        return empty_time_s


def _has_near_end(grant: NodeGrant) -> bool:
    return grant.is_loan or grant.has_maintenance or grant.description.holder is not None


def _compute_spare_resources(session: Session, shape: Shape, limit: Resources | None) -> Resources:
    """Return what other tasks may take, up to `limit`, and still not delay a task of `shape`.

    That task needs the exit of a holder of each resource that it lacks, which frees the holder's others too.
    """
    surplus = subtract_shape(session.get_free_resources(), shape)
    sizes = [
        a.task.entry.shape for a in session.attempts.values() if a.task.id not in session.unsaved_task_ids
    ]
    holders = [[size for size in sizes if size[index]] for index in range(3) if surplus[index] < 0]
    slots, memory_mb, gpus = (
        min(
            surplus[index] + max(min((size[:3][index] for size in each), default=0) for each in holders),
            limit[index] if limit else math.inf,
        )
        for index in range(3)
    )
    return slots, memory_mb, gpus
