"""Rules queue entries out without a search, so that those that cannot start do not hide the later ones."""

import math
from collections.abc import Hashable

from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.planning.constraints import Constraints
from nodelease.scheduler.planning.demands import Demand
from nodelease.scheduler.planning.pools import Pool
from nodelease.scheduler.planning.timeline import Timeline


class FailedStarts:
    """Valid within one plan, in which the free nodes only decrease."""

    def __init__(self, ledger: Ledger, supply: Timeline) -> None:
        self._ledger, self._supply = ledger, supply
        self._pools: dict[Constraints, frozenset[Pool]] = {}
        self._capacities: dict[tuple[frozenset[Pool], float], int] = {}
        self._min_durations_s: dict[Hashable, float] = {}  # Of the entries that could not start.

    def add_entry(self, demand: Demand) -> None:
        self._min_durations_s[self._create_key(demand)] = demand.duration_s

    def is_ruled_out(self, demand: Demand, start_time_s: float) -> bool:
        """Return whether too few nodes suit `demand` by `start_time_s`, or a like entry could not start."""
        if demand.id in self._ledger.handoffs:  # The nodes that it has are not those of a like entry.
            return False
        key = self._get_pools(demand.constraints), start_time_s
        if key not in self._capacities:
            self._capacities[key] = self._supply.count_capacity(list(key[0]), start_time_s)
        min_duration_s = self._min_durations_s.get(self._create_key(demand), math.inf)
        return demand.node_count > self._capacities[key] or demand.duration_s >= min_duration_s

    def _get_pools(self, constraints: Constraints) -> frozenset[Pool]:
        if constraints not in self._pools:
            index = self._supply.partition.constraints[constraints]
            pools = self._supply.list_all_pools(with_lost=True)
            self._pools[constraints] = frozenset(pool for pool in pools if pool.matches[index])
        return self._pools[constraints]

    def _create_key(self, demand: Demand) -> Hashable:
        return (
            self._get_pools(demand.constraints),
            demand.same_label,
            demand.node_count,
            demand.firm_node_count,
            demand.is_restricted,
            demand.min_lifetime_s > 0,
        )
