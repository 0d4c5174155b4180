"""Which reservations of its user an urgent request counts against.

A reservation is booked in full, on the same nodes throughout. A node that a request shares with it would
then count twice, so the timeline gets a credit for it.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable
from typing import Any, NamedTuple

from nodelease.scheduler.ledger import Ledger
from nodelease.scheduler.planning.constraints import Constraints
from nodelease.scheduler.planning.demands import Demand, create_constraints

Reservations = frozenset[Demand] | None  # None stands for all of one user.


class Use(NamedTuple):
    """Nodes of one pool that can count against `reservations` during an interval."""

    start_time_s: float
    end_time_s: float
    node_count: int
    reservations: Reservations


class _Request(NamedTuple):
    owner: str
    start_time_s: float
    end_time_s: float
    node_count: int
    constraints: Constraints | None  # None if no reservation guarantees such nodes.


class Charges:
    """A request counts against the one reservation that covers it, and leaves the user's others whole.

    When that one has ended, it counts against those that are not scarcer. One that none covers counts
    against any.
    """

    def __init__(self, ledger: Ledger, requests: list[Demand], reservations: Iterable[Demand]) -> None:
        self._ledger, self._requests = ledger, requests
        self.reservations: dict[str, list[Demand]] = {}  # By user.
        for reservation in reservations:
            self.reservations.setdefault(reservation.user, []).append(reservation)
        # Otherwise all reservations are interchangeable.
        self.has_scarce_nodes = len({r.constraints for each in self.reservations.values() for r in each}) > 1
        self._covers: dict[str, dict[str, Demand]] = {}  # By user and by request.
        self._excess_reservations: dict[str, frozenset[Demand]] = {}  # By request. An extension adds none.
        # By request: how many nodes of each pool count against those, because it lacks others.
        self.excess_counts: dict[str, int] = {
            owner: run.record.urgent.scarce_node_count
            for owner, run in (ledger.open_runs.items() if self.has_scarce_nodes else ())
            if run.record.urgent and run.record.urgent.scarce_node_count
        }

    def get_cover(self, user: str, owner: str) -> Demand | None:
        if not self._has_choice(user):
            return None
        if user not in self._covers:
            self._covers[user] = self._find_covers(user)
        return self._covers[user].get(owner)

    def _has_choice(self, user: str) -> bool:
        return self.has_scarce_nodes and len(self.reservations.get(user, ())) > 1

    def _list_requests(self, user: str) -> list[_Request]:
        """Return the running ones and then the pending ones, each by age."""
        ledger, now_s = self._ledger, self._ledger.now_s
        runs = (r for r in ledger.open_runs.values() if r.record.urgent and r.nodes and r.record.user == user)
        return [
            _Request(
                r.owner, now_s, r.record.end_time_s or now_s, len(r.nodes), create_constraints(r.record.spec)
            )
            for r in sorted(runs, key=lambda run: run.record.sequence)
        ] + [
            _Request(
                d.id,
                max(d.start_time_s, now_s),
                d.end_time_s,
                d.node_count,
                None if d.same_label else d.constraints,
            )
            for d in sorted(self._requests, key=lambda demand: demand.sequence)
            if d.user == user
        ]

    def _find_covers(self, user: str) -> dict[str, Demand]:
        """A cover is the broadest reservation with room, and of those the shortest that lasts."""
        reservations, covers = self.reservations[user], {}
        requests: dict[Demand | None, list[_Request]] = defaultdict(list)  # By cover.

        def has_room(reservation: Demand, request: _Request) -> bool:
            used_count = sum(
                other.node_count
                for other in requests[reservation] + requests[None]
                if other.start_time_s < request.end_time_s and request.start_time_s < other.end_time_s
            )
            return used_count + request.node_count <= reservation.node_count

        for request in self._list_requests(user):
            ranks = {
                r: (*r.constraints.scarcity, r.end_time_s < request.end_time_s, r.end_time_s)
                for r in reservations
                if r.start_time_s <= request.start_time_s < r.end_time_s
                and request.constraints is not None
                and r.constraints.is_subset(request.constraints)
                and has_room(r, request)
            }
            cover = min(ranks, key=ranks.__getitem__, default=None)
            requests[cover].append(request)
            if cover:
                covers[request.owner] = cover
                concurrent = (r for r in reservations if r.start_time_s < request.end_time_s)
                self._excess_reservations[request.owner] = self._get_successors(cover).union(concurrent)
                for successor in self._get_successors(cover) if cover.end_time_s < request.end_time_s else ():
                    requests[successor].append(request._replace(start_time_s=cover.end_time_s))
        return covers

    def _get_successors(self, cover: Demand) -> frozenset[Demand]:
        return frozenset(
            r
            for r in self.reservations[cover.user]
            if r.end_time_s > cover.end_time_s and cover.constraints.is_subset(r.constraints)
        )

    def list_uses(self, user: str, owner: str, start_s: float, end_s: float, node_count: int) -> list[Use]:
        """Divide `node_count` nodes of one pool that the request `owner` holds by what they count against."""
        if (cover := self.get_cover(user, owner)) is None:
            return [Use(start_s, end_s, node_count, None)]
        excess_count = min(node_count, self.excess_counts.get(owner, 0))
        uses = [
            Use(start_s, end_s, excess_count, self._excess_reservations[owner]),
            Use(start_s, min(end_s, cover.end_time_s), node_count - excess_count, frozenset([cover])),
        ]
        if cover.end_time_s < end_s:
            start_s = max(start_s, cover.end_time_s)
            uses.append(Use(start_s, end_s, node_count - excess_count, self._get_successors(cover)))
        return [use for use in uses if use.node_count and use.start_time_s < use.end_time_s]

    def get_excess_count(self, demand: Demand) -> int | None:
        """Return what the record of `demand` keeps, so that later plans charge it no less than this one."""
        if not self._has_choice(demand.user):
            return None
        is_covered = self.get_cover(demand.user, demand.id) is not None
        return self.excess_counts.get(demand.id, 0) if is_covered else demand.node_count


def compute_credits(uses: list[Use], reserved: list[tuple[float, float, int, Demand]]) -> dict[float, int]:
    """Return by time the changes of how many nodes of one pool `uses` share with reservations.

    `reserved` has the start, the end and the count of each reservation's booking there.
    """
    last_time_s = max((use.end_time_s for use in uses), default=-math.inf)
    used_counts, reserved_counts = Counter[Reservations](), Counter[Demand]()
    events: dict[float, list[tuple[Counter[Any], Any, int]]] = defaultdict(list)
    for counts, items in ((used_counts, uses), (reserved_counts, reserved)):
        for start_s, end_s, count, key in items:
            if start_s < last_time_s:
                events[start_s].append((counts, key, count))
                events[end_s].append((counts, key, -count))
    changes, previous_credit = {}, 0
    for time_s in sorted(events):
        for counts, key, change in events[time_s]:
            counts[key] += change
            if not counts[key]:
                del counts[key]
        credit = _count_shared_nodes(used_counts, dict(reserved_counts))
        if credit != previous_credit:
            changes[time_s], previous_credit = credit - previous_credit, credit
    return changes


def _count_shared_nodes(used_counts: dict[Reservations, int], reserved_counts: dict[Demand, int]) -> int:
    """The uses with the least choice are matched first."""
    shared_count = 0
    for reservations in sorted(used_counts, key=lambda each: math.inf if each is None else len(each)):
        used_count = used_counts[reservations]
        for reservation, reserved_count in reserved_counts.items():
            if reservations is None or reservation in reservations:
                count = min(used_count, reserved_count)
                reserved_counts[reservation], used_count = reserved_count - count, used_count - count
                shared_count += count
    return shared_count
