"""Books each reservation on nodes that last for its whole period, because a request keeps its nodes."""

import itertools
import math
from collections import Counter

from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.planning.bookings import Booking, distribute_nodes
from nodelease.scheduler.planning.demands import Demand
from nodelease.scheduler.planning.pools import Pool
from nodelease.scheduler.planning.shifts import ShiftableTimeline

ACQUISITION_TIMEOUT_S = 150.0  # A reservation that starts sooner is accepted once the pool has its nodes.


class ReservationBookings:
    def __init__(self, ledger: Ledger, timeline: ShiftableTimeline) -> None:
        self._ledger, self._timeline = ledger, timeline
        # By booked reservation: the start, the end and the count of what it lacks.
        self.shortages: dict[Demand, list[tuple[float, float, int]]] = {}
        self.lasting_counts: dict[Demand, int] = {}  # The nodes that each has for its whole period.

    def book_reservation(self, reservation: Demand) -> int:
        """Book `reservation`, and return how many of its nodes do not last for the whole period."""
        timeline = self._timeline
        start_time_s = max(reservation.start_time_s, self._ledger.now_s)
        end_time_s = max(reservation.end_time_s, start_time_s)
        pools = self._list_pools(reservation, start_time_s)

        def add_nodes(start_s: float, end_s: float, count: int) -> int:
            """Return how many of `count` do not fit."""
            used_counts = timeline.count_used_nodes(reservation.user, start_s, end_s)
            booking = Booking(reservation, start_s, end_s, {}, {})
            return count - timeline.fit_nodes(booking, pools, count, used_counts).node_count

        missing_count = add_nodes(start_time_s, end_time_s, reservation.node_count)
        is_accepted = reservation.id in self._ledger.demands["reservation"]
        if missing_count and is_accepted and timeline.charges.has_scarce_nodes:
            timeline.waive_covers()  # A request's cover can change when another request ends.
            missing_count = add_nodes(start_time_s, end_time_s, missing_count)
        self.lasting_counts[reservation] = reservation.node_count - missing_count
        shortages = self.shortages[reservation] = []
        if missing_count:  # It gets each node when that becomes free.
            times_s = sorted(timeline.list_gain_times(pools, start_time_s, end_time_s))
            for start_s, end_s in itertools.pairwise([start_time_s, *times_s, end_time_s]):
                if count := add_nodes(start_s, end_s, missing_count):
                    shortages.append((start_s, end_s, count))
        return missing_count

    def count_missing_nodes(
        self, reservation: Demand, start_time_s: float = -math.inf, end_time_s: float = math.inf
    ) -> int:
        """Return the most nodes that the booked `reservation` lacks at any time of the interval."""
        shortages = self.shortages.get(reservation, ())
        return max((count for s, e, count in shortages if s < end_time_s and start_time_s < e), default=0)

    def list_replacements(self) -> list[Booking]:
        """Return the preemptible holders that guaranteed ones may have to replace, for each reservation.

        Those preempt no job, so none may run there during the booking. Each includes the earlier ones
        that it overlaps, and is in no timeline.
        """
        ledger, timeline = self._ledger, self._timeline
        if ledger.config.pool is None:
            return []
        script_users = {run.record.user for run in ledger.open_runs.values() if run.transfer}
        bookings: list[Booking] = []
        own_counts: dict[Demand, Counter[Pool]] = {}
        for reservation in sorted(self.shortages, key=lambda demand: demand.start_time_s):
            is_used = reservation.start_time_s <= ledger.now_s and reservation.user in script_users
            if is_used or not (missing_count := self.count_missing_nodes(reservation)):
                continue
            start_time_s, end_time_s = max(reservation.start_time_s, ledger.now_s), reservation.end_time_s
            firm_index, index = (
                timeline.partition.constraints[reservation.constraints._replace(needs_firm=needs_firm)]
                for needs_firm in (True, False)
            )
            pools = [p for p in timeline.list_all_pools() if p.matches[index] and not p.matches[firm_index]]
            pools.sort(key=lambda pool: pool.leave_time_s)
            own_counts = {
                other: counts for other, counts in own_counts.items() if other.end_time_s > start_time_s
            }
            earlier_counts = sum(own_counts.values(), Counter[Pool]())
            free_counts = Counter(timeline.count_by_pool(pools, start_time_s, end_time_s)) - earlier_counts
            own_counts[reservation] = Counter(distribute_nodes(free_counts, missing_count))
            counts = earlier_counts + own_counts[reservation]
            bookings.append(Booking(reservation, start_time_s - ACQUISITION_TIMEOUT_S, end_time_s, counts))
        return bookings

    def _list_pools(self, reservation: Demand, start_time_s: float) -> list[Pool]:
        """A new leader books first the nodes that are yet to report, so that no open handoff is displaced."""
        with_lost = self._ledger.is_recovering
        pools = self._timeline.list_pools(reservation, start_time_s, with_lost=with_lost)
        return sorted(pools, key=lambda pool: pool.health == "usable") if with_lost else pools
