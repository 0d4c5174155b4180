"""Moves pilots' floors and bookings between pools, to make room for a demand that fewer pools suit."""

import dataclasses
import functools
import math
import sys
from collections import Counter
from collections.abc import Callable, Mapping
from typing import NamedTuple

from nodelease.scheduler.entities import Pilot
from nodelease.scheduler.planning.bookings import Booking, StepFunction, distribute_nodes
from nodelease.scheduler.planning.demands import ANY_NODE, Demand
from nodelease.scheduler.planning.pools import Pool, PoolCounts
from nodelease.scheduler.planning.timeline import Timeline


class _Need(NamedTuple):
    counts: Mapping[Pool, int]
    start_time_s: float
    end_time_s: float


class ShiftableTimeline(Timeline):
    shift_step_count = 0  # The pairs of a booking and a pool that `make_room` may have examined.

    @functools.cached_property
    def _shifts(self) -> list[Callable[[], None]]:
        """What has been moved, as calls that reverse it."""
        return []

    def make_room(self, pools: list[Pool], limit: int = sys.maxsize, kept: _Need | None = None) -> bool:
        """Free nodes of `pools` at the cost of unbooked nodes of others, and return whether any has moved.

        A pilot can keep its floor on any of its nodes, and a booking can use any node that suits it, except
        for its `fixed_counts`. Each moves at most `limit` nodes, and leaves those of `kept` free.
        """

        def count_spare_nodes(pool: Pool, start_time_s: float, end_time_s: float, count: int) -> int:
            count = self.count_free_nodes(pool, start_time_s, end_time_s, count)
            if count and kept and (kept_count := kept.counts.get(pool, 0)):
                overlap = max(start_time_s, kept.start_time_s), min(end_time_s, kept.end_time_s)
                if overlap[0] < overlap[1]:
                    return max(0, self.count_free_nodes(pool, *overlap, count + kept_count) - kept_count)
            return count

        shift_count = self.shift_count
        self.shift_step_count += (1 + len(self.bookings)) * len(self.totals)
        for pool in (pool for pool in pools if pool.health == "usable"):
            for pilot, held_count in self._divided_pilots.get(pool, ()):
                allowance = self.allowances[pilot]
                for other in [
                    other for other in allowance if other not in pools and other.health == "usable"
                ]:
                    count = min(held_count - allowance.get(pool, 0), allowance[other], limit)
                    if count := count and count_spare_nodes(
                        other, self._ledger.now_s, pilot.end_time_s, count
                    ):
                        self._move_allowance(pilot, other, pool, count)
                        self._shifts.append(
                            functools.partial(self._move_allowance, pilot, pool, other, count)
                        )
        for booking in list(self.bookings) if len(self.totals) > len(pools) else ():
            fixed_counts, interval = booking.fixed_counts, (booking.start_time_s, booking.end_time_s)
            if fixed_counts is None or (
                kept and (interval[0] >= kept.end_time_s or interval[1] <= kept.start_time_s)
            ):
                continue
            movable_counts = +Counter({p: booking.counts.get(p, 0) - fixed_counts.get(p, 0) for p in pools})
            if count := min(movable_counts.total(), limit):
                others = (pool for pool in self._list_substitute_pools(booking) if pool not in pools)
                if added_counts := distribute_nodes(
                    {p: count_spare_nodes(p, *interval, count) for p in others}, count
                ):
                    counts = Counter(booking.counts) + Counter(added_counts)
                    counts -= Counter(distribute_nodes(movable_counts, sum(added_counts.values())))
                    self._shifts.append(functools.partial(self._move_booking, booking, booking.counts))
                    self._move_booking(booking, dict(counts))
        return self.shift_count > shift_count

    def split_reservations(self, time_s: float) -> None:
        """Let `make_room` give them other nodes from `time_s` on, as a plan that is made then could."""
        for booking in list(self.bookings) if self._ledger.reservations else ():
            if booking.demand.kind == "reservation" and booking.start_time_s < time_s < booking.end_time_s:
                remainder = dataclasses.replace(booking, start_time_s=time_s)
                self._shifts.append(functools.partial(self._join_booking, booking))
                booking.end_time_s, booking.remainder, self.bookings[remainder] = time_s, remainder, None

    def _join_booking(self, booking: Booking) -> None:
        if (remainder := booking.remainder) and remainder in self.bookings:
            del self.bookings[remainder]
            booking.end_time_s, booking.remainder = remainder.end_time_s, remainder.remainder

    def _list_substitute_pools(self, booking: Booking) -> list[Pool]:
        """Return the pools that suit the booking's demand, and have the value of its `same_label`."""
        pools = self.list_pools(booking.demand, booking.start_time_s)
        alternatives = self.list_alternatives(booking.demand, pools, 1)
        if booking.demand.same_label is None:
            return pools
        return next((pools for pools in alternatives if not booking.counts.keys().isdisjoint(pools)), [])

    def list_pinned_pilots(self) -> set[Pilot]:
        """Return the pilots that must keep their idle nodes, or their floors could break a reservation."""
        pinned_pilots: set[Pilot] = set()
        for booking in self.bookings if self._divided_pilots else ():
            if booking.demand.kind != "reservation" or booking.demand.constraints == ANY_NODE:
                continue
            pools = self.list_pools(booking.demand, booking.start_time_s)
            held_counts: Counter[Pilot] = Counter()
            for pool in pools:
                held_counts.update(dict(self._divided_pilots.get(pool, ())))
            losses: Counter[Pilot] = Counter()  # Of the allowance in `pools`, if it released all other nodes.
            for pilot, count in held_counts.items():
                allowed_count = sum(self.allowances[pilot].get(pool, 0) for pool in pools)
                losses[pilot] = allowed_count - max(0, count - pilot.record.spec.min_nodes)
            interval = booking.start_time_s, booking.end_time_s
            if losses.total() > sum(self.count_by_pool(pools, *interval, losses.total()).values()):
                pinned_pilots.update(+losses)
        return pinned_pilots

    def keep_present_nodes(
        self, demand: Demand, present_counts: Mapping[Pool, int], start_time_s: float, end_time_s: float
    ) -> None:
        """Make room where `demand` already has nodes, so that it need not exchange them for others."""
        if demand.same_label and present_counts:
            for pools in self.list_alternatives(demand, self.list_pools(demand, self._ledger.now_s), 1):
                if any(pool in present_counts for pool in pools):
                    self.make_room(pools)
        self.keep_free_nodes(present_counts, start_time_s, end_time_s)

    def keep_idle_nodes(
        self,
        demand: Demand,
        pools: list[Pool],
        present_counts: Mapping[Pool, int],
        start_time_s: float,
        end_time_s: float,
    ) -> None:
        """Move other bookings off the nodes that `demand` could have without a victim."""
        if len(pools) > 1 and self.bookings and demand.same_label is None:
            self.split_reservations(start_time_s)
            counts = {p: self.unowned_counts[p] + self.count_released_nodes(p, start_time_s) for p in pools}
            free_counts = self.count_by_pool(pools, start_time_s, end_time_s, demand.node_count)
            needed_counts = Counter(distribute_nodes(counts, demand.node_count, free_counts))
            self.keep_free_nodes(needed_counts | Counter(present_counts), start_time_s, end_time_s)

    def keep_free_nodes(self, counts: Mapping[Pool, int], start_time_s: float, end_time_s: float) -> bool:
        """Make room until `counts` are free during the interval, and return whether anything has moved."""
        has_moved = False
        for pool, count in counts.items():
            if missing_count := count - self.count_free_nodes(pool, start_time_s, end_time_s, count):
                has_moved |= self.make_room([pool], missing_count, _Need(counts, start_time_s, end_time_s))
        return has_moved

    def align_free_nodes(self, pools: list[Pool], count: int, start_time_s: float, end_time_s: float) -> None:
        """If `count` nodes are free at all times, but in changing `pools`, try to free the same ones."""
        interval = start_time_s, end_time_s
        free_counts = Counter(self.count_by_pool(pools, *interval, count))
        if len(pools) < 2 or free_counts.total() >= count:
            return
        if any(total < count for total in self.iterate_total_counts(pools, *interval)):
            return
        for pool in pools:
            shift_count, previous_count = self.shift_count, free_counts.total()
            if previous_count < count and self.keep_free_nodes(
                free_counts + Counter({pool: count - previous_count}), *interval
            ):
                counts = Counter(self.count_by_pool(pools, *interval, count))
                if counts.total() > previous_count:
                    free_counts = counts
                else:
                    self.undo_shifts(shift_count)

    @property
    def shift_count(self) -> int:
        return len(self._shifts)

    def undo_shifts(self, shift_count: int) -> None:
        """Reverse the moves that were made since `shift_count` was read."""
        while len(self._shifts) > shift_count:
            self._shifts.pop()()

    def _move_booking(self, booking: Booking, counts: PoolCounts) -> None:
        if booking in self.bookings:  # Otherwise it has been replaced since the move that is reversed.
            self._change_counts(booking, -1)
            booking.counts = counts
            self._change_counts(booking, 1)

    def _move_allowance(self, pilot: Pilot, source: Pool, target: Pool, count: int) -> None:
        released_counts, allowance = self._released_counts, self.allowances[pilot]
        for pool, change in ((source, -count), (target, count)):
            allowance[pool] = allowance.get(pool, 0) + change
            self._available_counts[pool] += change
            released_counts.setdefault(pool, StepFunction({})).add_value(
                self._get_end_time(pilot), math.inf, -change
            )
