"""A timeline on which urgent requests share the nodes that are booked for their users' reservations."""

import contextlib
import functools
import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Mapping

from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.planning.bookings import Booking, StepFunction
from nodelease.scheduler.planning.charges import Charges, compute_credits
from nodelease.scheduler.planning.pools import Partition, Pool, PoolCounts
from nodelease.scheduler.planning.timeline import Timeline


class ChargedTimeline(Timeline):
    def __init__(
        self,
        ledger: Ledger,
        partition: Partition,
        *,
        is_urgent: bool,
        end_times_s: Mapping[str, float] = {},
        charges: Charges | None = None,
    ) -> None:
        self.charges = charges or Charges(ledger, [], ())
        # The rest is by user. Only users with a reservation have entries.
        self._request_bookings: dict[str, dict[Booking, None]] = defaultdict(dict)
        self._reservation_bookings: dict[str, dict[Booking, None]] = defaultdict(dict)
        self._lifts: dict[str, tuple[str, float]] = {}  # The request, and its latest end.
        self._credits: dict[str, dict[Pool, dict[float, int]]] = defaultdict(dict)
        self._stale_pools: dict[str, dict[Pool, None]] = {}  # Their credits are updated at the next read.
        reservations = [
            each for user_reservations in self.charges.reservations.values() for each in user_reservations
        ]
        super().__init__(
            ledger, partition, is_urgent=is_urgent, end_times_s=end_times_s, reservations=reservations
        )

    @functools.cached_property
    def _running_requests(self) -> dict[str, list[tuple[str, float, PoolCounts]]]:
        """By user: the owner, the end and the nodes of each."""
        ledger, requests = self._ledger, defaultdict(list)
        for group, nodes in ledger.availability.groups["firm"].items():
            if group.owner and group.owner.startswith("urgent:"):
                user = ledger.owners[group.owner].record.user
                if user in self.charges.reservations:
                    counts = nodes.count_by_pool(self.partition)
                    requests[user].append((group.owner, self.get_available_time(group), counts))
        return requests

    def _iterate_requests(self, user: str) -> Iterator[tuple[str, float, float, PoolCounts]]:
        """Yield the owner, the start, the end and the nodes of each running or booked request of `user`."""
        for owner, end_time_s, counts in self._running_requests[user]:
            yield owner, self._ledger.now_s, end_time_s, counts
        for booking in self._request_bookings[user]:
            yield booking.demand.id, booking.start_time_s, booking.end_time_s, booking.counts

    def count_used_nodes(self, user: str, start_time_s: float, end_time_s: float) -> Counter[Pool]:
        """Count the nodes of the requests of `user` that overlap the interval."""
        used_counts = Counter[Pool]()
        for _, start_s, end_s, counts in self._iterate_requests(user):
            if start_s < end_time_s and start_time_s < end_s:
                used_counts.update(counts)
        return used_counts

    def _change_counts(self, booking: Booking, sign: int) -> None:
        super()._change_counts(booking, sign)
        demand = booking.demand
        if demand.user in self.charges.reservations and demand.kind in ("urgent", "reservation"):
            bookings = self._request_bookings if demand.kind == "urgent" else self._reservation_bookings
            if sign > 0:
                bookings[demand.user][booking] = None
            else:
                del bookings[demand.user][booking]
            self._stale_pools.setdefault(demand.user, {}).update(dict.fromkeys(booking.counts))

    def _get_booked_counts(self, pool: Pool) -> StepFunction | None:
        while self._stale_pools:
            self._update_credits(*self._stale_pools.popitem())
        return super()._get_booked_counts(pool)

    def set_excess_count(self, user: str, owner: str, count: int) -> None:
        self.charges.excess_counts[owner] = count
        self._invalidate_credits(user)

    def waive_covers(self) -> None:
        """Count each running request against any reservation of its user."""
        for user, requests in self._running_requests.items():
            self.charges.excess_counts.update({owner: len(self._ledger.nodes) for owner, _, _ in requests})
            self._invalidate_credits(user)

    def _invalidate_credits(self, user: str) -> None:
        pools = self._stale_pools.setdefault(user, {})
        for booking in self._reservation_bookings[user]:
            pools.update(dict.fromkeys(booking.counts))

    def _update_credits(self, user: str, pools: Iterable[Pool]) -> None:
        ledger, charges, credits = self._ledger, self.charges, self._credits[user]
        requests, lifted_uses = self._iterate_requests(user), []
        if user in self._lifts:  # That frees all that a request with the same cover can share.
            owner, end_time_s = self._lifts[user]
            lifted_uses = charges.list_uses(user, owner, ledger.now_s, end_time_s, len(ledger.nodes))
            cover = charges.get_cover(user, owner)
            requests = (
                request
                for request in (requests if cover else ())
                if charges.get_cover(user, request[0]) is not cover or request[0] in charges.excess_counts
            )
        other_requests = list(requests)
        for pool in pools:
            uses = list(lifted_uses)
            for owner, start_s, end_s, counts in other_requests:
                if count := counts.get(pool):
                    uses += charges.list_uses(user, owner, start_s, end_s, count)
            reserved = [
                (b.start_time_s, b.end_time_s, b.counts[pool], b.demand)
                for b in (self._reservation_bookings[user] if uses else ())
                if pool in b.counts
            ]
            old, new = credits.get(pool, {}), compute_credits(uses, reserved) if reserved else {}
            credits[pool], difference = new, 0
            for start_s, end_s in itertools.pairwise(sorted(old.keys() | new.keys())):
                if difference := difference + old.get(start_s, 0) - new.get(start_s, 0):
                    self._booked_counts[pool].add_value(start_s, end_s, difference)

    @contextlib.contextmanager
    def lift_reservations(self, user: str, owner: str = "", end_time_s: float = math.inf) -> Iterator[None]:
        """Meanwhile, the reserved nodes that the request `owner` can have until `end_time_s` count as free.

        Nothing may be shifted meanwhile, or another demand could get them.
        """
        if user not in self.charges.reservations or user in self._lifts:
            yield
            return
        self._lifts[user] = owner, end_time_s
        self._invalidate_credits(user)
        yield
        del self._lifts[user]
        self._invalidate_credits(user)
