"""Finds the store members whose disks are clearly slower than another's, and the member that should lead."""

import math
from collections.abc import Mapping
from typing import NamedTuple

MIN_SLOW_SYNC_S = 0.05  # A request waits for about 12 syncs in a row.
SYNC_LATENCY_FACTOR = 4
CONFIRMATION_SAMPLE_COUNT = 4  # In a row, each with a completed sync.
HOLD_DOWN_S = 30.0  # Between two moves.


class SyncTotals(NamedTuple):
    """Of a member's write-ahead log, since the start of its process."""

    duration_s: float
    sync_count: float


class DiskComparison:
    def __init__(self) -> None:
        self.latencies_s: dict[str, float] = {}  # The mean of each member's latest syncs.
        self._totals: Mapping[str, SyncTotals] = {}
        self._slow_counts: dict[str, int] = {}
        self._fast_names: list[str] = []  # With a sync in the latest sample: a hung disk keeps its latency.
        self._moved_at_s = -math.inf

    def record_totals(self, totals: Mapping[str, SyncTotals]) -> None:
        """`totals` omits the members that do not respond."""
        previous, self._totals = self._totals, totals
        names = [n for n in totals if n in previous and totals[n].sync_count >= previous[n].sync_count]
        new_latencies_s = {
            name: (totals[name].duration_s - previous[name].duration_s) / sync_count
            for name in names
            if (sync_count := totals[name].sync_count - previous[name].sync_count)
        }
        self.latencies_s = {n: s for n, s in self.latencies_s.items() if n in names} | new_latencies_s
        limit_s = max(MIN_SLOW_SYNC_S, SYNC_LATENCY_FACTOR * min(self.latencies_s.values(), default=0.0))
        self._slow_counts = {
            name: self._slow_counts.get(name, 0) + (name in new_latencies_s)
            for name, latency_s in self.latencies_s.items()
            if latency_s > limit_s
        }
        self._fast_names = [name for name in new_latencies_s if name not in self._slow_counts]

    def list_slow_members(self) -> list[str]:
        return [name for name, count in self._slow_counts.items() if count >= CONFIRMATION_SAMPLE_COUNT]

    def select_successor(self, leader_name: str, now_s: float) -> str | None:
        """Return the member to which Raft's leadership should move from `leader_name`, if any."""
        if leader_name not in self.list_slow_members() or now_s < self._moved_at_s + HOLD_DOWN_S:
            return None
        return min(self._fast_names, key=self.latencies_s.__getitem__, default=None)

    def record_move(self, now_s: float) -> None:
        self._moved_at_s = now_s
