"""Decides which urgent requests can be met, and when each starts. It books counts, and names no node.

Requests are booked by priority, then by their previous start, and then the earliest deadline first. One that
is admitted stays so while it can be met, unless a request of higher priority needs its nodes.
"""

import contextlib
import functools
import itertools
import math
from bisect import bisect_left
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping

from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.planning.bookings import Booking, distribute_nodes
from nodelease.scheduler.planning.charges import Charges
from nodelease.scheduler.planning.claims import Claims
from nodelease.scheduler.planning.demands import Demand
from nodelease.scheduler.planning.lateness import is_late
from nodelease.scheduler.planning.pools import Partition, Pool
from nodelease.scheduler.planning.reservations import ReservationBookings
from nodelease.scheduler.planning.shifts import ShiftableTimeline
from nodelease.scheduler.planning.timeline import ENDING_TOLERANCE_S

MAX_PERMUTED_REQUEST_COUNT = 4  # Every order of this many requests is tried, and three orders of more.
# The next two bound the time of one plan. Further requests are admitted only if they can start at once.
MAX_REORDERED_BOOKING_COUNT = 300
MAX_SEARCH_STEP_COUNT = 2000  # Later start times that are tried, or listed for a search.
LISTED_TIMES_PER_STEP = 20


class UrgentSchedule:
    def __init__(
        self,
        ledger: Ledger,
        partition: Partition,
        requests: list[Demand],
        reservations: list[Demand],
        charges: Charges,
    ) -> None:
        self._ledger, self._now_s = ledger, ledger.now_s
        self._margin_s = ledger.timeouts.substitution_timeout_s  # For an ordinary handoff.
        self.timeline = ShiftableTimeline(ledger, partition, is_urgent=True, charges=charges)
        self.claims = Claims(ledger, partition)
        self.bookings: dict[Demand, Booking] = {}  # Of the admitted requests.
        self.waiting_requests: dict[Demand, Booking | None] = {}  # With what each gets if lost nodes rejoin.
        self.reservations = ReservationBookings(ledger, self.timeline)
        self._has_competition = len(requests) > 1
        self._substitute_counts: dict[Demand, int] = {}  # Booked beyond what the request commits.
        self._reorder_budget, self._search_budget = MAX_REORDERED_BOOKING_COUNT, MAX_SEARCH_STEP_COUNT
        # If nodes have failed, the reservations that the fewest nodes suit are kept first.
        reservations.sort(key=lambda demand: self.timeline.count_possible_nodes(demand, self._now_s))
        for reservation in reservations:
            self.reservations.book_reservation(reservation)
        self._admit_requests(requests)

    def _get_previous_start_time(self, demand: Demand) -> float:
        """In this order, a plan finds the previous one's arrangement again, so that two do not alternate."""
        handoff = self._ledger.handoffs.get(demand.id)
        if handoff is None or (handoff.assignment and not handoff.assignment.is_admitted):
            return math.inf
        return max(handoff.assignment.start_time_s, self._now_s) if handoff.assignment else self._now_s

    def _rank_request(self, demand: Demand) -> tuple[int, float, float, int]:
        """An admission without nodes is not stored, so the requests of earlier terms go by age."""
        is_inherited = demand.sequence <= self._ledger.inherited_sequence
        cutoff_time_s = -math.inf if is_inherited else demand.cutoff_time_s
        return -demand.priority, self._get_previous_start_time(demand), cutoff_time_s, demand.sequence

    def _admit_requests(self, requests: list[Demand]) -> None:
        ranked = sorted(requests, key=self._rank_request)
        for _, group in itertools.groupby(ranked, key=lambda demand: demand.priority):
            self._admit_peers(list(group))
        for booking in filter(None, self.waiting_requests.values()) if self._ledger.is_recovering else ():
            self.timeline.remove_booking(booking)
        # A request may still wait for the earlier booking of one that has since been enlarged.
        if any(demand.min_node_count < demand.node_count for demand in self.bookings):
            for booking in sorted(self.bookings.values(), key=lambda booking: booking.start_time_s):
                if booking.start_time_s > self.get_first_start_time(booking.demand):
                    self._advance_booking(booking)

    def _admit_peers(self, demands: list[Demand]) -> None:
        """Book requests of one priority. The minimum of each precedes the optional nodes of the others."""
        flexible_demands = [demand for demand in demands if demand.min_node_count < demand.node_count]
        for is_new, group in itertools.groupby(demands, key=lambda d: d.id not in self._ledger.handoffs):
            peers = list(group)
            for demand in peers:
                if not self._admit_peer(demand, flexible_demands):
                    self.waiting_requests[demand] = self._book_lost_nodes(demand)
            for demand in () if is_new else peers:
                if demand.min_node_count == demand.node_count:
                    self._book_substitutes(demand)
        for demand in demands:
            if demand in self.bookings:
                self._enlarge_booking(demand)
                if self.get_node_count(self.bookings[demand]) < demand.node_count:
                    self._exceed_cover(demand, functools.partial(self._enlarge_booking, demand))
        for demand in demands:
            if demand.min_node_count < demand.node_count or demand.id not in self._ledger.handoffs:
                self._book_substitutes(demand)

    def _book_lost_nodes(self, demand: Demand) -> Booking | None:
        """Return the booking that `demand` would get if the lost nodes rejoined."""
        timeline = self.timeline
        pools = timeline.list_pools(demand, self.get_first_start_time(demand), with_lost=True)
        if all(pool.health == "usable" for pool in pools):
            return None
        booking = self.find_booking(demand, demand.min_node_count, self.count_present_nodes(demand), pools)
        if booking and self._ledger.is_recovering:  # No later request is admitted on these nodes.
            timeline.add_booking(booking)
        return booking

    def _admit_peer(self, demand: Demand, flexible_demands: list[Demand]) -> bool:
        def admit_request() -> bool:
            return self._admit_again(demand) or self._admit_minimum(demand, flexible_demands)

        return admit_request() or self._exceed_cover(demand, admit_request)

    def _exceed_cover(self, demand: Demand, book_nodes: Callable[[], bool]) -> bool:
        """Call `book_nodes` with all reservations of the user. `demand` keeps only what it lacks."""
        timeline = self.timeline
        if timeline.charges.get_cover(demand.user, demand.id) is None:
            return False
        set_count = functools.partial(timeline.set_excess_count, demand.user, demand.id)
        low_count, high_count = timeline.charges.excess_counts.get(demand.id, 0), demand.node_count
        set_count(high_count)
        if not book_nodes():
            set_count(low_count)
            return False
        while low_count < high_count:
            count, previous = (low_count + high_count) // 2, self.bookings[demand]
            previous_bookings, shift_count = dict(self.bookings), timeline.shift_count
            set_count(count)
            if (
                self._book_request(demand, previous.node_count, self.count_present_nodes(demand))
                and self.bookings[demand].start_time_s <= previous.start_time_s
            ):
                high_count = count
            else:
                self._restore_bookings(previous_bookings, shift_count)
                low_count = count + 1
        set_count(high_count)
        return True

    def _admit_again(self, demand: Demand) -> bool:
        """Book the optional nodes of the previous plan at once, so that no other request is put on them."""
        handoff = self._ledger.handoffs.get(demand.id)
        count = handoff.assignment.node_count if handoff and handoff.assignment else 0
        return count > demand.min_node_count and self._admit_request(demand, count)

    def _admit_minimum(self, demand: Demand, peers: list[Demand]) -> bool:
        """If necessary, `peers` give up their optional nodes for it."""
        if self._admit_request(demand, demand.min_node_count):
            return True
        enlarged = [
            p
            for p in peers
            if p in self.bookings and self.get_node_count(self.bookings[p]) > p.min_node_count
        ]
        if not enlarged:
            return False
        previous_bookings, shift_count = dict(self.bookings), self.timeline.shift_count
        for peer in enlarged:
            self._book_request(peer, peer.min_node_count, self.count_present_nodes(peer))
        if not self._admit_request(demand, demand.min_node_count):
            self._restore_bookings(previous_bookings, shift_count)
        return demand in self.bookings

    def _restore_bookings(self, bookings: dict[Demand, Booking], shift_count: int) -> None:
        self.timeline.undo_shifts(shift_count)
        self._replace_bookings(bookings)

    @property
    def is_exhaustive(self) -> bool:
        """False if a request may be waiting only because the search has ended."""
        return self._search_budget > 0

    @property
    def has_substitutes(self) -> bool:
        return bool(self._substitute_counts)

    def lift_reservations(self, demand: Demand) -> contextlib.AbstractContextManager[None]:
        """Meanwhile, the request can use the reservations of its user."""
        return self.timeline.lift_reservations(demand.user, demand.id, demand.end_time_s + self._margin_s)

    def count_present_nodes(self, demand: Demand) -> Counter[Pool]:
        return self.claims.count_previous_nodes(demand.id)

    def get_first_start_time(self, demand: Demand) -> float:
        return max(demand.start_time_s, self._now_s)

    def get_node_count(self, booking: Booking) -> int:
        """Return how many nodes the request is to get."""
        return booking.node_count - self._substitute_counts.get(booking.demand, 0)

    def _get_end_time(self, demand: Demand, start_time_s: float) -> float:
        """A handoff in progress has used a part of its margin."""
        handoff = self._ledger.handoffs.get(demand.id)
        previous_time_s = handoff.assignment.start_time_s if handoff and handoff.assignment else math.inf
        used_s = (
            min(start_time_s - previous_time_s, self._margin_s / 2)
            if previous_time_s < start_time_s <= self._now_s
            else 0.0
        )
        return start_time_s + self._margin_s - used_s + demand.duration_s

    def _iterate_start_times(self, demand: Demand, node_count: int, pools: list[Pool]) -> Iterator[float]:
        timeline, first_time_s = self.timeline, self.get_first_start_time(demand)
        previous_time_s = self._get_previous_start_time(demand)
        # A loan ends `return_margin_s` early. Gaining that time is worth no further victim.
        latest_time_s = first_time_s + self._ledger.timeouts.return_margin_s + ENDING_TOLERANCE_S
        if (
            self._now_s == first_time_s < previous_time_s <= latest_time_s
            and sum(timeline.unowned_counts[p] for p in pools) < node_count
        ):
            yield previous_time_s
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
        pools = pools or self.timeline.list_pools(demand, self.get_first_start_time(demand))
        return self._try_sparing_jobs(
            functools.partial(self._find_earliest_booking, demand, node_count, present_counts, pools)
        )

    def _try_sparing_jobs(self, find_booking: Callable[[], Booking | None]) -> Booking | None:
        """To spare the preemptible jobs, a request waits for running work as long as it would for a grace."""
        timeline, shift_count = self.timeline, self.timeline.shift_count
        if not timeline.preemptible_counts:
            return find_booking()
        with timeline.spare_jobs():
            booking = find_booking()
        if booking and booking.start_time_s <= max(booking.demand.last_kill_time_s, self._now_s):
            return booking
        timeline.undo_shifts(shift_count)
        return find_booking()

    def _find_earliest_booking(
        self, demand: Demand, node_count: int, present_counts: Mapping[Pool, int], pools: list[Pool]
    ) -> Booking | None:
        timeline = self.timeline
        with self.lift_reservations(demand):
            for start_time_s in self._iterate_start_times(demand, node_count, pools):
                end_time_s = self._get_end_time(demand, start_time_s)
                free_counts = timeline.count_by_pool(pools, start_time_s, end_time_s, node_count)
                quotas = timeline.choose_quotas(demand, start_time_s, free_counts, node_count, present_counts)
                if sum(quotas.values()) >= node_count:
                    counts = distribute_nodes(quotas, node_count, present_counts)
                    return Booking(demand, start_time_s, end_time_s, counts, present_counts)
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

        if present_counts:
            start_time_s = max(first_time_s, self._get_previous_start_time(demand))
            end_time_s = self._get_end_time(demand, start_time_s)
            timeline.keep_present_nodes(demand, present_counts, start_time_s, end_time_s)
        booking = self.find_booking(demand, node_count, present_counts)
        if rank_booking(booking) > (False, first_time_s) and self._search_budget > 0:
            all_pools = timeline.list_pools(demand, first_time_s)
            limit_time_s = booking.start_time_s if booking else math.inf
            fit_request = functools.partial(self._fit_request, demand, node_count, limit_time_s)
            for pools in timeline.list_alternatives(demand, all_pools, node_count):
                for make_room in (timeline.make_room, fit_request):
                    shift_count = timeline.shift_count
                    if make_room(pools):
                        other = self.find_booking(demand, node_count, present_counts, pools)
                        if rank_booking(other) < rank_booking(booking):
                            return other
                    timeline.undo_shifts(shift_count)
        return booking

    def _fit_request(self, demand: Demand, node_count: int, limit_time_s: float, pools: list[Pool]) -> bool:
        """Search for moves that let `demand` start on `pools` by `limit_time_s`. Return whether some do."""
        timeline, shift_count = self.timeline, self.timeline.shift_count
        if len(timeline.totals) == 1:
            return False
        times_s: Iterable[float] = [self.get_first_start_time(demand)]
        if timeline.charges.reservations:  # `make_room` moves none off the nodes of its user's requests.
            times_s = self._iterate_start_times(demand, node_count, pools)
        for start_time_s in itertools.takewhile(lambda time_s: time_s <= limit_time_s, times_s):
            if timeline.count_capacity(pools, start_time_s) >= node_count:
                booking = Booking(demand, start_time_s, self._get_end_time(demand, start_time_s), {}, {})
                timeline.remove_booking(timeline.fit_nodes(booking, pools, node_count))
                if booking.node_count == node_count:
                    return True
                timeline.undo_shifts(shift_count)
        return False

    def _is_at_risk(self, booking: Booking) -> bool:
        """Return whether the booking needs late nodes. Another order may give it other pools."""
        if len(self.timeline.list_all_pools()) == 1:
            return False
        late_counts = self.timeline.count_late_nodes(booking.demand)
        return any(
            self.timeline.count_capacity([pool], booking.start_time_s) - late_counts[pool] < count
            for pool, count in booking.counts.items()
            if late_counts[pool]
        )

    def _book_request(self, demand: Demand, node_count: int, present_counts: Mapping[Pool, int]) -> bool:
        shift_count = self.timeline.shift_count
        if previous := self.bookings.pop(demand, None):
            self.timeline.remove_booking(previous)
        find_booking = functools.partial(self._find_booking_by_shifts, demand, node_count, present_counts)
        if (booking := self._try_sparing_jobs(find_booking)) is None:
            self.timeline.undo_shifts(shift_count)
        if kept_booking := booking or previous:
            self.bookings[demand] = self.timeline.add_booking(kept_booking)
        return booking is not None

    def _replace_bookings(self, bookings: dict[Demand, Booking]) -> None:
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
        previous_bookings, shift_count = dict(self.bookings), self.timeline.shift_count
        counts = {other: booking.node_count for other, booking in previous_bookings.items()} | {
            demand: node_count
        }
        orders = _list_orders(demand, [other for other in counts if other is not demand])
        for order in orders:
            self._reorder_budget -= len(counts)
            self._replace_bookings({})
            if all(self._book_request(other, counts[other], {}) for other in order):
                if not (is_booked and any(map(self._is_at_risk, self.bookings.values()))):
                    return True
            elif order[0] is demand and not self.bookings:
                break  # It does not fit even alone.
        if orders:
            self._restore_bookings(previous_bookings, shift_count)
        return is_booked

    def _enlarge_booking(self, demand: Demand) -> bool:
        """Book as many nodes as can be had by the deadline, and return whether those are more."""
        previous_count = low_count = self.get_node_count(self.bookings[demand])
        high_count = count = demand.node_count
        spares_jobs = low_count < high_count and self._can_spare_jobs(self.bookings[demand])
        with self.timeline.spare_jobs() if spares_jobs else contextlib.nullcontext():
            while low_count < high_count:
                if self._admit_request(demand, count):
                    low_count = count
                else:
                    high_count = count - 1
                count = (low_count + high_count + 1) // 2
        return low_count > previous_count

    def _can_spare_jobs(self, booking: Booking) -> bool:
        """Return whether there are preemptible jobs, and `booking` starts as early without their nodes."""
        timeline = self.timeline
        if not timeline.preemptible_counts:
            return False
        timeline.remove_booking(booking)
        with timeline.spare_jobs():
            other = self.find_booking(booking.demand, booking.node_count, booking.counts)
        timeline.add_booking(booking)
        return other is not None and other.start_time_s <= booking.start_time_s

    def _book_substitutes(self, demand: Demand) -> None:
        """Book one more node for each that is late, if the admitted requests have time to wait for it."""
        booking = self.bookings.get(demand)
        if booking is None or booking.start_time_s > self.get_first_start_time(demand):
            return
        # A request that has not taken its nodes yet may be booked on the late nodes of no demand.
        batches = self.claims.list_previous_batches(demand.id) if self._has_competition else []
        late_nodes = [node for batch in batches if is_late(self._ledger, demand, batch[0]) for node in batch]
        if booking.start_time_s > self._now_s or self._has_competition:
            nodes = [node for node in self.timeline.overdue_nodes if node.demand_id is None]
            late_nodes += (node for node in nodes if node.expected_empty_time_s > demand.cutoff_time_s)
        late_count = sum(self.claims.get_pool(node) in booking.counts for node in late_nodes)
        if late_count:
            self._substitute_counts[demand] = late_count
            if not self._admit_request(demand, booking.node_count + late_count):
                del self._substitute_counts[demand]

    def _advance_booking(self, booking: Booking) -> None:
        self.timeline.remove_booking(booking)
        earliest = self.find_booking(booking.demand, booking.node_count, booking.counts)
        if earliest is not None and earliest.start_time_s < booking.start_time_s:
            booking = earliest
        self.bookings[booking.demand] = self.timeline.add_booking(booking)


def _list_orders(demand: Demand, admitted: list[Demand]) -> list[list[Demand]]:
    if not admitted:
        return []
    by_cutoff = sorted([*admitted, demand], key=lambda other: other.cutoff_time_s)
    orders = [[demand, *admitted], by_cutoff, sorted(by_cutoff, key=lambda other: other.end_time_s)]
    if len(by_cutoff) <= MAX_PERMUTED_REQUEST_COUNT:
        orders += map(list, itertools.permutations(by_cutoff))
    return orders
