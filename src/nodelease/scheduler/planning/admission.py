"""Decides which urgent requests can be met, and when each starts. It books counts, and names no node.

Requests are booked by priority, then by their previous start, and then by age. One that is admitted stays so
while it can be met, unless a request of higher priority needs its nodes.
"""

import contextlib
import itertools
import math
from bisect import bisect_left
from collections import Counter
from collections.abc import Iterator, Mapping

from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.ownership.states import Fenced
from nodelease.scheduler.planning.claims import Claims
from nodelease.scheduler.planning.demands import Demand
from nodelease.scheduler.planning.lateness import get_late_time
from nodelease.scheduler.planning.pools import Partition, Pool
from nodelease.scheduler.planning.reservations import ReservationBookings
from nodelease.scheduler.planning.timeline import Booking, Timeline, distribute_nodes

MAX_PERMUTED_REQUEST_COUNT = 4  # Every order of this many requests is tried, and three orders of more.
# The next two bound the time of one plan. Further requests are admitted only if they can start at once.
MAX_REORDERED_BOOKING_COUNT = 300
MAX_SEARCH_STEP_COUNT = 2000  # Later start times that are tried, or listed for a search.
LISTED_TIMES_PER_STEP = 20


class UrgentSchedule:
    def __init__(
        self, ledger: Ledger, partition: Partition, requests: list[Demand], reservations: list[Demand]
    ) -> None:
        self._ledger, self._now_s = ledger, ledger.now_s
        self._margin_s = ledger.timeouts.substitution_timeout_s  # For an ordinary handoff.
        self.timeline = Timeline(ledger, partition, is_urgent=True)
        self.claims = Claims(ledger, partition)
        self.bookings: dict[Demand, Booking] = {}  # Of the admitted requests.
        self.waiting_requests: list[Demand] = []
        self.reservations = ReservationBookings(ledger, self.timeline, self.bookings)
        self._substitute_counts: dict[Demand, int] = {}  # Booked beyond what the request commits.
        self._reorder_budget, self._search_budget = MAX_REORDERED_BOOKING_COUNT, MAX_SEARCH_STEP_COUNT
        for reservation in reservations:
            self.reservations.book_reservation(reservation)
        self._admit_requests(requests)

    def _get_previous_start_time(self, demand: Demand) -> float:
        """In this order, a plan finds the previous one's arrangement again, so that two do not alternate."""
        if (handoff := self._ledger.handoffs.get(demand.id)) is None:
            return math.inf
        return max(handoff.assignment.start_time_s, self._now_s) if handoff.assignment else self._now_s

    def _admit_requests(self, requests: list[Demand]) -> None:
        ranked = sorted(requests, key=lambda d: (-d.priority, self._get_previous_start_time(d), d.sequence))
        for _, group in itertools.groupby(ranked, key=lambda demand: demand.priority):
            demands = list(group)
            for demand in demands:
                if not self._admit_request(demand, demand.min_node_count):
                    self.waiting_requests.append(demand)
            for demand in demands:
                if demand in self.bookings and demand.min_node_count < demand.node_count:
                    self._enlarge_booking(demand)
        for demand in ranked:
            if demand in self.bookings and self.bookings[demand].start_time_s <= self._now_s:
                self._book_substitutes(demand)
        # A request may still wait for the earlier booking of one that has since been enlarged.
        if any(demand.min_node_count < demand.node_count for demand in self.bookings):
            for booking in sorted(self.bookings.values(), key=lambda booking: booking.start_time_s):
                if booking.start_time_s > self.get_first_start_time(booking.demand):
                    self._advance_booking(booking)

    @property
    def is_exhaustive(self) -> bool:
        """False if a request may be waiting only because the search has ended."""
        return self._search_budget > 0

    def lift_reservations(self, demand: Demand) -> contextlib.AbstractContextManager[None]:
        """Meanwhile, the request can use the reservations of its user."""
        return self.reservations.lift_reservations(demand.user, demand.end_time_s + self._margin_s)

    def count_present_nodes(self, demand: Demand) -> Counter[Pool]:
        return self.claims.count_by_pool(self.claims.list_previous_nodes(demand.id))

    def get_first_start_time(self, demand: Demand) -> float:
        return max(demand.start_time_s, self._now_s)

    def get_node_count(self, booking: Booking) -> int:
        """Return how many nodes the request is to get."""
        return booking.node_count - self._substitute_counts.get(booking.demand, 0)

    def _iterate_start_times(self, demand: Demand, node_count: int, pools: list[Pool]) -> Iterator[float]:
        timeline, first_time_s = self.timeline, self.get_first_start_time(demand)
        yield first_time_s
        if demand in self._substitute_counts or self._search_budget <= 0:
            return
        times_s = sorted(timeline.list_gain_times(pools, first_time_s, demand.cutoff_time_s - self._margin_s))
        self._search_budget -= len(timeline.bookings) // LISTED_TIMES_PER_STEP
        first_index = bisect_left(times_s, node_count, key=lambda t: timeline.count_capacity(pools, t))
        for time_s in times_s[first_index : first_index + max(self._search_budget, 0)]:
            self._search_budget -= 1
            yield time_s

    def find_booking(
        self,
        demand: Demand,
        node_count: int,
        present_counts: Mapping[Pool, int],
        pools: list[Pool] | None = None,
    ) -> Booking | None:
        """Return the earliest booking on `pools`, by default all usable ones that suit `demand`."""
        timeline = self.timeline
        pools = pools or timeline.list_pools(demand, self.get_first_start_time(demand))
        for start_time_s in self._iterate_start_times(demand, node_count, pools):
            end_time_s = start_time_s + self._margin_s + demand.duration_s
            free_counts = timeline.count_by_pool(pools, start_time_s, end_time_s, node_count)
            quotas = timeline.choose_quotas(demand, start_time_s, free_counts, node_count, present_counts)
            if sum(quotas.values()) >= node_count:
                counts = distribute_nodes(quotas, node_count, present_counts)
                return Booking(demand, start_time_s, end_time_s, counts)
        return None

    def count_obtainable_nodes(self, demand: Demand) -> int:
        """Return the most nodes that a request which is not admitted can be sure of by its deadline."""
        counts = range(1, demand.min_node_count)
        return bisect_left(counts, True, key=lambda count: self.find_booking(demand, count, {}) is None)

    def _find_booking_by_shifts(
        self, demand: Demand, node_count: int, present_counts: Mapping[Pool, int]
    ) -> Booking | None:
        """If `demand` cannot start at once and without late nodes, make room for it in each alternative."""
        timeline, first_time_s = self.timeline, self.get_first_start_time(demand)

        def rank_booking(booking: Booking | None) -> tuple[bool, float]:
            return (True, math.inf) if booking is None else (self._is_at_risk(booking), booking.start_time_s)

        timeline.keep_label_value(demand, present_counts)
        booking = self.find_booking(demand, node_count, present_counts)
        if booking and (displaced_counts := _count_displaced_nodes(booking, present_counts)):
            shift = timeline.make_room(list(displaced_counts), displaced_counts.total())
            other = self.find_booking(demand, node_count, present_counts) if shift else None
            if other and rank_booking(other) <= rank_booking(booking):
                booking = other
            else:
                timeline.undo_shift(shift)
        if rank_booking(booking) > (False, first_time_s) and self._search_budget > 0:
            all_pools = timeline.list_pools(demand, first_time_s)
            for pools in timeline.list_alternatives(demand, all_pools, node_count):
                if shift := timeline.make_room(pools):
                    other = self.find_booking(demand, node_count, present_counts, pools)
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
        with self.lift_reservations(demand):
            if previous := self.bookings.pop(demand, None):
                self.timeline.remove_booking(previous)
            booking = self._find_booking_by_shifts(demand, node_count, present_counts)
            if kept_booking := booking or previous:
                self.bookings[demand] = self.timeline.add_booking(kept_booking)
        return booking is not None

    def _replace_bookings(self, bookings: dict[Demand, Booking]) -> None:
        with contextlib.ExitStack() as stack:
            for demand in self.bookings:
                stack.enter_context(self.lift_reservations(demand))
            if bookings:  # Any user's reservation may have moved to their nodes meanwhile.
                end_time_s = max(demand.end_time_s for demand in bookings) + self._margin_s
                for user in reversed(self.reservations.list_users()):
                    stack.enter_context(self.reservations.lift_reservations(user, end_time_s))
            while self.bookings:
                self.timeline.remove_booking(self.bookings.popitem()[1])
            for demand, booking in bookings.items():
                self.bookings[demand] = self.timeline.add_booking(booking)

    def _admit_request(self, demand: Demand, node_count: int) -> bool:
        """Book `node_count` nodes for `demand`, if necessary with the admitted requests in another order.

        If that fails, `demand` keeps the booking that it has.
        """
        is_booked = self._book_request(demand, node_count, self.count_present_nodes(demand))
        if (is_booked and not self._is_at_risk(self.bookings[demand])) or self._reorder_budget < len(
            self.bookings
        ):
            return is_booked
        previous_bookings = dict(self.bookings)
        counts = {other: booking.node_count for other, booking in previous_bookings.items()} | {
            demand: node_count
        }
        orders = _list_orders(demand, [other for other in counts if other is not demand])
        for order in orders:
            self._reorder_budget -= len(counts)
            self._replace_bookings({})
            if all(self._book_request(other, counts[other], {}) for other in order):
                if not (is_booked and self._is_at_risk(self.bookings[demand])):
                    return True
            elif order[0] is demand and not self.bookings:
                break  # It does not fit even alone.
        if orders:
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
        nodes = self.claims.list_previous_nodes(demand.id) if len(self.bookings) > 1 else []
        kill_times_s = {n: n.state.kill_time_s for n in nodes if n.is_usable and isinstance(n.state, Fenced)}
        late_times_s = (get_late_time(self._ledger, demand, node, t) for node, t in kill_times_s.items())
        if late_count := sum(time_s <= self._now_s for time_s in late_times_s):
            self._substitute_counts[demand] = late_count
            if not self._admit_request(demand, self.bookings[demand].node_count + late_count):
                del self._substitute_counts[demand]

    def _advance_booking(self, booking: Booking) -> None:
        demand = booking.demand
        with self.lift_reservations(demand):
            self.timeline.remove_booking(booking)
            earliest = self.find_booking(demand, booking.node_count, booking.counts)
            if earliest is not None and earliest.start_time_s < booking.start_time_s:
                booking = earliest
            self.bookings[demand] = self.timeline.add_booking(booking)


def _count_displaced_nodes(booking: Booking, present_counts: Mapping[Pool, int]) -> Counter[Pool]:
    """Count the usable nodes that the request would give up for others."""
    counts = Counter({pool: count for pool, count in present_counts.items() if pool.health == "usable"})
    booked_counts = Counter(booking.counts)
    return counts - booked_counts if booked_counts - counts else Counter()


def _list_orders(demand: Demand, admitted: list[Demand]) -> list[list[Demand]]:
    if not admitted:
        return []
    by_cutoff = sorted([*admitted, demand], key=lambda other: other.cutoff_time_s)
    orders = [[demand, *admitted], by_cutoff, sorted(by_cutoff, key=lambda other: other.end_time_s)]
    if len(by_cutoff) <= MAX_PERMUTED_REQUEST_COUNT:
        orders += map(list, itertools.permutations(by_cutoff))
    return orders
