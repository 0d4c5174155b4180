"""Moves pilots' floors and bookings between pools, to make room for a demand that fewer pools suit."""

import functools
import math
from collections import Counter
from collections.abc import Callable, Collection, Iterator, Mapping
from typing import NamedTuple

from nodelease.scheduler.entities import Pilot
from nodelease.scheduler.planning.bookings import Booking, StepFunction, distribute_nodes
from nodelease.scheduler.planning.charged_timeline import ChargedTimeline
from nodelease.scheduler.planning.demands import ANY_NODE, Demand
from nodelease.scheduler.planning.pools import Pool, PoolCounts

# After this many steps of one search, or of all on a timeline, only moves to free nodes are tried.
MAX_SEARCH_STEP_COUNT = 10_000
MAX_SHIFT_STEP_COUNT = 50_000
MAX_CHAIN_LENGTH = 30
_ANY_DEMAND = Demand("", "entry")


class _Move(NamedTuple):
    """Up to `max_count` nodes of a booking or of a pilot's floor can go to `target`."""

    target: Pool
    max_count: int
    start_time_s: float
    end_time_s: float
    apply: Callable[[int], None]


class ShiftableTimeline(ChargedTimeline):
    """A pilot can keep its floor on any of its nodes, and a booking can use any node that suits it, except
    for its `fixed_counts`. Each keeps the same nodes throughout.
    """

    shift_step_count = 0  # The bookings and the moves that have been examined.
    _max_step_count = 0  # Of the present search.

    @functools.cached_property
    def _shifts(self) -> list[Callable[[], None]]:
        """What has been moved, as calls that reverse it."""
        return []

    def _iterate_moves(
        self, source: Pool, time_s: float | None, excluded_pools: Collection[Pool]
    ) -> Iterator[_Move]:
        """Yield the ways to free nodes of `source` at `time_s`, or with None at any time."""
        self.shift_step_count += 1 + len(self.bookings)
        now_s = self._ledger.now_s
        for pilot, held_count in self._divided_pilots.get(source, ()) if source.health == "usable" else ():
            allowance = self._floor_allowances[pilot]
            for target in list(allowance) if time_s is None or time_s < pilot.end_time_s else ():
                self.shift_step_count += 1
                if (kept_count := held_count - allowance.get(source, 0)) <= 0:
                    break
                if target in self._closing_pools and source not in self._closing_pools:
                    continue
                if allowance[target] and target.health == "usable" and target not in excluded_pools:
                    apply = functools.partial(self._shift_floor, pilot, source, target)
                    end_time_s = min(pilot.end_time_s, target.maintenance_time_s)
                    yield _Move(target, min(kept_count, allowance[target]), now_s, end_time_s, apply)
        bookings = [
            booking
            for booking in self.bookings
            if booking.fixed_counts is not None
            and source in booking.counts
            and (time_s is None or booking.start_time_s <= time_s < booking.end_time_s)
        ]
        for booking in bookings:
            fixed_count, user = (booking.fixed_counts or {}).get(source, 0), booking.demand.user
            if time_s is None and user in self.charges.reservations and booking.demand.kind != "entry":
                # Apart, a request and its reservation need more nodes. Only a search moves them.
                used_counts = self.count_used_nodes(user, booking.start_time_s, booking.end_time_s)
                fixed_count = max(fixed_count, used_counts[source])
            for target in self._list_substitute_pools(booking):
                self.shift_step_count += 1
                if (count := booking.counts.get(source, 0) - fixed_count) <= 0:
                    break
                if target not in excluded_pools:
                    apply = functools.partial(self._shift_booking, booking, source, target)
                    yield _Move(target, count, booking.start_time_s, booking.end_time_s, apply)

    def _move_to_free_nodes(self, move: _Move, count: int) -> None:
        if count := self.count_free_nodes(move.target, move.start_time_s, move.end_time_s, count):
            move.apply(count)

    def make_room(self, pools: list[Pool]) -> bool:
        """Move all that fits from `pools` to the free nodes of others, and return whether anything has."""
        shift_count, excluded_pools = self.shift_count, set(pools)
        for pool in pools if len(self.totals) > len(pools) else ():
            for move in self._iterate_moves(pool, None, excluded_pools):
                self._move_to_free_nodes(move, move.max_count)
        return self.shift_count > shift_count

    def fit_nodes(
        self, booking: Booking, pools: list[Pool], node_count: int, preferred_counts: Mapping[Pool, int] = {}
    ) -> Booking:
        """Add the empty `booking` with as many of `node_count` nodes of `pools` as fit after any moves."""
        free_counts = self.count_by_pool(pools, booking.start_time_s, booking.end_time_s, node_count)
        totals = {pool: self.totals[pool] for pool in pools}
        counts = Counter(distribute_nodes(totals, node_count, preferred_counts) if preferred_counts else {})
        counts = Counter({pool: min(count, preferred_counts.get(pool, 0)) for pool, count in counts.items()})
        for limits in (free_counts, totals):
            counts += Counter(distribute_nodes(Counter(limits) - counts, node_count - counts.total()))
        booking.counts = dict(counts)
        return self._fit_booking(booking)

    def _fit_booking(self, booking: Booking) -> Booking:
        """Add `booking`, make room for it, and then remove those of its nodes that still do not fit."""
        interval = booking.start_time_s, booking.end_time_s
        self.add_booking(booking)
        self._max_step_count = min(self.shift_step_count + MAX_SEARCH_STEP_COUNT, MAX_SHIFT_STEP_COUNT)
        for pool in list(booking.counts):
            if len(self.totals) == 1 or not self._remove_excess(pool, *interval, set(), set()):
                counts = Counter(booking.counts) - Counter({pool: self.find_excess(pool, *interval)[0]})
                self._set_counts(booking, dict(counts))
        return booking

    def _remove_excess(
        self,
        pool: Pool,
        start_time_s: float,
        end_time_s: float,
        chain: set[tuple[Pool, float]],
        dead_ends: set[tuple[Pool, float]],
    ) -> bool:
        """Move bookings and floors until `pool` is not overbooked in the interval. Return whether it is so.

        It searches for augmenting paths: a move can overbook its target, which is then treated alike.
        `chain` has the pools and times that wait for this call, and `dead_ends` those where no move helps.
        """
        while (worst := self.find_excess(pool, start_time_s, end_time_s))[0] > 0:
            excess, time_s = worst
            if (key := (pool, time_s)) in chain or key in dead_ends:
                return False
            remaining_count = excess
            for is_chained in (False, True):
                for move in self._iterate_moves(pool, time_s, [pool]) if remaining_count > 0 else ():
                    if not is_chained:
                        self._move_to_free_nodes(move, min(remaining_count, move.max_count))
                    elif self.shift_step_count < self._max_step_count and len(chain) < MAX_CHAIN_LENGTH:
                        self._move_by_chain(
                            move, min(remaining_count, move.max_count), chain | {key}, dead_ends
                        )
                    else:
                        break
                    if (remaining_count := self.find_excess(pool, time_s, time_s)[0]) <= 0:
                        break
            if remaining_count > 0:
                dead_ends.update([key] if remaining_count >= excess else ())
                return False
        return True

    def _move_by_chain(
        self, move: _Move, count: int, chain: set[tuple[Pool, float]], dead_ends: set[tuple[Pool, float]]
    ) -> None:
        """Apply as much of `move` as further moves can make room for, up to `count` nodes."""
        target = move.target, move.start_time_s, move.end_time_s
        while count > 0:
            shift_count, new_dead_ends = self.shift_count, set(dead_ends)
            move.apply(count)
            if self._remove_excess(*target, chain, new_dead_ends):
                return
            count -= self.find_excess(*target)[0]
            self.undo_shifts(shift_count)
        dead_ends |= new_dead_ends

    def _list_substitute_pools(self, booking: Booking) -> list[Pool]:
        """Return the pools that suit the booking's demand, and have the value of its `same_label`."""
        pools = self.list_pools(booking.demand, booking.start_time_s)
        if booking.demand.same_label is None:
            return pools
        alternatives = self.list_alternatives(booking.demand, pools, 1)
        if booking.node_count == 1:  # No other node ties it to a value.
            return [pool for pools in alternatives for pool in pools]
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
                losses[pilot] = allowed_count - max(0, count - pilot.min_reclaimable_count)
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
        self.keep_free_nodes(present_counts, start_time_s, end_time_s, demand)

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
            counts = {p: self.count_vacant_nodes(p, start_time_s) for p in pools}
            with self.lift_reservations(demand.user, demand.id, end_time_s):
                free_counts = self.count_by_pool(pools, start_time_s, end_time_s, demand.node_count)
            needed_counts = Counter(distribute_nodes(counts, demand.node_count, free_counts))
            self.keep_free_nodes(needed_counts | Counter(present_counts), start_time_s, end_time_s, demand)

    def keep_free_nodes(
        self, counts: Mapping[Pool, int], start_time_s: float, end_time_s: float, demand: Demand = _ANY_DEMAND
    ) -> bool:
        """Make room until `demand` can have `counts` in the interval. Return whether anything has moved."""
        shift_count, interval = self.shift_count, (start_time_s, end_time_s)
        if len(self.totals) == 1:
            return False
        with self.lift_reservations(demand.user if demand.kind == "urgent" else "", demand.id, end_time_s):
            has_room = all(self.count_free_nodes(pool, *interval, n) >= n for pool, n in counts.items())
        if not has_room:
            self.remove_booking(self._fit_booking(Booking(demand, *interval, dict(counts))))
        return self.shift_count > shift_count

    @property
    def shift_count(self) -> int:
        return len(self._shifts)

    def undo_shifts(self, shift_count: int) -> None:
        """Reverse the moves that were made since `shift_count` was read."""
        while len(self._shifts) > shift_count:
            self._shifts.pop()()

    def _set_counts(self, booking: Booking, counts: PoolCounts) -> None:
        if booking in self.bookings:
            self._change_counts(booking, -1)
        booking.counts = counts
        if booking in self.bookings:
            self._change_counts(booking, 1)

    def _shift_booking(self, booking: Booking, source: Pool, target: Pool, count: int) -> None:
        self._shifts.append(functools.partial(self._set_counts, booking, booking.counts))
        counts = Counter(booking.counts) + Counter({target: count}) - Counter({source: count})
        self._set_counts(booking, dict(counts))

    def _shift_floor(self, pilot: Pilot, source: Pool, target: Pool, count: int) -> None:
        self._shifts.append(functools.partial(self._move_allowance, pilot, source, target, count))
        self._move_allowance(pilot, target, source, count)

    def _move_allowance(self, pilot: Pilot, source: Pool, target: Pool, count: int) -> None:
        released_counts, allowance = self._released_counts, self.allowances[pilot]
        for pool, change in ((source, -count), (target, count)):
            allowance[pool] = allowance.get(pool, 0) + change
            self._available_counts[pool] += change
            released_counts.setdefault(pool, StepFunction()).add_value(
                self._get_release_time(pilot, pool), math.inf, -change
            )
