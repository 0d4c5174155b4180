"""Groups node kinds into pools that the present demands cannot tell apart, so that the plan works on counts.

A cluster in which no demand names a label or a size is one pool, whatever its nodes' labels.
"""

import functools
import math
from collections.abc import Iterable, Mapping

from msgspec import Struct

from nodelease.scheduler.planning.constraints import Constraints, Health, NodeKind, Window, find_opening
from nodelease.scheduler.planning.demands import Demand

MAX_CACHED_KIND_COUNT = 100_000  # Each holder job has a kind of its own.
_HEALTH_ORDER: dict[Health, int] = {"usable": 0, "lost": 1, "unusable": 2}


class Pool(Struct, frozen=True, cache_hash=True):
    health: Health
    matches: bytes  # 0 or 1 for each of `Partition.constraints`.
    leave_time_s: float
    label_values: tuple[str | None, ...]  # For each of `Partition.label_keys`.
    windows: tuple[Window, ...] = ()

    @property
    def maintenance_time_s(self) -> float:
        return self.windows[0].start_time_s if self.windows else math.inf

    def is_open(self, start_time_s: float, duration_s: float) -> bool:
        """Return whether no maintenance window overlaps the interval."""
        return find_opening(self.windows, start_time_s, duration_s) == start_time_s

    @property
    def contention(self) -> tuple[int, int, bytes, float]:
        """Orders first the usable pools that the fewest demands can use."""
        end_time_s = (
            min(self.leave_time_s, self.windows[0].start_time_s) if self.windows else self.leave_time_s
        )
        return _HEALTH_ORDER[self.health], self.matches.count(1), self.matches, end_time_s


PoolCounts = dict[Pool, int]


class Partition(dict[NodeKind, Pool]):
    """Maps each node kind to its pool."""

    __hash__ = object.__hash__  # type: ignore[assignment]
    __eq__ = object.__eq__

    def __init__(self, constraints: tuple[Constraints, ...], label_keys: tuple[str, ...]) -> None:
        self.constraints = {
            item: index for index, item in enumerate(constraints)
        }  # The most important first.
        self.label_keys = label_keys

    def __missing__(self, kind: NodeKind) -> Pool:
        if len(self) > MAX_CACHED_KIND_COUNT:
            self.clear()
        matches = bytes(constraints.matches_kind(kind) for constraints in self.constraints)
        label_values = tuple(map(dict(kind.labels).get, self.label_keys))
        pool = self[kind] = Pool(kind.health, matches, kind.leave_time_s, label_values, kind.windows)
        return pool

    def filter_pools(self, demand: Demand, pools: Iterable[Pool], start_time_s: float) -> list[Pool]:
        """Return those of `pools`, of any health, that suit a handoff of `demand` from `start_time_s`."""
        index = self.constraints[demand.constraints]
        min_leave_time_s = max(demand.min_leave_time_s, start_time_s + demand.min_lifetime_s)
        return [
            pool
            for pool in pools
            if pool.matches[index]
            and pool.leave_time_s >= min_leave_time_s
            and not (pool.windows and pool.maintenance_time_s <= demand.unfit_window_time_s)
        ]

    def split_by_label(self, demand: Demand, counts: Mapping[Pool, int]) -> list[PoolCounts]:
        """Return the alternatives among which `demand` chooses: one for each value of its `same_label`."""
        if demand.same_label is None:
            return [dict(counts)]
        index = self.label_keys.index(demand.same_label)
        alternatives: dict[str, PoolCounts] = {}
        for pool, count in counts.items():
            if (value := pool.label_values[index]) is not None:
                alternatives.setdefault(value, {})[pool] = count
        return list(alternatives.values())


_get_cached_partition = functools.lru_cache(maxsize=32)(Partition)


def get_partition(constraints: Iterable[Constraints], label_keys: Iterable[str | None]) -> Partition:
    """Equal arguments give the same object, under which each `NodeSet` caches its counts."""
    return _get_cached_partition(
        tuple(dict.fromkeys(constraints)), tuple(sorted(set(filter(None, label_keys))))
    )
