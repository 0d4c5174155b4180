"""Books reservations and urgent requests on the timeline, and then gives the booked requests their nodes."""

import contextlib
import functools
import itertools
import math
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping

from nodelease.scheduler.entities import Node
from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.ownership.states import Fenced
from nodelease.scheduler.planning.demands import Demand
from nodelease.scheduler.planning.lateness import get_late_time
from nodelease.scheduler.planning.pools import Pool, PoolCounts
from nodelease.scheduler.planning.results import Assignment, Plan
from nodelease.scheduler.planning.selection import Claims, NodeSelector, get_max_node_count
from nodelease.scheduler.planning.timeline import Booking, Timeline, distribute_nodes

MAX_IDLE_HOLD_S = 10.0  # Until this long before a request's start, pilots can use the idle nodes.
IDLE_REPORT_WAIT_S = 0.1
MAX_PERMUTED_REQUEST_COUNT = 4  # Every order of this many requests is tried, and three orders of more.
MAX_REORDERED_BOOKING_COUNT = 1000  # Bounds the search for other orders in one plan.


class UrgentSchedule:
    """Requests are admitted by priority, and then by age. One that is admitted stays so while it can be met,
    unless a request of higher priority needs its nodes.
    """

    def __init__(
        self, ledger: Ledger, plan: Plan, requests: list[Demand], reservations: list[Demand]
    ) -> None:
        self._ledger, self._plan, self._now_s = ledger, plan, ledger.now_s
        self._margin_s = ledger.timeouts.substitution_timeout_s  # For an ordinary handoff.
        self.timeline = Timeline(ledger, plan.partition, is_urgent=True)
        self.claims = Claims(ledger, plan.partition)
        self.bookings: dict[Demand, Booking] = {}  # Of the admitted requests.
        self._reservations: dict[str, dict[Demand, list[Booking]]] = defaultdict(dict)  # By user.
        self._substitute_counts: dict[Demand, int] = {}  # Booked beyond what the request commits.
        self._reorder_budget = MAX_REORDERED_BOOKING_COUNT
        for reservation in reservations:
            self.book_reservation(reservation)
        ranked = sorted(requests, key=lambda d: (-d.priority, d.id not in ledger.handoffs, d.sequence))
        self._waiting_requests: list[Demand] = []
        for _, group in itertools.groupby(ranked, key=lambda demand: demand.priority):
            demands = list(group)
            self._waiting_requests += [
                demand for demand in demands if not self._admit_request(demand, demand.min_node_count)
            ]
            for demand in demands:
                if demand in self.bookings and demand.min_node_count < demand.node_count:
                    self._enlarge_booking(demand)
        for demand in ranked:
            if demand in self.bookings and self.bookings[demand].start_time_s <= self._now_s:
                self._book_substitutes(demand)
        # A request may still wait for the earlier booking of one that has since been enlarged.
        for booking in sorted(self.bookings.values(), key=lambda booking: booking.start_time_s):
            if booking.start_time_s > self._get_first_start_time(booking.demand):
                self._advance_booking(booking)

    def book_reservation(self, reservation: Demand) -> int:
        """Book what the user's own requests leave of it. Return the most nodes that it lacks at any time."""
        timeline, end_time_s = self.timeline, reservation.start_time_s + reservation.duration_s
        start_time_s = max(reservation.start_time_s, self._now_s)
        pools = timeline.list_pools(reservation, start_time_s)
        own_bookings = self._reservations[reservation.user]
        uses = [
            (start_s, end_s, sum(counts.get(pool, 0) for pool in pools))
            for start_s, end_s, counts in self._list_uses(reservation.user)
        ]
        # A request counts against one reservation only.
        uses += [
            (booking.start_time_s, booking.end_time_s, booking.node_count - other.node_count)
            for other, bookings in own_bookings.items()
            if not set(pools).isdisjoint(timeline.list_pools(other, start_time_s))
            for booking in bookings
        ]
        times_s = {t for start_s, end_s, _ in uses for t in (start_s, end_s) if start_time_s < t < end_time_s}
        bookings = own_bookings[reservation] = []
        missing_count = 0
        for start_s, end_s in itertools.pairwise([start_time_s, *sorted(times_s), end_time_s]):
            used_count = max(0, sum(count for s, e, count in uses if s <= start_s < e))
            count = max(0, reservation.node_count - used_count)
            counts = distribute_nodes(timeline.count_by_pool(pools, start_s, end_s, count), count)
            bookings.append(timeline.add_booking(Booking(reservation, start_s, max(start_s, end_s), counts)))
            missing_count = max(missing_count, count - bookings[-1].node_count)
        return missing_count

    def _list_uses(self, user: str) -> list[tuple[float, float, PoolCounts]]:
        pending = (booking for booking in self.bookings.values() if booking.demand.user == user)
        return self._running_uses.get(user, []) + [(b.start_time_s, b.end_time_s, b.counts) for b in pending]

    @functools.cached_property
    def _running_uses(self) -> dict[str, list[tuple[float, float, PoolCounts]]]:
        uses: dict[str, list[tuple[float, float, PoolCounts]]] = {}
        for group, nodes in self._ledger.availability.groups["firm"].items():
            if group.owner and group.owner.startswith("urgent:"):
                use = (self._now_s, group.end_time_s, nodes.count_by_pool(self._plan.partition))
                uses.setdefault(self._ledger.owners[group.owner].record.user, []).append(use)
        return uses

    @contextlib.contextmanager
    def lift_reservations(self, user: str) -> Iterator[None]:
        """Make the nodes of the user's reservations available meanwhile."""
        reservations = self._reservations.pop(user, {})
        for booking in itertools.chain(*reservations.values()):
            self.timeline.remove_booking(booking)
        yield
        for reservation in reservations:
            self.book_reservation(reservation)

    def _count_present_nodes(self, demand: Demand) -> Counter[Pool]:
        return self.claims.count_by_pool(self.claims.list_previous_nodes(demand.id))

    def _get_first_start_time(self, demand: Demand) -> float:
        return max(demand.start_time_s, self._now_s)

    def _find_booking(
        self,
        demand: Demand,
        node_count: int,
        present_counts: Mapping[Pool, int],
        *,
        with_lost: bool = False,
        pools: list[Pool] | None = None,
    ) -> Booking | None:
        timeline, first_time_s = self.timeline, self._get_first_start_time(demand)
        pools = pools or timeline.list_pools(demand, first_time_s, with_lost=with_lost)

        def iterate_start_times() -> Iterator[float]:
            yield first_time_s
            if demand in self._substitute_counts:
                return
            times_s = sorted(
                timeline.list_gain_times(pools, first_time_s, demand.cutoff_time_s - self._margin_s)
            )
            yield from times_s[
                bisect_left(times_s, node_count, key=lambda t: timeline.count_capacity(pools, t)) :
            ]

        for start_time_s in iterate_start_times():
            end_time_s = start_time_s + self._margin_s + demand.duration_s
            free_counts = timeline.count_by_pool(pools, start_time_s, end_time_s, node_count)
            quotas = timeline.choose_quotas(demand, free_counts, node_count, present_counts)
            if sum(quotas.values()) >= node_count:
                return Booking(
                    demand, start_time_s, end_time_s, distribute_nodes(quotas, node_count, present_counts)
                )
        return None

    def _find_booking_by_shifts(
        self, demand: Demand, node_count: int, present_counts: Mapping[Pool, int]
    ) -> Booking | None:
        """If `demand` cannot start at once and without late nodes, make room for it in each alternative."""
        timeline, first_time_s = self.timeline, self._get_first_start_time(demand)

        def rank_booking(booking: Booking | None) -> tuple[bool, float]:
            return (True, math.inf) if booking is None else (self._is_at_risk(booking), booking.start_time_s)

        timeline.keep_label_value(demand, present_counts)
        booking = self._find_booking(demand, node_count, present_counts)
        if rank_booking(booking) > (False, first_time_s):
            for pools in timeline.list_alternatives(
                demand, timeline.list_pools(demand, first_time_s), node_count
            ):
                if shift := timeline.make_room(pools):
                    other = self._find_booking(demand, node_count, present_counts, pools=pools)
                    if rank_booking(other) < rank_booking(booking):
                        return other
                    timeline.undo_shift(shift)
        return booking

    def _is_at_risk(self, booking: Booking) -> bool:
        """Return whether a booking for one value of a label has too few nodes that are not late."""
        demand, timeline = booking.demand, self.timeline
        late_counts = timeline.count_late_nodes(demand)[0] if demand.same_label else Counter()
        return any(
            timeline.count_capacity([pool], booking.start_time_s) - late_counts[pool] < count
            for pool, count in booking.counts.items()
            if late_counts[pool]
        )

    def _book_request(self, demand: Demand, node_count: int, present_counts: Mapping[Pool, int]) -> bool:
        with self.lift_reservations(demand.user):
            if booking := self._find_booking_by_shifts(demand, node_count, present_counts):
                self.bookings[demand] = self.timeline.add_booking(booking)
        return booking is not None

    def _replace_bookings(self, bookings: dict[Demand, Booking]) -> None:
        with contextlib.ExitStack() as stack:
            for user in list(self._reservations):
                stack.enter_context(self.lift_reservations(user))
            for booking in self.bookings.values():
                self.timeline.remove_booking(booking)
            self.bookings = {
                demand: self.timeline.add_booking(booking) for demand, booking in bookings.items()
            }

    def _admit_request(self, demand: Demand, node_count: int) -> bool:
        """Book `node_count` nodes for `demand`, if necessary with the admitted requests in another order."""
        previous_bookings = dict(self.bookings)
        if previous := self.bookings.pop(demand, None):
            self.timeline.remove_booking(previous)
        if is_booked := self._book_request(demand, node_count, self._count_present_nodes(demand)):
            if not self._is_at_risk(self.bookings[demand]):
                return True
            previous_bookings = dict(self.bookings)
        counts = {
            other: booking.node_count for other, booking in self.bookings.items() if other is not demand
        }
        orders = _list_orders(demand, list(counts)) if counts and self._reorder_budget > 0 else []
        counts[demand] = node_count
        for order in orders:
            self._reorder_budget -= len(counts)
            self._replace_bookings({})
            if all(self._book_request(other, counts[other], {}) for other in order):
                if not (is_booked and self._is_at_risk(self.bookings[demand])):
                    return True
            elif order[0] is demand and not self.bookings:
                break  # It does not fit even alone.
        if orders or previous:
            self._replace_bookings(previous_bookings)
        return is_booked

    def _enlarge_booking(self, demand: Demand) -> None:
        """Book as many nodes as can be had by the deadline."""
        low_count, high_count, count = demand.min_node_count, demand.node_count, demand.node_count
        while low_count < high_count:
            if self._admit_request(demand, count):
                low_count = count
            else:
                high_count = count - 1
            count = (low_count + high_count + 1) // 2

    def _book_substitutes(self, demand: Demand) -> None:
        """Book one more node for each that is late, if other requests have time to wait for it."""
        ledger, count = self._ledger, self.bookings[demand].node_count
        states = {node: node.state for node in self.claims.list_previous_nodes(demand.id) if node.is_usable}
        late_count = sum(
            isinstance(state, Fenced)
            and get_late_time(ledger, demand, node, state.kill_time_s) <= self._now_s
            for node, state in states.items()
        )
        if late_count and len(self.bookings) > 1:
            self._substitute_counts[demand] = late_count
            if not self._admit_request(demand, count + late_count):
                del self._substitute_counts[demand]

    def _get_node_count(self, booking: Booking) -> int:
        return booking.node_count - self._substitute_counts.get(booking.demand, 0)

    def _advance_booking(self, booking: Booking) -> None:
        demand = booking.demand
        with self.lift_reservations(demand.user):
            self.timeline.remove_booking(booking)
            earliest = self._find_booking(demand, booking.node_count, booking.counts)
            is_earlier = earliest is not None and earliest.start_time_s < booking.start_time_s
            self.bookings[demand] = self.timeline.add_booking(
                earliest if earliest and is_earlier else booking
            )

    def _list_bookings(self, *, is_distant: bool) -> list[Booking]:
        horizon_s = self._now_s + MAX_IDLE_HOLD_S
        bookings = (b for b in self.bookings.values() if (b.start_time_s > horizon_s) == is_distant)
        return sorted(
            bookings,
            key=lambda booking: (
                booking.start_time_s,
                -booking.demand.priority,
                booking.demand.cutoff_time_s,
            ),
        )

    def assign_imminent_requests(self) -> None:
        bookings = self._list_bookings(is_distant=False)
        for booking in bookings:
            if booking.start_time_s <= self._now_s:
                self.claims.protect_previous_nodes(booking.demand.id)
        for booking in bookings:
            self._assign_nodes(booking, is_distant=False)
        for demand in self._waiting_requests:
            with self.lift_reservations(demand.user):
                self._plan_waiting_request(demand)

    def assign_distant_requests(self) -> None:
        """Their victims are named now, so that the pilots start only tasks that end in time."""
        counted_nodes = []
        for booking in self._list_bookings(is_distant=True):
            counted_nodes += self._assign_nodes(booking, is_distant=True)
            self._plan.limit_validity(booking.demand, self._now_s, booking.start_time_s - MAX_IDLE_HOLD_S)
        for node in counted_nodes:
            self.claims.remove_node(node)

    def _assign_nodes(self, booking: Booking, *, is_distant: bool) -> list[Node]:
        """Return the nodes that a distant request counts on, but does not hold."""
        demand, timeline, plan, count = (
            booking.demand,
            self.timeline,
            self._plan,
            self._get_node_count(booking),
        )
        plan.limit_validity(demand, self._now_s, demand.cutoff_time_s)
        if demand.is_held:
            plan.assignments[demand.id] = Assignment(demand, plan.partition, booking.start_time_s)
            return []
        with self.lift_reservations(demand.user):
            timeline.remove_booking(booking)
            selector = self._create_selector(booking)
            quotas = dict(selector.quotas)
            counted_nodes: list[Node] = []
            if is_distant:
                assignment, counted_nodes = selector.select_victims_only()
            else:
                assignment = selector.select_nodes(may_reclaim=self._may_reclaim(demand))
            nodes = [*assignment.kill_times_s, *counted_nodes]
            booking.counts = distribute_nodes(
                quotas, max(count, len(nodes)), self.claims.count_by_pool(nodes)
            )
            timeline.add_booking(booking)
        if booking.start_time_s <= self._now_s:
            # A new leader does not settle for fewer nodes before it has heard from all.
            assignment.commit_node_count = (
                demand.node_count if self._ledger.count_unreported_nodes() else count
            )
        assignment.node_count, plan.assignments[demand.id] = count, assignment
        return counted_nodes

    def _may_reclaim(self, demand: Demand) -> bool:
        """A new leader kills no task while idle nodes may be about to report."""
        report_time_s = self._ledger.elected_time_s + IDLE_REPORT_WAIT_S
        if self._now_s < report_time_s and any(
            pool.health == "lost" for pool in +self.timeline.unowned_counts
        ):
            self._plan.limit_validity(demand, self._now_s, report_time_s)
            return False
        return self._now_s < demand.last_reclaim_time_s

    def _create_selector(self, booking: Booking) -> NodeSelector:
        demand, timeline, now_s, count = (
            booking.demand,
            self.timeline,
            self._now_s,
            self._get_node_count(booking),
        )
        pools = timeline.list_pools(demand, booking.start_time_s)

        def count_quotas(delay_s: float) -> PoolCounts:
            end_time_s = booking.end_time_s + delay_s
            free_counts = timeline.count_by_pool(
                pools, booking.start_time_s, end_time_s, get_max_node_count(count)
            )
            return timeline.choose_quotas(demand, free_counts, count, booking.counts)

        start_time_s, handoff = booking.start_time_s, self._ledger.handoffs.get(demand.id)
        if start_time_s <= now_s and handoff and handoff.assignment and handoff.assignment.commit_node_count:
            start_time_s = handoff.assignment.start_time_s
        latest_kill_time_s = start_time_s + demand.grace_s
        if (
            demand.grace_s
            and sum(count_quotas(max(0.0, latest_kill_time_s - booking.start_time_s)).values()) < count
        ):
            latest_kill_time_s = start_time_s  # The next request on these nodes leaves no time for a grace.
        latest_kill_time_s = max(now_s, min(latest_kill_time_s, demand.last_kill_time_s))
        return NodeSelector(
            self._ledger,
            self._plan,
            self.claims,
            timeline,
            demand,
            start_time_s,
            latest_kill_time_s,
            count,
            count_quotas(0.0),
        )

    def _plan_waiting_request(self, demand: Demand) -> None:
        """Refuse `demand`, or keep jobs and loans from the nodes that it needs if running work ends early."""
        plan, timeline, count = self._plan, self.timeline, demand.min_node_count
        first_time_s = self._get_first_start_time(demand)
        booking = self._find_booking(demand, count, self._count_present_nodes(demand), with_lost=True)
        if (
            self._now_s >= demand.cutoff_time_s
            or (demand.is_immediate and booking is None)
            or timeline.count_possible_nodes(demand, first_time_s) < count
        ):
            plan.refusals[demand.id] = self.count_obtainable_nodes(demand)
            return
        plan.limit_validity(demand, self._now_s, demand.cutoff_time_s)
        if booking is None:
            pools, end_time_s = (
                timeline.list_pools(demand, first_time_s),
                demand.cutoff_time_s + self._margin_s,
            )
            counts = distribute_nodes(timeline.count_by_pool(pools, first_time_s, end_time_s, count), count)
            booking = Booking(demand, first_time_s, end_time_s, counts)
        elif (
            demand.id in self._ledger.handoffs
        ):  # Lost nodes may rejoin, so it keeps those that it has emptied.
            assignment = plan.assignments[demand.id] = Assignment(
                demand, plan.partition, booking.start_time_s
            )
            for node in self.claims.release_previous_nodes(demand.id):
                if node.owner is None and node.is_usable and booking.start_time_s <= self._now_s:
                    assignment.kill_times_s[node] = max(self._now_s, demand.last_kill_time_s)
                    self.claims.add_node(node, demand.id)
        timeline.add_booking(booking)

    def count_obtainable_nodes(self, demand: Demand) -> int:
        """Return the most nodes that a request which is not admitted can be sure of by its deadline."""
        counts = range(1, demand.min_node_count)
        return bisect_left(counts, True, key=lambda count: self._find_booking(demand, count, {}) is None)


def _list_orders(demand: Demand, admitted: list[Demand]) -> list[list[Demand]]:
    by_cutoff = sorted([*admitted, demand], key=lambda other: other.cutoff_time_s)
    orders = [[demand, *admitted], by_cutoff, sorted(by_cutoff, key=lambda d: d.cutoff_time_s + d.duration_s)]
    if len(by_cutoff) <= MAX_PERMUTED_REQUEST_COUNT:
        orders += map(list, itertools.permutations(by_cutoff))
    return orders
