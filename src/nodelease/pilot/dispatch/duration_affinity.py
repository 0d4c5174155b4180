"""Gives each node tasks of similar estimates, so that some nodes hold only young work and go first.

The alternatives and their figures are in journal/waste.md.
"""

import math
import zlib
from bisect import bisect_left
from itertools import accumulate

from nodelease.pilot.queue.entries import Rank, Shape
from nodelease.pilot.queue.task_queue import TaskQueue

# A task can pass earlier ones whose ids are lower by at most this fraction of the running task count.
LOOKAHEAD_FRACTION = 0.25
REFRESH_INTERVAL_S = 1.0


class DurationAffinity:
    """A node's name hashes to a quantile of the running tasks' estimates, the same under every pilot."""

    def __init__(self, queue: TaskQueue) -> None:
        self._queue = queue
        self._exponents: list[int] = []  # Ascending, with the running slots up to each in `_slot_totals`.
        self._slot_totals: list[int] = []
        self._refreshed_at_s = -math.inf

    def select_candidate(
        self, node: str, candidates: list[tuple[Rank, Shape]], now_s: float
    ) -> tuple[Rank, Shape]:
        """Return the first candidate, or one of equal priority and resources whose estimate suits `node`."""
        first = candidates[0]
        first_rank, first_shape = first
        has_lost_work = first_rank[1] == 0
        if has_lost_work or first_shape.estimate_exponent is None:
            return first
        if now_s >= self._refreshed_at_s + REFRESH_INTERVAL_S:
            self._refresh_quantiles(now_s)
        if not self._exponents:
            return first
        quantile = zlib.crc32(node.encode()) / 2**32
        target = self._exponents[bisect_left(self._slot_totals, quantile * self._slot_totals[-1])]
        last_id = first_rank[2] + int(LOOKAHEAD_FRACTION * self._queue.counts["running"])
        last_rank = (first_rank[0], first_rank[1], last_id)
        return min(
            (abs(shape.estimate_exponent - target), (rank, shape))
            for rank, shape in candidates
            if rank <= last_rank
            and shape.estimate_exponent is not None
            and shape[:3] == first_shape[:3]  # Slots, memory and GPUs.
        )[1]

    def _refresh_quantiles(self, now_s: float) -> None:
        slot_counts = sorted(
            (shape.estimate_exponent, shape.slots * group.running_count)
            for shape, group in self._queue.groups.items()
            if shape.estimate_exponent is not None and group.running_count
        )
        self._exponents = [exponent for exponent, _ in slot_counts]
        self._slot_totals = list(accumulate(slot_count for _, slot_count in slot_counts))
        self._refreshed_at_s = now_s
