"""When, and in which pools, a queue entry fits: in the supply, and beside the headroom."""

import math
from bisect import bisect_left
from collections import Counter
from collections.abc import Mapping, Sequence
from dataclasses import dataclass

from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.planning.bookings import Booking, distribute_nodes
from nodelease.scheduler.planning.demands import ANY_NODE, Demand
from nodelease.scheduler.planning.pools import Pool, PoolCounts
from nodelease.scheduler.planning.results import QueueHead
from nodelease.scheduler.planning.selection import get_max_node_count
from nodelease.scheduler.planning.shifts import MAX_SHIFT_STEP_COUNT, ShiftableTimeline

MIN_PILOT_PERIOD_S = 10.0  # From the start of a pilot until a maintenance window of one of its nodes.


def get_required_headroom(ledger: Ledger, demand: Demand) -> int:
    """An administrator's entry that is too large to leave the headroom exceeds it on purpose."""
    headroom = ledger.get_headroom() if ledger.config.headroom_limits_jobs and demand.firm_node_count else 0
    is_exempt = not demand.is_restricted and demand.firm_node_count > len(ledger.nodes) - headroom
    return 0 if is_exempt else headroom


@dataclass(slots=True)
class QueueTimelines:
    """An entry gets its nodes from `supply`. Its firm ones must fit in `urgent` too, beside the headroom."""

    ledger: Ledger
    supply: ShiftableTimeline
    urgent: ShiftableTimeline
    replacements: Sequence[Booking] = ()  # See `ReservationBookings.list_replacements`.

    def _count_firm_need(self, demand: Demand) -> int:
        return demand.firm_node_count + get_required_headroom(self.ledger, demand)

    def get_end_time(self, demand: Demand, kill_time_s: float) -> float:
        return max(kill_time_s + self.ledger.timeouts.start_margin_s, self.ledger.now_s) + demand.duration_s

    def find_quotas(
        self,
        demand: Demand,
        start_time_s: float,
        kill_time_s: float,
        present_counts: Mapping[Pool, int] = {},
        *,
        with_lost: bool = False,
        pools: list[Pool] | None = None,
    ) -> PoolCounts | None:
        """Return how many nodes of each pool a handoff from `start_time_s` may take, if they suffice."""
        pools = pools or self.supply.list_pools(demand, start_time_s, with_lost=with_lost)
        interval = max(start_time_s, self.ledger.now_s), self.get_end_time(demand, kill_time_s)
        if self.ledger.maintenance:
            duration_s = interval[1] - interval[0]
            if not demand.min_lifetime_s:  # A pilot needs only some time on each node.
                duration_s -= max(0.0, demand.duration_s - MIN_PILOT_PERIOD_S)
            pools = [pool for pool in pools if pool.is_open(interval[0], duration_s)]
        limit = get_max_node_count(demand.node_count)
        quotas = self.supply.count_by_pool(pools, *interval, limit)
        if self.replacements and demand.min_lifetime_s:  # A pilot yields its nodes.
            quotas = self._limit_to_unreserved_nodes(demand, quotas, *interval)
        if sum(quotas.values()) < demand.node_count:
            return None
        firm_counts: PoolCounts = {}
        if demand.firm_node_count:
            need = self._count_firm_need(demand)
            all_pools = self.urgent.list_all_pools(with_lost=with_lost)
            firm_counts = self.urgent.count_by_pool(all_pools, *interval, max(limit, need))
            if self.urgent.count_total_nodes(firm_counts, *interval, need, with_lost=with_lost) < need:
                return None
            other_count = demand.node_count - demand.firm_node_count
            quotas = {
                pool: min(count, firm_counts.get(pool, 0) + other_count) for pool, count in quotas.items()
            }
        quotas = self.supply.choose_quotas(demand, interval[0], quotas, demand.node_count, present_counts)
        firm_count = sum(min(count, firm_counts.get(pool, 0)) for pool, count in quotas.items())
        return (
            quotas
            if sum(quotas.values()) >= demand.node_count and firm_count >= demand.firm_node_count
            else None
        )

    def _limit_to_unreserved_nodes(
        self, job: Demand, quotas: PoolCounts, start_time_s: float, end_time_s: float
    ) -> PoolCounts:
        timeline, quotas = self.urgent if job.firm_node_count else self.supply, dict(quotas)
        for booking in self.replacements:
            interval = max(start_time_s, booking.start_time_s), min(end_time_s, booking.end_time_s)
            for pool in booking.counts.keys() & quotas.keys() if interval[0] < interval[1] else ():
                spare_count = timeline.count_free_nodes(pool, *interval) - booking.counts[pool]
                quotas[pool] = min(quotas[pool], spare_count)
        return {pool: count for pool, count in quotas.items() if count > 0}

    def _has_enough_firm_nodes(self, demand: Demand, start_time_s: float, kill_time_s: float) -> bool:
        """Return False only if no shift can make room for `demand`, because none adds a free node."""
        interval = max(start_time_s, self.ledger.now_s), self.get_end_time(demand, kill_time_s)
        need = self._count_firm_need(demand)
        counts = self.urgent.iterate_total_counts(list(self.urgent.totals), *interval)
        return not need or all(count >= need for count in counts)

    @property
    def has_shift_budget(self) -> bool:
        return self.supply.shift_step_count + self.urgent.shift_step_count < MAX_SHIFT_STEP_COUNT

    def _make_room(self, pools: list[Pool]) -> bool:
        return self.supply.make_room(pools) | self.urgent.make_room(pools)

    def _get_shift_marks(self) -> tuple[int, int]:
        return self.supply.shift_count, self.urgent.shift_count

    def _undo_shifts(self, marks: tuple[int, int]) -> None:
        self.supply.undo_shifts(marks[0])
        self.urgent.undo_shifts(marks[1])

    def keep_present_nodes(
        self, demand: Demand, start_time_s: float, kill_time_s: float, present_counts: Mapping[Pool, int]
    ) -> None:
        interval = max(start_time_s, self.ledger.now_s), self.get_end_time(demand, kill_time_s)
        for timeline in (self.supply, self.urgent) if demand.firm_node_count else (self.supply,):
            timeline.keep_present_nodes(demand, present_counts, *interval)

    def find_quotas_by_shifts(
        self, demand: Demand, start_time_s: float, kill_time_s: float, present_counts: Mapping[Pool, int] = {}
    ) -> PoolCounts | None:
        """If the quotas do not suffice, make room for `demand` in each of its alternatives."""
        self.keep_present_nodes(demand, start_time_s, kill_time_s, present_counts)
        if quotas := self.find_quotas(demand, start_time_s, kill_time_s, present_counts):
            return quotas
        if not self._has_enough_firm_nodes(demand, start_time_s, kill_time_s):
            return None
        pools = self.supply.list_pools(demand, start_time_s)
        is_restricted = demand.same_label is not None or demand.constraints != ANY_NODE
        for alternative in (
            self.supply.list_alternatives(demand, pools, demand.node_count) if is_restricted else ()
        ):
            marks = self._get_shift_marks()
            if self._make_room(alternative):
                if quotas := self.find_quotas(
                    demand, start_time_s, kill_time_s, present_counts, pools=alternative
                ):
                    return quotas
                self._undo_shifts(marks)
        return self._find_quotas_beside_reservations(demand, start_time_s, kill_time_s, present_counts, pools)

    def _find_quotas_beside_reservations(
        self,
        demand: Demand,
        start_time_s: float,
        kill_time_s: float,
        present_counts: Mapping[Pool, int],
        pools: list[Pool],
    ) -> PoolCounts | None:
        """Move the reservations and the pilots' minimums off the nodes that `supply` has for `demand`."""
        interval = max(start_time_s, self.ledger.now_s), self.get_end_time(demand, kill_time_s)
        if not demand.firm_node_count or len(self.urgent.totals) == 1:
            return None
        supply_counts = self.supply.count_by_pool(pools, *interval, demand.node_count)
        if sum(supply_counts.values()) < demand.node_count:
            return None
        with_lost = any(pool.health == "lost" for pool in pools)
        for counts in self.supply.partition.split_by_label(demand, supply_counts):
            marks, firm_counts = self._get_shift_marks(), self.urgent.count_by_pool(counts, *interval)
            needed_counts = distribute_nodes(counts, demand.firm_node_count, firm_counts)
            if self.urgent.keep_free_nodes(needed_counts, *interval) and (
                quotas := self.find_quotas(
                    demand, start_time_s, kill_time_s, present_counts, with_lost=with_lost, pools=pools
                )
            ):
                return quotas
            self._undo_shifts(marks)
        return None

    def find_head(self, demand: Demand) -> QueueHead | None:
        """Return the earliest start. Lost nodes count, so that a restart of an agent does not move it."""
        pools = self.supply.list_pools(demand, self.ledger.now_s, with_lost=True)
        best: tuple[QueueHead, list[Pool]] | None = None
        for alternative in self.supply.list_alternatives(demand, pools, demand.node_count):
            marks = self._get_shift_marks()
            self._make_room(alternative)
            if head := self._find_start(demand, alternative, best[0].due_time_s if best else math.inf):
                best = head, alternative
            self._undo_shifts(marks)
        if best is None:
            return None
        self._make_room(best[1])
        head = best[0]
        if demand.firm_node_count:
            end_time_s = self.get_end_time(demand, head.due_time_s)
            self.urgent.keep_free_nodes(head.counts, head.due_time_s, end_time_s)
        return head

    def _find_start(self, demand: Demand, pools: list[Pool], limit_time_s: float) -> QueueHead | None:
        """Return the earliest start on `pools` that is before `limit_time_s`."""
        now_s, firm_need = self.ledger.now_s, self._count_firm_need(demand)
        if (
            limit_time_s <= now_s
            or self.supply.count_capacity(pools, limit_time_s - 1e-6) < demand.node_count
        ):
            return None
        all_pools = self.urgent.list_all_pools(with_lost=True)

        def has_capacity(time_s: float) -> bool:
            return (
                self.supply.count_capacity(pools, time_s) >= demand.node_count
                and self.urgent.count_capacity(all_pools, time_s) >= firm_need
            )

        gain_times_s = self.supply.list_gain_times(pools, now_s, limit_time_s)
        times_s = [now_s, *sorted(gain_times_s | self.urgent.list_gain_times(all_pools, now_s, limit_time_s))]
        for time_s in times_s[bisect_left(times_s, True, key=has_capacity) :]:
            if not self._has_enough_firm_nodes(demand, time_s, time_s):
                continue
            if quotas := self.find_quotas(
                demand, time_s, time_s, with_lost=True, pools=pools
            ) or self._find_quotas_beside_reservations(demand, time_s, time_s, {}, pools):
                return QueueHead(demand, time_s, self._choose_head_counts(demand, time_s, quotas))
        return None

    def _choose_head_counts(self, demand: Demand, time_s: float, quotas: PoolCounts) -> PoolCounts:
        """Once its victims are named, the nodes that need none come first, as they will at its start.

        Earlier, that would draw the head to each node that is emptied for a pilot.
        """
        handoff, counts = self.ledger.handoffs.get(demand.id), Counter[Pool]()
        nodes = handoff.nodes.values() if handoff else ()
        present_counts = self.ledger.availability.count_by_pool(nodes, self.supply.partition)
        if time_s <= self.ledger.now_s + demand.grace_s:
            vacant_counts = {p: min(n, self.supply.count_vacant_nodes(p, time_s)) for p, n in quotas.items()}
            counts.update(distribute_nodes(vacant_counts, demand.node_count, present_counts))
        missing_count = demand.node_count - counts.total()
        counts.update(distribute_nodes(Counter(quotas) - counts, missing_count, present_counts - counts))
        return dict(counts)

    def add_bookings(
        self, demand: Demand, start_time_s: float, kill_time_s: float, counts: PoolCounts
    ) -> list[tuple[ShiftableTimeline, Booking]]:
        interval = max(start_time_s, self.ledger.now_s), self.get_end_time(demand, kill_time_s)
        bookings = [(self.supply, Booking(demand, *interval, counts))]
        if demand.firm_node_count:
            pools = sorted(counts, key=lambda pool: (pool.contention[0], pool.matches))
            free_counts = self.urgent.count_by_pool(pools, *interval, demand.firm_node_count)
            firm_counts = distribute_nodes({p: counts[p] for p in pools}, demand.firm_node_count, free_counts)
            bookings.append((self.urgent, Booking(demand, *interval, firm_counts)))
        return [(timeline, timeline.add_booking(booking)) for timeline, booking in bookings]
