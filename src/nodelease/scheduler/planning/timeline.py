"""How many nodes of each pool a class of demands can get at each time, less what the plan has booked."""

import dataclasses
import functools
import itertools
import math
import sys
from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass
from typing import NamedTuple

from nodelease.scheduler.entities import Node, Pilot
from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.ownership.states import Fenced
from nodelease.scheduler.planning.availability import Group, Status
from nodelease.scheduler.planning.demands import ANY_NODE, Demand, create_growth_demand
from nodelease.scheduler.planning.lateness import get_slow_time, is_late
from nodelease.scheduler.planning.pools import Partition, Pool, PoolCounts

ENDING_TOLERANCE_S = 0.25  # The nodes of one owner report its end one after another.
_Subset = tuple[Pool, dict[Node, None]]


@dataclass(slots=True, eq=False)
class Booking:
    demand: Demand
    start_time_s: float
    end_time_s: float
    counts: PoolCounts
    # The part of `counts` that `Timeline.make_room` leaves in its pools. With None, that is all of it.
    fixed_counts: Mapping[Pool, int] | None = None
    remainder: "Booking | None" = None  # What `Timeline.split_reservations` has made of its later part.

    @property
    def last_time_s(self) -> float:
        """Its end before any split."""
        return self.remainder.last_time_s if self.remainder else self.end_time_s

    @property
    def node_count(self) -> int:
        return sum(self.counts.values())


