"""Books what the requests of a reservation's user leave of that reservation."""

import contextlib
import functools
import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Mapping
from typing import NamedTuple

from nodelease.scheduler.entities import Run
from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.planning.bookings import Booking, distribute_nodes
from nodelease.scheduler.planning.constraints import Constraints
from nodelease.scheduler.planning.demands import Demand, create_constraints
from nodelease.scheduler.planning.pools import Pool, PoolCounts
from nodelease.scheduler.planning.shifts import ShiftableTimeline


class _Use(NamedTuple):
    owner: str
    start_time_s: float
    end_time_s: float
    counts: PoolCounts


class ReservationBookings:
    def __init__(
        self,
        ledger: Ledger,
        timeline: ShiftableTimeline,
        requests: list[Demand],
        request_bookings: Mapping[Demand, Booking],
    ) -> None:
        """The caller changes `request_bookings` only within `lift_reservations`."""
        self._ledger, self._timeline, self._request_bookings = ledger, timeline, request_bookings
        self._bookings: dict[str, dict[Demand, list[Booking]]] = defaultdict(dict)  # By user.
        self._requests = requests
        # By reservation: the start, the end and the count of what it lacked when it was last booked.
        self._shortages: dict[Demand, list[tuple[float, float, int]]] = {}
        self._covering_constraints: dict[str, dict[str, Constraints]] = {}  # By user and by request.
        self._outlasting_owners: set[str] = set()  # Requests that may end after their covering reservation.
        # By outlasting request: how many of its nodes can count against scarcer reservations.
        self._max_scarce_counts: dict[str, float] = {}

    def _find_covering_constraints(self, user: str) -> dict[str, Constraints]:
        """Return, by request of `user`, the constraints of the broadest reservation for its start."""
        ledger = self._ledger
        reservations = [demand for demand in ledger.demands["reservation"].values() if demand.user == user]
        if len({reservation.constraints for reservation in reservations}) < 2:
            return {}
        reservations.sort(
            key=lambda r: (r.constraints.gpus, r.constraints.memory_mb, len(r.constraints.labels))
        )
        running_uses = {use.owner: use for use in self._running_uses.get(user, [])}
        runs = sorted((ledger.runs[owner] for owner in running_uses), key=lambda run: run.record.sequence)
        uses: list[tuple[_Use, Constraints | None, int]] = [
            (running_uses[r.owner], create_constraints(r.record.spec), len(r.nodes)) for r in runs
        ]
        uses += [
            (
                _Use(d.id, max(d.start_time_s, ledger.now_s), d.end_time_s, {}),
                None if d.same_label else d.constraints,
                d.node_count,
            )
            for d in sorted(self._requests, key=lambda demand: demand.sequence)
            if d.user == user
        ]
        covered_uses: dict[Demand, list[tuple[_Use, int]]] = defaultdict(list)
        other_uses: list[tuple[_Use, int]] = []  # Each may count against any reservation.
        covering_constraints: dict[str, Constraints] = {}
        for use, constraints, count in uses:
            for reservation in reservations:
                used_count = sum(
                    other_count
                    for other, other_count in covered_uses[reservation] + other_uses
                    if other.start_time_s < use.end_time_s and use.start_time_s < other.end_time_s
                )
                if (
                    constraints is not None
                    and reservation.constraints.is_subset(constraints)
                    and reservation.start_time_s <= use.start_time_s < reservation.end_time_s
                    and used_count + count <= reservation.node_count
                ):
                    covered_uses[reservation].append((use, count))
                    covering_constraints[use.owner] = reservation.constraints
                    if use.end_time_s > reservation.end_time_s:
                        self._outlasting_owners.add(use.owner)
                        remainder = use._replace(start_time_s=reservation.end_time_s)
                        for r in reservations:
                            if r is not reservation and reservation.constraints.is_subset(r.constraints):
                                covered_uses[r].append((remainder, count))
                    break
            else:
                other_uses.append((use, count))
        return covering_constraints

    def _get_covering_constraints(self, user: str) -> dict[str, Constraints]:
        if user not in self._covering_constraints:
            self._covering_constraints[user] = self._find_covering_constraints(user)
        return self._covering_constraints[user]

    def allow_all_reservations(self, user: str, owner: str, max_count: float = math.inf) -> bool:
        """If `owner` outlasts its covering reservation, let `max_count` of its nodes use scarcer ones.

        Return True if that is new.
        """
        self._get_covering_constraints(user)
        if not max_count or owner not in self._outlasting_owners or owner in self._max_scarce_counts:
            return False
        self._max_scarce_counts[owner] = max_count
        return True

    def charge_outlasting_runs(self, users: list[str]) -> bool:
        """Count running requests of `users` against the scarcer reservations that they were granted on.

        Return whether any changed.
        """
        is_changed = False
        for user in users:
            with self.lift_reservations(user):
                for use in self._running_uses[user]:
                    count = self._get_granted_scarce_count(use.owner)
                    is_changed |= self.allow_all_reservations(user, use.owner, count)
        return is_changed

    def _get_granted_scarce_count(self, owner: str) -> float:
        urgent = self._ledger.runs[owner].record.urgent
        return math.inf if urgent is None or urgent.scarce_node_count is None else urgent.scarce_node_count

    def _list_scarcer_reservations(self, user: str, owner: str) -> list[Demand]:
        reservations = self._ledger.demands["reservation"].values()
        return [r for r in reservations if r.user == user and self._is_scarcer(r, owner)]

    def list_scarce_pools(self, request: Demand) -> set[Pool]:
        """Return the pools of the scarcer reservations that the pending `request` is allowed to use."""
        if request.id not in self._max_scarce_counts:
            return set()
        return {
            pool
            for reservation in self._list_scarcer_reservations(request.user, request.id)
            if reservation.start_time_s < request.end_time_s and request.start_time_s < reservation.end_time_s
            for pool in self._list_pools(reservation, self._ledger.now_s)
        }

    def minimize_scarce_count(self, booking: Booking) -> int | None:
        """Count only the nodes that scarcer reservations would lack against those, and return their number.

        Return None if no reservation of the user is scarcer than the one that covers the request.
        """
        user, owner = booking.demand.user, booking.demand.id
        if not (self.has_user(user) and (reservations := self._list_scarcer_reservations(user, owner))):
            return None
        if owner not in self._max_scarce_counts:
            return 0
        with self.lift_reservations(user):
            self._max_scarce_counts[owner] = 0
        shortages = [
            (start_s, end_s, count)
            for reservation in reservations
            for start_s, end_s, count in self._shortages.get(reservation, ())
            if start_s < booking.end_time_s and booking.start_time_s < end_s
        ]
        counts = (sum(count for s, e, count in shortages if s <= time_s < e) for time_s, _, _ in shortages)
        with self.lift_reservations(user):
            scarce_count = self._max_scarce_counts[owner] = max(counts, default=0)
        return scarce_count

    def list_deferred_users(self, reservations: list[Demand]) -> list[str]:
        """Return the users with a running request on nodes of a reservation that it does not count against.

        Their reservations are booked last, so that no other user lacks the nodes that this request holds.
        """
        users = (
            reservation.user
            for reservation in reservations
            for use in self._running_uses.get(reservation.user, ())
            if self._has_scarcer_overlap(use, reservation)
        )
        return list(dict.fromkeys(users))

    def list_charged_reservations(self, user: str, owner: str) -> list[Demand]:
        """Return the scarcer reservations whose nodes the running request `owner` may have taken."""
        return [
            reservation
            for use in self._running_uses.get(user, ())
            if use.owner == owner and self._get_granted_scarce_count(owner)
            for reservation in self._bookings.get(user, ())
            if self._has_scarcer_overlap(use, reservation) and owner in self._outlasting_owners
        ]

    def _has_scarcer_overlap(self, use: _Use, reservation: Demand) -> bool:
        return (
            reservation.start_time_s < use.end_time_s
            and self._is_scarcer(reservation, use.owner)
            and any(map(use.counts.get, self._list_pools(reservation, use.start_time_s)))
        )

    def _is_scarcer(self, reservation: Demand, owner: str) -> bool:
        """Return whether fewer nodes suit `reservation` than the one that covers the request `owner`."""
        constraints = self._get_covering_constraints(reservation.user).get(owner)
        return constraints is not None and not constraints.is_subset(reservation.constraints)

    def _get_max_use_count(self, owner: str, reservation: Demand) -> float:
        """A request that one reservation covers leaves the user's reservations of scarcer nodes whole."""
        return self._max_scarce_counts.get(owner, 0) if self._is_scarcer(reservation, owner) else math.inf

    def list_users(self) -> list[str]:
        return list(self._bookings)

    def has_user(self, user: str) -> bool:
        """Return whether the pools of the user's requests decide what a reservation still needs."""
        return user in self._bookings

    def book_reservation(self, reservation: Demand) -> int:
        """Book `reservation`, and return the most nodes that it lacks at any time."""
        timeline = self._timeline
        start_time_s, end_time_s = max(reservation.start_time_s, self._ledger.now_s), reservation.end_time_s
        pools = self._list_pools(reservation, start_time_s)
        uses = list(self._iterate_uses(reservation, pools))
        times_s = {t for start_s, end_s, _ in uses for t in (start_s, end_s) if start_time_s < t < end_time_s}
        # A request keeps its nodes, so the reservation needs the same ones throughout.
        timeline.align_free_nodes(pools, reservation.node_count, start_time_s, end_time_s)
        lasting_counts = timeline.count_by_pool(pools, start_time_s, end_time_s, reservation.node_count)
        if sum(lasting_counts.values()) < reservation.node_count:  # It gets each node when that becomes free.
            times_s |= timeline.list_gain_times(pools, start_time_s, end_time_s)
        bookings = self._bookings[reservation.user][reservation] = []
        shortages = self._shortages[reservation] = []
        for start_s, end_s in itertools.pairwise([start_time_s, *sorted(times_s), end_time_s]):
            used_count = max(0, sum(count for s, e, count in uses if s <= start_s < e))
            count = max(0, reservation.node_count - used_count)
            free_counts = timeline.count_by_pool(pools, start_s, end_s, count)
            if (shortage := count - sum(free_counts.values())) > 0 and timeline.make_room(pools, shortage):
                free_counts = timeline.count_by_pool(pools, start_s, end_s, count)
            # So that the same nodes stay free for other users, it adds those that owners have released since.
            preferred_counts = Counter(bookings[-1].counts if bookings else lasting_counts)
            for pool in free_counts if bookings else ():
                released_count = timeline.count_released_nodes(pool, bookings[-1].start_time_s)
                preferred_counts[pool] += timeline.count_released_nodes(pool, start_s) - released_count
            counts = distribute_nodes(free_counts, count, preferred_counts)
            bookings.append(
                timeline.add_booking(Booking(reservation, start_s, max(start_s, end_s), counts, {}))
            )
            if count > bookings[-1].node_count:
                shortages.append((start_s, end_s, count - bookings[-1].node_count))
        return self.count_missing_nodes(reservation)

    def count_lasting_nodes(self, request: Booking) -> int:
        """Return how many nodes are free until the end of each reservation that is lifted for `request`."""
        user, start_time_s, count = request.demand.user, request.start_time_s, 0
        for r in self._ledger.demands["reservation"].values() if self.has_user(user) else ():
            is_lifted = r.user == user and r not in self._bookings[user]
            if is_lifted and r.start_time_s <= start_time_s < r.end_time_s:
                pools = self._list_pools(r, start_time_s)
                counts = self._timeline.count_by_pool(pools, start_time_s, r.end_time_s, r.node_count)
                count += min(r.node_count, sum(counts.values()))
        return count

    def count_missing_nodes(
        self, reservation: Demand, start_time_s: float = -math.inf, end_time_s: float = math.inf
    ) -> int:
        """Return the most nodes that the booked `reservation` lacks at any time of the interval."""
        shortages = self._shortages.get(reservation, ())
        return max((count for s, e, count in shortages if s < end_time_s and start_time_s < e), default=0)

    def list_reservations(self) -> list[Demand]:
        """Return those that are booked and not lifted."""
        return [reservation for bookings in self._bookings.values() for reservation in bookings]

    def _list_pools(self, reservation: Demand, start_time_s: float) -> list[Pool]:
        """A new leader books first the nodes that are yet to report, so that no open handoff is displaced."""
        with_lost = self._ledger.is_recovering
        pools = self._timeline.list_pools(reservation, start_time_s, with_lost=with_lost)
        return sorted(pools, key=lambda pool: pool.health == "usable") if with_lost else pools

    def _iterate_uses(self, reservation: Demand, pools: list[Pool]) -> Iterator[tuple[float, float, int]]:
        """Yield the start, the end and the node count of each use of `pools` by the reservation's user.

        A use counts against one reservation only, so what the others have absorbed has a negative count.
        """
        user, start_time_s = reservation.user, reservation.start_time_s
        pending = (booking for booking in self._request_bookings.values() if booking.demand.user == user)
        uses = [_Use(b.demand.id, b.start_time_s, b.end_time_s, b.counts) for b in pending]
        uses = [
            use
            for use in self._running_uses.get(user, []) + uses
            if use.start_time_s < reservation.end_time_s
            and start_time_s < use.end_time_s
            and self._get_max_use_count(use.owner, reservation)
        ]
        for owner, start_s, end_s, counts in uses:
            count = sum(counts.get(pool, 0) for pool in pools)
            yield start_s, end_s, int(min(count, self._get_max_use_count(owner, reservation)))
        for other, bookings in self._bookings[user].items() if uses else ():
            is_concurrent = other.start_time_s < reservation.end_time_s and start_time_s < other.end_time_s
            if is_concurrent and not set(pools).isdisjoint(self._timeline.list_pools(other, start_time_s)):
                for booking in bookings:
                    yield booking.start_time_s, booking.last_time_s, booking.node_count - other.node_count

    @functools.cached_property
    def _running_uses(self) -> dict[str, list[_Use]]:
        ledger = self._ledger
        uses: dict[str, list[_Use]] = {}
        for group, nodes in ledger.availability.groups["firm"].items():
            if group.owner and group.owner.startswith("urgent:"):
                counts = nodes.count_by_pool(self._timeline.partition)
                use = _Use(group.owner, ledger.now_s, group.end_time_s, counts)
                uses.setdefault(ledger.owners[group.owner].record.user, []).append(use)
        return uses

    def lift_reservations(
        self, user: str, end_time_s: float = math.inf, owner: str = ""
    ) -> contextlib.AbstractContextManager[None]:
        """Meanwhile, free the nodes of those reservations of `user` that start before `end_time_s`.

        With `owner`, free only those that this request may use.
        """
        return self._lift_matching(
            user, lambda r: r.start_time_s < end_time_s and self._get_max_use_count(owner, r) > 0
        )

    def lift_for_extension(self, run: Run, charged: list[Demand]) -> contextlib.AbstractContextManager[None]:
        """Of the scarcer reservations, free only `charged`. A job uses no reservation of its user."""
        return self._lift_matching(
            run.record.user,
            lambda r: run.record.urgent is not None and (r in charged or not self._is_scarcer(r, run.owner)),
        )

    @contextlib.contextmanager
    def _lift_matching(self, user: str, is_lifted: Callable[[Demand], bool]) -> Iterator[None]:
        bookings = self._bookings.get(user, {})
        reservations = list(filter(is_lifted, bookings))
        for reservation in reservations:
            for booking in bookings.pop(reservation):
                self._timeline.remove_booking(booking)
        yield
        for reservation in reservations:
            self.book_reservation(reservation)
