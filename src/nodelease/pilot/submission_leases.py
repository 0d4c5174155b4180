"""Cancels the tasks of a client that has stopped renewing its lease. It does no I/O."""

import math
from dataclasses import dataclass

from nodelease.pilot.dispatch.dispatcher import MAX_TICK_GAP_S, Dispatcher
from nodelease.pilot.queue import selections, states
from nodelease.protocol.tasks import TaskSelection, get_lease_duration_s

MAX_PRUNED_RANGE_COUNT = 250  # Of one lease in one tick.


@dataclass(slots=True)
class _Timer:
    silence_s: float = 0.0  # Without pauses of this process, and outages of its authentication.
    renewed_at_s: float = -math.inf


class SubmissionLeases:
    """Times the leases of `TaskQueue.leased_ranges`. Each incarnation starts their timers again."""

    def __init__(self, dispatcher: Dispatcher, now_s: float) -> None:
        self._dispatcher = dispatcher
        self._ranges = dispatcher.queue.leased_ranges
        self._timers: dict[str, _Timer] = {}
        self._now_s = now_s

    def renew_lease(self, lease_id: str, now_s: float) -> None:
        """A lease exists only while it has unfinished tasks."""
        if lease_id in self._ranges:
            self._timers[lease_id] = _Timer(renewed_at_s=now_s)

    def get_renewal_ages(self, now_s: float) -> dict[str, float | None]:
        """Return the seconds since each lease's renewal, or None if this incarnation has seen none."""
        ages_s = {id: now_s - self._timers.get(id, _Timer()).renewed_at_s for id in self._ranges}
        return {id: age_s if age_s < math.inf else None for id, age_s in ages_s.items()}

    def handle_tick(self, now_s: float, *, counts_silence: bool) -> None:
        elapsed_s, self._now_s = min(now_s - self._now_s, MAX_TICK_GAP_S), now_s
        for lease_id in list(self._ranges):
            timer = self._timers.setdefault(lease_id, _Timer())
            if counts_silence:
                timer.silence_s += elapsed_s
            if timer.silence_s > get_lease_duration_s(lease_id):
                timer.silence_s = 0.0
                self._cancel_tasks(lease_id)
            self._prune_ranges(lease_id)

    def _cancel_tasks(self, lease_id: str) -> None:
        id_ranges = sorted(self._ranges[lease_id])
        for start in range(0, len(id_ranges), selections.MAX_RANGE_COUNT):
            selection = TaskSelection(id_ranges=id_ranges[start : start + selections.MAX_RANGE_COUNT])
            for record in selections.plan_cancellation(self._dispatcher.queue, selection):
                self._dispatcher.cancel_tasks(record)

    def _prune_ranges(self, lease_id: str) -> None:
        id_ranges, column = self._ranges[lease_id], self._dispatcher.queue.states
        for _ in range(min(len(id_ranges), MAX_PRUNED_RANGE_COUNT)):
            first, last = id_ranges.popleft()
            if (task_id := column.find_id(range(first, last + 1), states.IS_UNFINISHED)) is not None:
                id_ranges.append((task_id, last))
        if not id_ranges:
            del self._ranges[lease_id], self._timers[lease_id]
