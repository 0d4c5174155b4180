"""Books each reservation on nodes that last for its whole period, because a request keeps its nodes."""

import itertools
import math

from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.planning.bookings import Booking
from nodelease.scheduler.planning.demands import Demand
from nodelease.scheduler.planning.pools import Pool
from nodelease.scheduler.planning.shifts import ShiftableTimeline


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

    def _list_pools(self, reservation: Demand, start_time_s: float) -> list[Pool]:
        """A new leader books first the nodes that are yet to report, so that no open handoff is displaced."""
        with_lost = self._ledger.is_recovering
        pools = self._timeline.list_pools(reservation, start_time_s, with_lost=with_lost)
        return sorted(pools, key=lambda pool: pool.health == "usable") if with_lost else pools
