"""The choice of the attempts that a task with `preempt` requeues. See journal/task-preemption.md."""

import heapq
import math
from collections.abc import Iterator, Mapping
from typing import NamedTuple

from nodelease.pilot.dispatch.placement import Placement
from nodelease.pilot.dispatch.session import Claim, Resources, RunningAttempt, Session, subtract_shape
from nodelease.pilot.dispatch.window import LaunchWindow
from nodelease.pilot.queue.entries import POOL_VARIABLE, Rank, Shape, TaskStatus
from nodelease.pilot.queue.task_queue import TaskQueue

MAX_STEP_COUNT = 8192  # Of pairs of a task and a node in one plan, so that the event loop goes on.
EXIT_TIMEOUT_S = 10.0  # After its SIGKILL. Then the beneficiary of a victim looks for another node.


class _Victim(NamedTuple):
    loss_slot_s: float
    task_id: int
    size: Resources


class _Choice(NamedTuple):
    """The lowest is the best."""

    has_victims: bool
    is_cold: bool  # The node is not known to have an idle worker for the task.
    loss_slot_s: float
    node: str
    victim_ids: list[int]


class Preemption:
    """A victim is chosen only for a launchable task, which then has a `Claim` on the victim's resources."""

    def __init__(
        self,
        queue: TaskQueue,
        window: LaunchWindow,
        placement: Placement,
        granted_sessions: Mapping[str, Session],
    ) -> None:
        self.is_due = False  # A task may have become launchable since the latest `iterate_claims`.
        self._queue = queue
        self._window = window
        self._placement = placement
        self._granted_sessions = granted_sessions
        # Until the next tick, no node has victims for this shape at this order, which is -priority.
        self._exhausted_orders: dict[Shape, float] = {}
        self._step_count = 0

    def handle_tick(self) -> None:
        self.is_due = True
        self._exhausted_orders.clear()

    def iterate_claims(
        self, now_s: float, clock_offset_s: float
    ) -> Iterator[tuple[Session, list[TaskStatus]]]:
        """Yield the session of each new claim, with the victims that the caller must signal."""
        self.is_due, self._step_count = False, 0
        claimed_ids = self._placement.claimed_sessions
        groups: dict[tuple[int, Shape], list[Rank]] = {}
        for shape, ranks in self._window.list_preempting_ranks():
            for rank in ranks:
                if rank[0] >= self._exhausted_orders.get(shape, math.inf):
                    break
                if rank[2] not in claimed_ids:
                    groups.setdefault((rank[0], shape), []).append(rank)
        if groups:  # The victims of a task that no longer needs them make room for another.
            self._placement.remove_invalid_claims(now_s, clock_offset_s)
        for (order, shape), ranks in sorted(groups.items(), key=lambda item: item[1][0]):
            if order < self._exhausted_orders.get(shape, math.inf) and self._step_count < MAX_STEP_COUNT:
                yield from self._iterate_group(shape, ranks, now_s, clock_offset_s)

    def _iterate_group(
        self, shape: Shape, ranks: list[Rank], now_s: float, clock_offset_s: float
    ) -> Iterator[tuple[Session, list[TaskStatus]]]:
        """`ranks` have one priority."""
        tasks, sessions, placement = self._queue.tasks, self._granted_sessions, self._placement
        first_task = tasks[ranks[0][2]]
        choices = [c for each in sessions.values() if (c := self._select_victims(each, first_task, now_s))]
        heapq.heapify(choices)
        for rank in ranks:
            skipped_choices = []
            while choices and self._step_count < MAX_STEP_COUNT:
                self._step_count += 1
                session = sessions[(choice := heapq.heappop(choices)).node]
                if not placement.may_start(session, rank[2], now_s, clock_offset_s):
                    skipped_choices.append(choice)
                    continue
                placement.add_claim(session, Claim(rank, shape))
                exit_by_s = now_s + placement.notice_s + EXIT_TIMEOUT_S
                session.preempted_until_s.update(dict.fromkeys(choice.victim_ids, exit_by_s))
                yield session, [tasks[task_id] for task_id in choice.victim_ids]
                if next_choice := self._select_victims(session, first_task, now_s):
                    heapq.heappush(choices, next_choice)
                break
            for choice in skipped_choices:
                heapq.heappush(choices, choice)
            if not choices or self._step_count >= MAX_STEP_COUNT:
                self._exhausted_orders[shape] = rank[0]
                return

    def _select_victims(self, session: Session, task: TaskStatus, now_s: float) -> _Choice | None:
        """Return None if `session` cannot make room for `task`."""
        grant, spec, shape = session.grant, task.entry.spec, task.entry.shape
        if grant is None or grant.reclaim_time_s is not None or not session.is_responsive:
            return None
        free = subtract_shape(session.predict_free_resources(now_s), shape)
        victims: list[_Victim] = []
        if min(free) < 0:
            candidates = sorted(
                _Victim(self._compute_loss(each, now_s), task_id, each.task.entry.shape[:3])
                for task_id, each in session.attempts.items()
                if each.task.entry.spec.priority < spec.priority
                and task_id not in session.preempted_until_s
                and task_id not in session.unsaved_task_ids
                and POOL_VARIABLE not in each.task.entry.spec.environment
            )
            if not (victims := _cover_shortfall(free, candidates)):
                return None
            if len(victims) > 1:
                candidates.sort(key=lambda victim: victim.loss_slot_s / victim.size[0])
                victims = min(victims, _cover_shortfall(free, candidates), key=_sum_losses)
        is_cold = spec.worker_request is not None and not self._has_idle_worker(session, task)
        victim_ids = [victim.task_id for victim in victims]
        return _Choice(bool(victims), is_cold, _sum_losses(victims), session.record.node, victim_ids)

    def _compute_loss(self, attempt: RunningAttempt, now_s: float) -> float:
        task, unsaved_s = attempt.task, now_s - attempt.started_at_s - attempt.saved_s
        if task.is_cancel_requested:
            return 0.0
        return task.entry.spec.slots * (unsaved_s + self._queue.compute_penalty_s(task))

    def _has_idle_worker(self, session: Session, task: TaskStatus) -> bool:
        command = task.entry.spec.command
        claimants = (self._queue.get_entry(task_id) for task_id in session.claims)
        busy_count = session.count_attempts(command) + sum(each.spec.command == command for each in claimants)
        return session.worker_counts.get(command, 0) > busy_count


def _sum_losses(victims: list[_Victim]) -> float:
    return sum(victim.loss_slot_s for victim in victims)


def _cover_shortfall(free: Resources, candidates: list[_Victim]) -> list[_Victim]:
    """Return early `candidates` that leave no amount of `free` negative, each of them needed, or else []."""
    amounts, victims = list(free), []
    for victim in candidates:
        if any(amount < 0 < size for amount, size in zip(amounts, victim.size, strict=True)):
            victims.append(victim)
            amounts = [amount + size for amount, size in zip(amounts, victim.size, strict=True)]
    if min(amounts) < 0:
        return []
    for victim in sorted(victims, reverse=True):
        remainders = [amount - size for amount, size in zip(amounts, victim.size, strict=True)]
        if min(remainders) >= 0:
            victims.remove(victim)
            amounts = remainders
    return victims
