"""How many nodes of each pool a class of demands can get at each time, less what the plan has booked."""

import functools
import itertools
import math
from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping
from dataclasses import dataclass

from nodelease.scheduler.entities import Pilot
from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.planning.availability import Group
from nodelease.scheduler.planning.demands import Demand
from nodelease.scheduler.planning.pools import Partition, Pool, PoolCounts


@dataclass(slots=True, eq=False)
class Booking:
    demand: Demand
    start_time_s: float
    end_time_s: float
    counts: PoolCounts

    @property
    def node_count(self) -> int:
        return sum(self.counts.values())


class _StepFunction:
    """`values[i]` holds from `times_s[i]` until `times_s[i + 1]`."""

    def __init__(self, increments: Mapping[float, int]) -> None:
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


class Timeline:
    """With `is_urgent`, a pilot keeps its `min_nodes`. Otherwise it keeps its `nodes`, and gets back those
    that name it as their preferred pilot. `end_times_s` replaces the end times of these owners.
    """

    def __init__(
        self, ledger: Ledger, partition: Partition, *, is_urgent: bool, end_times_s: Mapping[str, float] = {}
    ) -> None:
        self.partition, self.is_urgent = partition, is_urgent
        self._ledger, self._end_times_s = ledger, end_times_s
        groups = ledger.availability.groups
        totals = ledger.availability.all_nodes.count_by_pool(partition)
        self.totals = {pool: totals[pool] for pool in sorted(totals, key=lambda pool: pool.contention)}
        self.unowned_counts: Counter[Pool] = Counter()
        for group, nodes in itertools.chain(groups["clean"].items(), groups["emptying"].items()):
            if self.get_available_time(group) == -math.inf:
                self.unowned_counts.update(nodes.count_by_pool(partition))
        self._available_counts = self.unowned_counts.copy()
        self.allowances: dict[Pilot, PoolCounts] = {}  # How many nodes each pilot can lose.
        for pilot in ledger.running_pilots.values():
            counts = ledger.availability.get_reclaimable_nodes(pilot.owner).count_by_pool(partition)
            floor = pilot.record.spec.min_nodes if is_urgent else pilot.record.spec.nodes
            if allowance := _subtract_floor(counts, floor) if floor else counts:
                self.allowances[pilot] = allowance
                for pool, count in allowance.items():
                    self._available_counts[pool] += count
        self._booked_counts: dict[Pool, _StepFunction] = {}
        self.bookings: dict[Booking, None] = {}

    def get_available_time(self, group: Group) -> float:
        """Return when the nodes of `group` are available without a reclaim."""
        if group.status == "reclaimable":
            return self._ledger.pilots[(group.owner or "").removeprefix("pilot:")].end_time_s
        time_s = min(group.end_time_s, self._end_times_s.get(group.owner or "", math.inf))
        if group.preferred_pilot is not None and not self.is_urgent:
            time_s = max(time_s, self._ledger.pilots[group.preferred_pilot].end_time_s)
        return time_s

    @functools.cached_property
    def _released_counts(self) -> dict[Pool, _StepFunction]:
        """The nodes that have become available by each time. Most urgent requests need none of them."""
        availability = self._ledger.availability
        releases: dict[Pool, Counter[float]] = defaultdict(Counter)
        for status in ("clean", "emptying", "firm"):
            for group, nodes in availability.groups[status].items():
                if (time_s := self.get_available_time(group)) > -math.inf:
                    for pool, count in nodes.count_by_pool(self.partition).items():
                        releases[pool][time_s] += count
        for pilot in self._ledger.running_pilots.values():
            allowance = self.allowances.get(pilot, {})
            for pool, count in (
                availability.get_reclaimable_nodes(pilot.owner).count_by_pool(self.partition).items()
            ):
                if count > allowance.get(pool, 0):
                    releases[pool][pilot.end_time_s] += count - allowance.get(pool, 0)
        return {pool: _StepFunction(increments) for pool, increments in releases.items()}

    def count_free_nodes(
        self, pool: Pool, start_time_s: float, end_time_s: float, limit: float = math.inf
    ) -> int:
        """Return how many nodes of `pool` are free during the whole interval, or `limit` if that is less."""
        available_count = self._available_counts[pool]
        booked = self._booked_counts.get(pool)
        steps: Iterable[tuple[float, int]] = [(start_time_s, 0)]
        max_booked_count = 0
        if booked is not None:
            first, last = booked.get_index_range(start_time_s, end_time_s)
            max_booked_count = max(booked.values[first:last])
            steps = zip(
                (start_time_s, *booked.times_s[first + 1 : last]), booked.values[first:last], strict=True
            )
        free_count = available_count - max_booked_count
        can_gain = free_count < limit and available_count < self.totals.get(pool, 0)
        if can_gain and (released := self._released_counts.get(pool)):
            free_count = available_count + min(released.get_value(t) - count for t, count in steps)
        return max(0, int(min(free_count, limit)))

    def list_pools(self, demand: Demand, start_time_s: float, *, with_lost: bool = False) -> list[Pool]:
        """Return the pools that `demand` can use, the least contended first."""
        return self.partition.filter_pools(demand, self.list_all_pools(with_lost=with_lost), start_time_s)

    def count_possible_nodes(self, demand: Demand, start_time_s: float) -> int:
        """Return how many nodes `demand` could get if every owner ended and every lost node rejoined."""
        totals = {pool: self.totals[pool] for pool in self.list_pools(demand, start_time_s, with_lost=True)}
        return max(
            (sum(counts.values()) for counts in self.partition.split_by_label(demand, totals)), default=0
        )

    def list_all_pools(self, *, with_lost: bool = False) -> list[Pool]:
        healths = ("usable", "lost") if with_lost else ("usable",)
        return [pool for pool in self.totals if pool.health in healths]

    def count_by_pool(
        self, pools: Iterable[Pool], start_time_s: float, end_time_s: float, limit: float = math.inf
    ) -> PoolCounts:
        counts = ((pool, self.count_free_nodes(pool, start_time_s, end_time_s, limit)) for pool in pools)
        return {pool: count for pool, count in counts if count}

    def list_gain_times(self, pools: list[Pool], first_time_s: float, last_time_s: float) -> set[float]:
        """Return the times after `first_time_s` at which `pools` can gain free nodes."""
        releases = (self._released_counts[pool].times_s for pool in pools if pool in self._released_counts)
        times_s = itertools.chain((booking.end_time_s for booking in self.bookings), *releases)
        return {time_s for time_s in times_s if first_time_s < time_s <= last_time_s}

    def count_capacity(self, pools: list[Pool], time_s: float) -> int:
        """Return an upper bound of the free nodes that never falls with `time_s`."""
        releases = (self._released_counts[pool] for pool in pools if pool in self._released_counts)
        return sum(self._available_counts[pool] for pool in pools) + sum(
            r.get_value(time_s) for r in releases
        )

    def choose_quotas(
        self,
        demand: Demand,
        free_counts: PoolCounts,
        node_count: int,
        present_counts: Mapping[Pool, int] = {},
    ) -> PoolCounts:
        """Return the part of `free_counts` with the best value of `demand.same_label`.

        That is a value with `node_count` nodes if there is one, then the one with the most nodes of
        `present_counts`, then the one that needs the fewest victims.
        """
        if demand.same_label is None:
            return free_counts

        def rank_alternative(counts: PoolCounts) -> tuple[int, ...]:
            unowned_count = sum(min(count, self.unowned_counts[pool]) for pool, count in counts.items())
            present_count = sum(present_counts.get(pool, 0) for pool in counts)
            return min(sum(counts.values()), node_count), present_count, min(unowned_count, node_count)

        return max(self.partition.split_by_label(demand, free_counts), key=rank_alternative, default={})

    def add_booking(self, booking: Booking) -> Booking:
        self.bookings[booking] = None
        self._change_counts(booking, 1)
        return booking

    def remove_booking(self, booking: Booking) -> None:
        del self.bookings[booking]
        self._change_counts(booking, -1)

    def _change_counts(self, booking: Booking, sign: int) -> None:
        for pool, count in booking.counts.items():
            if pool not in self._booked_counts:
                self._booked_counts[pool] = _StepFunction({})
            self._booked_counts[pool].add_value(booking.start_time_s, booking.end_time_s, sign * count)


def _subtract_floor(counts: PoolCounts, floor: int) -> PoolCounts:
    """A pilot keeps `floor` usable nodes: those that the most important demands cannot use."""
    allowance = {}
    for pool in sorted(counts, key=lambda pool: (pool.contention[0], pool.matches)):
        kept_count = min(floor, counts[pool])
        floor -= kept_count
        if counts[pool] > kept_count:
            allowance[pool] = counts[pool] - kept_count
    return allowance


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
