"""Counts of nodes by pool over intervals of time."""

import itertools
import math
from bisect import bisect_left, bisect_right
from collections.abc import Mapping
from dataclasses import dataclass

from nodelease.scheduler.planning.demands import Demand
from nodelease.scheduler.planning.pools import Pool, PoolCounts


@dataclass(slots=True, eq=False)
class Booking:
    demand: Demand
    start_time_s: float
    end_time_s: float
    counts: PoolCounts
    # The part of `counts` that a shift leaves in its pools. With None, that is all of it.
    fixed_counts: Mapping[Pool, int] | None = None

    @property
    def node_count(self) -> int:
        return sum(self.counts.values())


class StepFunction:
    """`values[i]` holds from `times_s[i]` until `times_s[i + 1]`."""

    def __init__(self, increments: Mapping[float, int] = {}) -> None:
        self.times_s = [-math.inf, *sorted(increments)]
        self.values = list(itertools.accumulate(map(increments.__getitem__, self.times_s[1:]), initial=0))

    def get_value(self, time_s: float) -> int:
        return self.values[bisect_right(self.times_s, time_s) - 1]

    def get_index_range(self, start_time_s: float, end_time_s: float) -> tuple[int, int]:
        first = bisect_right(self.times_s, start_time_s) - 1
        return first, max(bisect_left(self.times_s, end_time_s), first + 1)

    def add_value(self, start_time_s: float, end_time_s: float, value: int) -> None:
        first, last = self._insert_time(start_time_s), self._insert_time(end_time_s)
        self.values[first:last] = [previous + value for previous in self.values[first:last]]

    def _insert_time(self, time_s: float) -> int:
        index = bisect_left(self.times_s, time_s)
        if index == len(self.times_s) or self.times_s[index] != time_s:
            self.times_s.insert(index, time_s)
            self.values.insert(index, self.values[index - 1])
        return index


def distribute_nodes(
    quotas: PoolCounts, node_count: int, present_counts: Mapping[Pool, int] = {}
) -> PoolCounts:
    """Return at most `node_count` of `quotas`: first those of `present_counts`, then in their order."""
    counts: PoolCounts = {}
    for pool, limit in itertools.chain(present_counts.items(), quotas.items()):
        if (count := min(min(limit, quotas.get(pool, 0)) - counts.get(pool, 0), node_count)) > 0:
            counts[pool] = counts.get(pool, 0) + count
            node_count -= count
    return counts