class _Need(NamedTuple):
    counts: Mapping[Pool, int]
    start_time_s: float
    end_time_s: float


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
            if is_urgent or group.preferred_pilot is None:
                for pool, count in nodes.count_by_pool(partition).items():
                    self.unowned_counts[pool] += count
        self._available_counts = ledger.availability.reclaimable_counter.count_by_pool(partition)
        self._available_counts.update(self.unowned_counts)
        # By pool: the pilots whose allowance could be in other pools, each with its node count there.
        self._divided_pilots: dict[Pool, list[tuple[Pilot, int]]] = defaultdict(list)
        self._floor_allowances: dict[Pilot, PoolCounts] = {}  # Of the pilots that keep some nodes.
        for pilot in ledger.running_pilots.values():
            if floor := pilot.record.spec.min_nodes if is_urgent else pilot.record.spec.nodes:
                counts = self._count_reclaimable_nodes(pilot)
                allowance = self._floor_allowances[pilot] = _subtract_floor(
                    counts, floor, self._list_useless_pools(pilot, counts)
                )
                for pool, count in counts.items():
                    self._available_counts[pool] -= count - allowance.get(pool, 0)
                    if allowance and len(counts) > 1:
                        self._divided_pilots[pool].append((pilot, count))
        self._available_subsets: dict[tuple[Status, float], list[_Subset]] = {}
        self._booked_counts: dict[Pool, _StepFunction] = {}
        self.bookings: dict[Booking, None] = {}
        self._shifts: list[Callable[[], None]] = []  # What `make_room` has done, as calls that reverse it.

    @functools.cached_property
    def allowances(self) -> dict[Pilot, PoolCounts]:
        """How many nodes each pilot can lose. A plan without victims does not read every pilot's nodes."""
        allowances = ((pilot, self.get_allowance(pilot)) for pilot in self._ledger.running_pilots.values())
        return {pilot: allowance for pilot, allowance in allowances if allowance}

    def get_allowance(self, pilot: Pilot) -> PoolCounts:
        allowance = self._floor_allowances.get(pilot)
        return self._count_reclaimable_nodes(pilot) if allowance is None else allowance

    def _list_useless_pools(self, pilot: Pilot, counts: PoolCounts) -> list[Pool]:
        """Return the pools in which none of the pilot's tasks fits. Urgent requests disregard that."""
        if self.is_urgent or not pilot.required_sizes or len(counts) == 1:
            return []
        index = self.partition.constraints.get(create_growth_demand(pilot).constraints)
        return [pool for pool in counts if index is not None and not pool.matches[index]]

    def _count_reclaimable_nodes(self, pilot: Pilot) -> PoolCounts:
        return self._ledger.availability.get_reclaimable_nodes(pilot.owner).count_by_pool(self.partition)

    def get_available_time(self, group: Group) -> float:
        """Return when the nodes of `group` are available without a reclaim."""
        if group.status == "reclaimable":
            return self._get_end_time(self._ledger.pilots[(group.owner or "").removeprefix("pilot:")])
        time_s = self._round_end_time(
            min(group.end_time_s, self._end_times_s.get(group.owner or "", math.inf))
        )
        if group.preferred_pilot is not None and not self.is_urgent:
            time_s = max(time_s, self._get_end_time(self._ledger.pilots[group.preferred_pilot]))
        return time_s

    def list_available_subsets(self, status: Status, time_s: float) -> list[_Subset]:
        """Return the nodes that need no reclaim at `time_s`, the scarce ones last. A plan sorts them once."""
        if (status, time_s) not in self._available_subsets:
            last_end_s = (
                math.inf if self._end_times_s else max(time_s, self._ledger.now_s + ENDING_TOLERANCE_S)
            )
            is_unconditional = self.is_urgent and status in ("clean", "emptying")
            subsets = [
                (kind, group.end_time_s, members)
                for group, nodes in self._ledger.availability.groups[status].items()
                if is_unconditional
                or (
                    (status != "firm" or group.end_time_s <= last_end_s)
                    and self.get_available_time(group) <= time_s
                )
                for kind, members in nodes.by_kind.items()
            ]
            pools = {kind: self.partition[kind] for kind in {subset[0] for subset in subsets}}
            ranks = {kind: (pool.contention, kind.scarcity) for kind, pool in pools.items()}
            subsets.sort(key=lambda subset: (ranks[subset[0]], subset[1]))
            self._available_subsets[status, time_s] = [(pools[kind], members) for kind, _, members in subsets]
        return self._available_subsets[status, time_s]

    def _round_end_time(self, time_s: float) -> float:
        now_s = self._ledger.now_s
        return min(time_s, now_s) if time_s <= now_s + ENDING_TOLERANCE_S else time_s

    def _get_end_time(self, pilot: Pilot) -> float:
        return self._round_end_time(pilot.end_time_s)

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
        for pilot, allowance in self._floor_allowances.items():
            for pool, count in self._count_reclaimable_nodes(pilot).items():
                if count > allowance.get(pool, 0):
                    releases[pool][self._get_end_time(pilot)] += count - allowance.get(pool, 0)
        return {pool: _StepFunction(increments) for pool, increments in releases.items()}

    def count_released_nodes(self, pool: Pool, time_s: float) -> int:
        """Return how many owned nodes of `pool` need no reclaim for a start at `time_s`."""
        released = self._released_counts.get(pool)
        return released.get_value(time_s + ENDING_TOLERANCE_S) if released else 0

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

    def count_total_nodes(
        self,
        free_counts: PoolCounts,
        start_time_s: float,
        end_time_s: float,
        limit: int,
        *,
        with_lost: bool = False,
    ) -> int:
        """Return the fewest nodes that are free at any time of the interval, or at least `limit`.

        That exceeds the sum of the interval's `free_counts` if pools have their minima at different times.
        """
        pools, count = self.list_all_pools(with_lost=with_lost), sum(free_counts.values())
        if count >= limit or len(pools) == 1:
            return count
        times_s = {b.start_time_s for b in self.bookings if start_time_s < b.start_time_s < end_time_s}
        return (
            min(sum(self.count_by_pool(pools, t, t).values()) for t in (start_time_s, *times_s))
            if times_s
            else count
        )

    def list_gain_times(self, pools: list[Pool], first_time_s: float, last_time_s: float) -> set[float]:
        """Return the times after `first_time_s` at which `pools` can gain free nodes."""
        releases = (self._released_counts[pool].times_s for pool in pools if pool in self._released_counts)
        times_s = itertools.chain((booking.end_time_s for booking in self.bookings), *releases)
        return {time_s for time_s in times_s if first_time_s < time_s < last_time_s}

    def count_capacity(self, pools: list[Pool], time_s: float) -> int:
        """Return an upper bound of the free nodes that never falls with `time_s`."""
        releases = (self._released_counts[pool] for pool in pools if pool in self._released_counts)
        time_s = min(time_s, sys.float_info.max)
        return sum(self._available_counts[pool] for pool in pools) + sum(
            r.get_value(time_s) for r in releases
        )

    def list_alternatives(self, demand: Demand, pools: list[Pool], node_count: int) -> list[list[Pool]]:
        """Return the sets of `pools` among which `demand` chooses, without those that are too small."""
        alternatives = self.partition.split_by_label(demand, {pool: self.totals[pool] for pool in pools})
        return [list(totals) for totals in alternatives if sum(totals.values()) >= node_count]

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
        if remainder := booking.remainder:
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
            released_counts.setdefault(pool, _StepFunction({})).add_value(
                self._get_end_time(pilot), math.inf, -change
            )

    def choose_quotas(
        self,
        demand: Demand,
        start_time_s: float,
        free_counts: PoolCounts,
        node_count: int,
        present_counts: Mapping[Pool, int] = {},
    ) -> PoolCounts:
        """Return the part of `free_counts` with the best value of `demand.same_label`.

        That is a value with `node_count` nodes if there is one. Then come the one with the most nodes that
        are not late, one whose nodes are clean or about to be, the one that needs the fewest victims, and the
        one with the most nodes of `present_counts`.
        """
        if demand.same_label is None:
            return free_counts
        late_counts, slow_counts = self.count_late_nodes(demand)
        unowned_counts = self.unowned_counts.copy()
        for handoff in self._ledger.handoffs.values():
            if handoff.demand_id != demand.id:
                unowned_counts -= self._count_by_pool(
                    node for node in handoff.nodes.values() if not node.owner
                )
        prompt_counts = unowned_counts - slow_counts
        for pool in free_counts:
            unowned_counts[pool] += self.count_released_nodes(pool, start_time_s)

        def rank_alternative(counts: PoolCounts) -> tuple[int, ...]:
            def count_nodes(limits: Mapping[Pool, int]) -> int:
                return min(node_count, sum(min(count, limits.get(pool, 0)) for pool, count in counts.items()))

            timely_counts = {
                pool: self.count_capacity([pool], demand.cutoff_time_s) - late_counts[pool]
                if late_counts[pool]
                else count
                for pool, count in counts.items()
            }
            is_prompt = count_nodes(prompt_counts) == node_count
            others = map(count_nodes, (unowned_counts, present_counts))
            return count_nodes(counts), count_nodes(timely_counts), is_prompt, *others

        return max(self.partition.split_by_label(demand, free_counts), key=rank_alternative, default={})

    def _count_by_pool(self, nodes: Iterable[Node]) -> Counter[Pool]:
        return self._ledger.availability.count_by_pool(nodes, self.partition)

    @functools.cached_property
    def overdue_nodes(self) -> dict[Node, float]:
        """The kill times of the emptying nodes that can be late for some demand."""
        ledger = self._ledger
        last_time_s = ledger.now_s - ledger.timeouts.substitution_timeout_s
        return {
            node: node.state.kill_time_s
            for node in itertools.chain(*ledger.availability.groups["emptying"].values())
            if isinstance(node.state, Fenced)
            and (node.state.kill_time_s <= last_time_s or node.expected_empty_time_s > ledger.now_s)
        }

    def count_late_nodes(self, demand: Demand) -> tuple[Counter[Pool], Counter[Pool]]:
        """Count the emptying nodes that are late for `demand`, and those that are slow."""
        ledger, nodes = self._ledger, self.overdue_nodes
        return (
            self._count_by_pool(node for node in nodes if is_late(ledger, demand, node)),
            self._count_by_pool(n for n, t in nodes.items() if get_slow_time(ledger, t) <= ledger.now_s),
        )

    def add_booking(self, booking: Booking) -> Booking:
        self.bookings[booking] = None
        self._change_counts(booking, 1)
        return booking

    def remove_booking(self, booking: Booking) -> None:
        del self.bookings[booking]
        self._change_counts(booking, -1)
        if booking.remainder:
            self.remove_booking(booking.remainder)

    def _change_counts(self, booking: Booking, sign: int) -> None:
        for pool, count in booking.counts.items():
            if pool not in self._booked_counts:
                self._booked_counts[pool] = _StepFunction({})
            self._booked_counts[pool].add_value(booking.start_time_s, booking.end_time_s, sign * count)


def _subtract_floor(counts: PoolCounts, floor: int, useless_pools: list[Pool]) -> PoolCounts:
    """A pilot keeps `floor` usable nodes: those that it can use, and the most important demands cannot."""
    allowance = {}
    pools = (
        sorted(counts, key=lambda pool: (pool.contention[0], pool in useless_pools, pool.matches))
        if len(counts) > 1
        else counts
    )
    for pool in pools:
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
