"""How many nodes of each pool a class of demands can get at each time, less what the plan has booked."""

import contextlib
import functools
import itertools
import math
import sys
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Iterator, Mapping

from nodelease.scheduler.entities import Node, Pilot
from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.ownership.states import Fenced
from nodelease.scheduler.planning.availability import Group, Status
from nodelease.scheduler.planning.bookings import Booking, StepFunction
from nodelease.scheduler.planning.constraints import find_opening
from nodelease.scheduler.planning.demands import Demand, create_growth_demand
from nodelease.scheduler.planning.floors import compute_floors
from nodelease.scheduler.planning.lateness import get_last_late_cutoff, get_slow_time, is_late
from nodelease.scheduler.planning.pools import Partition, Pool, PoolCounts

ENDING_TOLERANCE_S = 0.25  # The nodes of one owner report its end one after another.
_SPARED_JOB = Demand("spared_job", "entry")
_MAINTENANCE = Demand("a maintenance window", "drain")
_Subset = tuple[Pool, dict[Node, None]]


class Timeline:
    """With `is_urgent`, a pilot keeps its `min_nodes`. Otherwise it keeps its `nodes`, and gets back those
    that name it as their preferred pilot. Preemptible jobs yield only with `is_urgent`.

    `end_times_s` replaces the end times of these owners.

    Maintenance windows are booked only with `is_urgent`: all that is firm must fit there, and a pilot's other
    nodes need not outlast one.
    """

    def __init__(
        self,
        ledger: Ledger,
        partition: Partition,
        *,
        is_urgent: bool,
        end_times_s: Mapping[str, float] = {},
        reservations: Collection[Demand] = (),
    ) -> None:
        self.partition, self.is_urgent = partition, is_urgent
        self._ledger, self._end_times_s = ledger, end_times_s
        groups = ledger.availability.groups
        totals = ledger.availability.all_nodes.count_by_pool(partition)
        self.totals = {pool: totals[pool] for pool in sorted(totals, key=lambda pool: pool.contention)}
        # A floor there would move to the pilot's other nodes in the window, when a reservation may need them.
        self._closing_pools = [
            pool
            for pool in totals
            if pool.windows and not all(pool.is_open(r.start_time_s, r.duration_s) for r in reservations)
        ]
        self.unowned_counts = ledger.availability.unowned_counter.count_by_pool(partition)
        for group, nodes in () if is_urgent else (*groups["clean"].items(), *groups["emptying"].items()):
            if group.end_time_s == -math.inf and group.preferred_pilot is not None:
                for pool, count in nodes.count_by_pool(partition).items():
                    self.unowned_counts[pool] -= count
        self._available_counts = ledger.availability.reclaimable_counter.count_by_pool(partition)
        self._available_counts.update(self.unowned_counts)
        self._preemptible_groups = {
            group: nodes.count_by_pool(partition)
            for group, nodes in (groups["firm"].items() if is_urgent and ledger.preemptible_jobs else ())
            if group.owner in ledger.preemptible_jobs and self.get_available_time(group) > ledger.now_s
        }
        self.preemptible_counts = Counter[Pool]()
        for counts in self._preemptible_groups.values():
            self.preemptible_counts.update(counts)
        self._available_counts.update(self.preemptible_counts)
        # By pool: the pilots whose allowance could be in other pools, each with its node count there.
        self._divided_pilots: dict[Pool, list[tuple[Pilot, int]]] = defaultdict(list)
        self._floor_allowances: dict[Pilot, PoolCounts] = {}  # Of the pilots that keep some nodes.
        floors = compute_floors(ledger, partition, self._available_counts) if is_urgent else {}
        for pilot in floors if is_urgent else ledger.running_pilots.values():
            if (
                floor := floors[pilot] if is_urgent else pilot.record.spec.nodes - pilot.urgent_node_count
            ) > 0:
                counts = self._count_reclaimable_nodes(pilot)
                allowance = self._floor_allowances[pilot] = _subtract_floor(
                    counts, floor, self._list_useless_pools(pilot, counts), is_urgent=is_urgent
                )
                for pool, count in counts.items():
                    self._available_counts[pool] -= count - allowance.get(pool, 0)
                    if allowance and len(counts) > 1:
                        self._divided_pilots[pool].append((pilot, count))
        self._available_subsets: dict[tuple[Status, float], list[_Subset]] = {}
        self._booked_counts: dict[Pool, StepFunction] = defaultdict(StepFunction)
        self.bookings: dict[Booking, None] = {}
        for pool, count in self.totals.items() if is_urgent else ():
            for window in pool.windows:
                self.add_booking(Booking(_MAINTENANCE, window.start_time_s, window.end_time_s, {pool: count}))

    @functools.cached_property
    def allowances(self) -> dict[Pilot, PoolCounts]:
        """How many nodes each pilot can lose. A plan without victims does not read every pilot's nodes."""
        allowances = ((pilot, self.get_allowance(pilot)) for pilot in self._ledger.running_pilots.values())
        return {pilot: allowance for pilot, allowance in allowances if allowance}

    def list_exempt_pilots(self) -> list[Pilot]:
        """Return those that can lose no node."""
        return [pilot for pilot, allowance in self._floor_allowances.items() if not allowance]

    def get_allowance(self, pilot: Pilot) -> PoolCounts:
        allowance = self._floor_allowances.get(pilot)
        return self._count_reclaimable_nodes(pilot) if allowance is None else allowance

    def _list_useless_pools(self, pilot: Pilot, counts: PoolCounts) -> list[Pool]:
        """Return the last choices for its floor: where none of its tasks fits, unless with `is_urgent`."""
        if self.is_urgent:
            return self._closing_pools
        if not pilot.required_sizes or len(counts) == 1:
            return []
        index = self.partition.constraints.get(create_growth_demand(pilot).constraints)
        return [pool for pool in counts if index is not None and not pool.matches[index]]

    def _count_reclaimable_nodes(self, pilot: Pilot) -> PoolCounts:
        return self._ledger.availability.get_reclaimable_nodes(pilot.owner).count_by_pool(self.partition)

    def get_available_time(self, group: Group) -> float:
        """Return when the nodes of `group` are available without a reclaim."""
        if group.status == "reclaimable":
            return self._get_end_time(self._ledger.pilots[(group.owner or "").removeprefix("pilot:")])
        end_time_s = self._get_group_end_time(group.owner, group.end_time_s)
        return max(end_time_s, self._get_return_time(group.preferred_pilot))

    def _get_group_end_time(self, owner: str | None, end_time_s: float) -> float:
        return self._round_end_time(min(end_time_s, self._end_times_s.get(owner or "", math.inf)))

    def _get_return_time(self, preferred_pilot: str | None) -> float:
        """Return until when that pilot keeps a node that it gets back."""
        if preferred_pilot is None or self.is_urgent:
            return -math.inf
        return self._get_end_time(self._ledger.pilots[preferred_pilot])

    def list_available_subsets(self, status: Status, time_s: float) -> list[_Subset]:
        """Return the nodes that need no reclaim at `time_s`, the scarce ones last. A plan sorts them once."""
        if (status, time_s) not in self._available_subsets:
            last_end_s = (
                math.inf if self._end_times_s else max(time_s, self._ledger.now_s + ENDING_TOLERANCE_S)
            )
            pilots = self._ledger.pilots.values() if status == "reclaimable" else ()
            ending_owners = {pilot.owner for pilot in pilots if pilot.end_time_s <= last_end_s}
            is_unconditional = self.is_urgent and status in ("clean", "emptying")
            subsets = [
                (kind, group.end_time_s, members)
                for group, nodes in self._ledger.availability.groups[status].items()
                if is_unconditional
                or (
                    (status != "firm" or group.end_time_s <= last_end_s)
                    and (status != "reclaimable" or group.owner in ending_owners)
                    and self.get_available_time(group) <= time_s
                )
                for kind, members in nodes.by_kind.items()
            ]
            if status == "reclaimable" and self._ledger.maintenance:
                subsets += (
                    (kind, kind.windows[0].start_time_s, members)
                    for group, nodes in self._ledger.availability.groups[status].items()
                    if self.get_available_time(group) > time_s
                    for kind, members in nodes.by_kind.items()
                    if kind.windows and kind.windows[0].start_time_s <= time_s
                )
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

    def _get_release_time(self, pilot: Pilot, pool: Pool) -> float:
        """Return when the pilot's floor on `pool` ends. After a window, only a minimum precedes the queue."""
        return min(self._get_end_time(pilot), math.inf if self.is_urgent else pool.maintenance_time_s)

    @functools.cached_property
    def _released_counts(self) -> dict[Pool, StepFunction]:
        """The nodes that have become available by each time. Most urgent requests need none of them."""
        releases: dict[Pool, dict[float, int]] = defaultdict(lambda: defaultdict(int))
        get_end_time = functools.cache(self._get_group_end_time)
        get_return_time = functools.cache(self._get_return_time)
        for status in ("clean", "emptying", "firm"):
            for group, nodes in self._ledger.availability.groups[status].items():
                time_s = max(
                    get_end_time(group.owner, group.end_time_s), get_return_time(group.preferred_pilot)
                )
                if time_s > -math.inf and not (
                    self._preemptible_groups and group in self._preemptible_groups
                ):
                    for kind, members in nodes.by_kind.items():
                        releases[self.partition[kind]][time_s] += len(members)
        for pilot, allowance in self._floor_allowances.items():
            for pool, count in self._count_reclaimable_nodes(pilot).items():
                if count > allowance.get(pool, 0):
                    releases[pool][self._get_release_time(pilot, pool)] += count - allowance.get(pool, 0)
        return {pool: StepFunction(increments) for pool, increments in releases.items()}

    def count_released_nodes(self, pool: Pool, time_s: float) -> int:
        """Return how many owned nodes of `pool` need no reclaim for a start at `time_s`."""
        released = self._released_counts.get(pool)
        return released.get_value(time_s + ENDING_TOLERANCE_S) if released else 0

    def count_vacant_nodes(self, pool: Pool, time_s: float) -> int:
        """Return how many nodes of `pool`, booked or not, need no reclaim for a start at `time_s`."""
        return self.unowned_counts[pool] + self.count_released_nodes(pool, time_s)

    def _get_booked_counts(self, pool: Pool) -> StepFunction | None:
        return self._booked_counts.get(pool)

    def count_free_nodes(
        self, pool: Pool, start_time_s: float, end_time_s: float, limit: float = math.inf
    ) -> int:
        """Return how many nodes of `pool` are free during the whole interval, or `limit` if that is less."""
        available_count = self._available_counts[pool]
        booked = self._get_booked_counts(pool)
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

    def find_excess(self, pool: Pool, start_time_s: float, end_time_s: float) -> tuple[int, float]:
        """Return by how many nodes `pool` is overbooked at worst in the interval, and when."""
        available_count, booked = (
            self._available_counts[pool],
            self._get_booked_counts(pool) or StepFunction(),
        )
        first, last = booked.get_index_range(start_time_s, end_time_s)
        if max(booked.values[first:last]) <= available_count:
            return 0, start_time_s
        released = self._released_counts.get(pool) or StepFunction()
        steps = zip((start_time_s, *booked.times_s[first + 1 : last]), booked.values[first:last], strict=True)
        excess, time_s = max((count - released.get_value(t) - available_count, t) for t, count in steps)
        return max(0, excess), time_s

    def list_pools(self, demand: Demand, start_time_s: float, *, with_lost: bool = False) -> list[Pool]:
        """Return the pools that `demand` can use, the least contended first."""
        return self.partition.filter_pools(demand, self.list_all_pools(with_lost=with_lost), start_time_s)

    def count_possible_nodes(self, demand: Demand, start_time_s: float) -> int:
        """Return how many nodes `demand` could get if every owner ended and every lost node rejoined."""
        totals = {
            pool: self.totals[pool]
            for pool in self.list_pools(demand, start_time_s, with_lost=True)
            if not pool.windows
            or find_opening(pool.windows, start_time_s, demand.duration_s) <= demand.cutoff_time_s
        }
        if (run := self._ledger.runs.get(demand.id)) and run.pilot:  # A resize needs further nodes.
            nodes = (node for request in run.pilot.requests.values() for node in request.nodes.values())
            # It lacks its quarantined nodes, which count again once they rejoin.
            totals = Counter(totals) - self._count_by_pool(node for node in nodes if node.quarantine is None)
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
        count = sum(free_counts.values())
        if count >= limit or len(pools := self.list_all_pools(with_lost=with_lost)) == 1:
            return count
        counts = list(self.iterate_total_counts(pools, start_time_s, end_time_s))
        return min(counts) if len(counts) > 1 else count

    def iterate_total_counts(
        self, pools: list[Pool], start_time_s: float, end_time_s: float
    ) -> Iterator[int]:
        """Yield the free nodes of `pools` at the start of the interval, and of each booking inside it."""
        times_s = {b.start_time_s for b in self.bookings if start_time_s < b.start_time_s < end_time_s}
        return (sum(self.count_by_pool(pools, t, t).values()) for t in (start_time_s, *times_s))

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
        late_counts = self.count_late_nodes(demand)
        unowned_counts = self.unowned_counts.copy()
        for handoff in self._ledger.handoffs.values():
            if handoff.demand_id != demand.id:
                unowned_counts -= self._count_by_pool(
                    node for node in handoff.nodes.values() if not node.owner
                )
        prompt_counts = unowned_counts - self._slow_counts
        for pool in free_counts:
            unowned_counts[pool] += self.count_released_nodes(pool, start_time_s)

        def rank_alternative(counts: PoolCounts) -> tuple[int, ...]:
            def count_nodes(limits: Mapping[Pool, int]) -> int:
                return min(node_count, sum(min(count, limits.get(pool, 0)) for pool, count in counts.items()))

            timely_counts = {
                pool: min(count, self.count_capacity([pool], demand.cutoff_time_s) - late_counts[pool])
                if late_counts[pool]
                else count
                for pool, count in counts.items()
            }
            is_prompt = count_nodes(prompt_counts) == node_count
            others = map(count_nodes, (unowned_counts, present_counts))
            job_counts = self.preemptible_counts
            spared_counts = Counter(timely_counts) - job_counts if job_counts else timely_counts
            firsts = map(count_nodes, (counts, timely_counts, spared_counts))
            return *firsts, is_prompt, *others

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

    @functools.cached_property
    def _overdue_nodes_by_pool(self) -> dict[Pool, list[Node]]:
        """Those that are late for a request come first, whatever its cutoff."""
        ledger, nodes, nodes_by_pool = self._ledger, self.overdue_nodes, defaultdict(list)
        for node in sorted(nodes, key=lambda node: -get_last_late_cutoff(ledger, node, nodes[node])):
            nodes_by_pool[self.partition[ledger.availability.kinds[node]]].append(node)
        return nodes_by_pool

    @functools.cached_property
    def _slow_counts(self) -> Counter[Pool]:
        ledger, nodes = self._ledger, self.overdue_nodes
        return self._count_by_pool(n for n, t in nodes.items() if get_slow_time(ledger, t) <= ledger.now_s)

    def count_late_nodes(self, demand: Demand) -> Counter[Pool]:
        """Count the emptying nodes that are late for `demand`. An overloaded leader has thousands."""
        is_node_late = functools.partial(is_late, self._ledger, demand)
        if demand.cutoff_time_s == math.inf:
            return self._count_by_pool(filter(is_node_late, self.overdue_nodes))
        return Counter(
            {
                pool: bisect_left(nodes, True, key=lambda node: not is_node_late(node))
                for pool, nodes in self._overdue_nodes_by_pool.items()
            }
        )

    @contextlib.contextmanager
    def spare_jobs(self) -> Iterator[None]:
        """Meanwhile, the nodes of preemptible jobs are not free until those end."""
        bookings = [
            self.add_booking(Booking(_SPARED_JOB, self._ledger.now_s, self.get_available_time(group), counts))
            for group, counts in self._preemptible_groups.items()
        ]
        preemptible_counts, self.preemptible_counts = self.preemptible_counts, Counter()
        yield
        self.preemptible_counts = preemptible_counts
        for booking in bookings:
            self.remove_booking(booking)

    def add_booking(self, booking: Booking) -> Booking:
        self.bookings[booking] = None
        self._change_counts(booking, 1)
        return booking

    def remove_booking(self, booking: Booking) -> None:
        del self.bookings[booking]
        self._change_counts(booking, -1)

    def _change_counts(self, booking: Booking, sign: int) -> None:
        for pool, count in booking.counts.items():
            self._booked_counts[pool].add_value(booking.start_time_s, booking.end_time_s, sign * count)


def _subtract_floor(
    counts: PoolCounts, floor: int, useless_pools: list[Pool], *, is_urgent: bool
) -> PoolCounts:
    """A pilot keeps `floor` usable nodes: those that it can use, and the most important demands cannot.

    It prefers those that last longest, since its floor moves there when a maintenance window starts.
    """

    def rank_pool(pool: Pool) -> tuple[object, ...]:
        lifetime_rank = -pool.maintenance_time_s
        return (
            pool.contention[0],
            pool in useless_pools,
            is_urgent or lifetime_rank,
            pool.matches,
            lifetime_rank,
        )

    allowance = {}
    for pool in sorted(counts, key=rank_pool) if len(counts) > 1 else counts:
        kept_count = min(floor, counts[pool])
        floor -= kept_count
        if counts[pool] > kept_count:
            allowance[pool] = counts[pool] - kept_count
    return allowance
