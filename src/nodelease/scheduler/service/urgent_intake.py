"""Decides when an urgent request enters the ledger, and refuses it early if it could not be served in time.

The requests in flight, whose nodes are being taken or started, share a window that holds a whole burst. So
overload leaves the leader's work as it is at the peak. Further requests wait in a queue for each user,
by priority and then deadline. The user with the least in flight is next, whatever the priorities, and a user
with nothing in flight does not wait at all. journal/bursts-and-overload.md has the measurements.
"""

import asyncio
import bisect
import itertools
import math
from collections import Counter, defaultdict, deque
from typing import NamedTuple, Protocol

from nodelease.protocol.errors import UnavailableError
from nodelease.protocol.message import Part

# A request's weight is its nodes and this many more, which cost the leader as much as the request itself.
REQUEST_WEIGHT = 10
WEIGHT_PER_SECOND = 5000  # Of the CPU time for validating a request's command.
MAX_WEIGHT = 500  # So that a large request leaves most of the window to others.
WINDOW_WEIGHT = 2000
MAX_FLIGHT_S = 10.0  # A request that takes longer leaves the window.
# A plan's time grows faster than its pending requests, which includes those that wait for nodes or a grace.
MAX_UNPACED_PENDING_COUNT = 128
MIN_ENTRIES_PER_STEP = 4
MAX_WAITING_COUNT = 10_000  # Of one user.
MAX_DELAY_FRACTION = 0.6  # Of the time that a request has on arrival, for its wait and its expected flight.
MIN_RATE_PERIOD_S, MAX_RATE_PERIOD_S = 1.0, 5.0
IDLE_INTERVAL_S = 0.01
ANNOUNCEMENT_LIFETIME_S = 1.0


class IntakeSource(Protocol):
    """The leader."""

    def read_time_s(self) -> float: ...

    def get_step(self) -> int: ...

    def count_pending_requests(self) -> int: ...

    def is_in_flight(self, user: str, run_id: str) -> bool: ...

    async def wait_for_commit(self) -> None:
        """Raise `UnavailableError` at the end of the term."""


class Arrival(Part, frozen=True):
    """It is stored in a `Refusal`."""

    user: str
    id: str
    node_count: int
    priority: int
    deadline_time_s: float
    sent_time_s: float = 0.0
    walltime_s: float = 0.0
    command_cost_s: float = 0.0

    @property
    def key(self) -> tuple[str, str]:
        return self.user, self.id

    @property
    def weight(self) -> int:
        return min(
            REQUEST_WEIGHT + self.node_count + int(WEIGHT_PER_SECOND * self.command_cost_s), MAX_WEIGHT
        )


class _Rank(NamedTuple):
    negative_priority: int
    due_time_s: float  # Its flight should end by then.


class _Waiter(NamedTuple):
    rank: _Rank
    sequence: int
    arrival: Arrival
    turn: asyncio.Future[bool]


class _Flight(NamedTuple):
    arrival: Arrival
    step: int
    time_s: float


def _compute_rank(arrival: Arrival, now_s: float) -> _Rank:
    return _Rank(-arrival.priority, now_s + MAX_DELAY_FRACTION * (arrival.deadline_time_s - now_s))


class UrgentIntake:
    def __init__(self, source: IntakeSource) -> None:
        self._source = source
        self._queues: dict[str, list[_Waiter]] = {}  # By user. Each is sorted, and not empty.
        self._announced_times_s: defaultdict[str, dict[str, float]] = defaultdict(dict)  # By user and id.
        self._flights: list[_Flight] = []
        self._weights: Counter[str] = Counter()  # Of `_flights`, by user.
        self._step = -1  # The latest that has updated `_flights` and `_entry_budget`.
        self._entry_budget = 0
        self._recent_entries: deque[_Flight] = deque()  # Since a queue was last needed.
        self._queued_at_s = math.inf  # When the queues were last all empty.
        self._weight_rate = math.inf  # Of the entries in each second, once the queues have lasted.
        self._mean_weight = float(REQUEST_WEIGHT)
        self._sequence = itertools.count()
        self._task: asyncio.Task[None] | None = None

    def list_queued_users(self) -> list[str]:
        return list(self._queues)

    def can_enter(self, user: str) -> bool:
        """Return whether a request of `user` would get its turn at once."""
        self._update_flights()
        is_quiet = user not in self._weights and user not in self._queues
        return is_quiet or (not self._queues and self._has_space())

    async def wait_for_turn(self, arrival: Arrival) -> bool:
        """Return False for a refusal. Otherwise the caller submits its request before it next suspends."""
        self._announced_times_s[arrival.user].pop(arrival.id, None)
        if self.can_enter(arrival.user):
            self._start_flight(arrival)
            return True
        rank = _compute_rank(arrival, now_s := self._source.read_time_s())
        if not self._can_wait(arrival.user, rank, now_s):
            return False
        waiter = _Waiter(rank, next(self._sequence), arrival, asyncio.get_running_loop().create_future())
        bisect.insort(self._queues.setdefault(arrival.user, []), waiter)
        self._task = self._task or asyncio.create_task(self._give_turns())
        return await waiter.turn

    def announce_arrival(self, arrival: Arrival) -> bool:
        """Return False for a refusal. Otherwise `wait_for_turn` follows, and later announcements count it."""
        if arrival.user not in self._queues:
            return True
        now_s, times_s = self._source.read_time_s(), self._announced_times_s[arrival.user]
        while times_s and times_s[oldest_id := next(iter(times_s))] < now_s - ANNOUNCEMENT_LIFETIME_S:
            del times_s[oldest_id]
        if can_wait := self._can_wait(arrival.user, _compute_rank(arrival, now_s), now_s, len(times_s)):
            times_s.setdefault(arrival.id, now_s)
        return can_wait

    def _can_wait(self, user: str, rank: _Rank, now_s: float, announced_count: int = 0) -> bool:
        """Users alternate. A flight lasts as long as the whole window needs to drain."""
        own_queue = self._queues.get(user, [])
        turn_count = bisect.bisect_left(own_queue, (rank,))
        ahead_count = announced_count + sum(min(turn_count, len(queue)) for queue in self._queues.values())
        delay_s = (ahead_count * self._mean_weight + self._weights.total()) / self._weight_rate
        return now_s + delay_s <= rank.due_time_s and len(own_queue) <= MAX_WAITING_COUNT

    def _has_space(self) -> bool:
        return self._entry_budget > 0 and self._weights.total() < WINDOW_WEIGHT

    def _start_flight(self, arrival: Arrival) -> None:
        self._flights.append(flight := _Flight(arrival, self._step, self._source.read_time_s()))
        self._weights[arrival.user] += arrival.weight
        self._entry_budget -= 1
        if self._task is not None:
            self._recent_entries.append(flight)

    def _update_flights(self) -> None:
        source = self._source
        if self._step == (step := source.get_step()):
            return
        self._step, min_time_s = step, source.read_time_s() - MAX_FLIGHT_S
        self._flights = [
            flight
            for flight in self._flights
            # The step after its turn can precede its submission.
            if step < flight.step + 2
            or (flight.time_s > min_time_s and source.is_in_flight(flight.arrival.user, flight.arrival.id))
        ]
        self._weights.clear()
        for flight in self._flights:
            self._weights[flight.arrival.user] += flight.arrival.weight
        self._entry_budget = max(
            MAX_UNPACED_PENDING_COUNT - source.count_pending_requests(), MIN_ENTRIES_PER_STEP
        )

    def _update_rate(self, now_s: float) -> None:
        entries, period_s = self._recent_entries, min(now_s - self._queued_at_s, MAX_RATE_PERIOD_S)
        while entries and entries[0].time_s < now_s - period_s:
            entries.popleft()
        if period_s >= MIN_RATE_PERIOD_S:
            weight = sum(entry.arrival.weight for entry in entries)
            self._weight_rate = max(weight / period_s, WINDOW_WEIGHT / MAX_FLIGHT_S)
            self._mean_weight = weight / len(entries) if entries else self._mean_weight

    def _refuse_late_waiters(self, now_s: float) -> None:
        """Check the last waiter of each queue, and the first of each of its priorities."""
        for user, queue in list(self._queues.items()):
            while queue and not self._can_wait(user, queue[-1].rank, now_s):
                self._end_wait(user, -1, is_admitted=False)
            index = 0
            while index < len(queue):
                if self._can_wait(user, rank := queue[index].rank, now_s):
                    index = bisect.bisect_left(queue, ((rank.negative_priority + 1,),))
                else:
                    self._end_wait(user, index, is_admitted=False)

    def _end_wait(self, user: str, index: int, *, is_admitted: bool) -> None:
        waiter = self._queues[user].pop(index)
        if not self._queues[user]:
            del self._queues[user]
        if not waiter.turn.done():
            waiter.turn.set_result(is_admitted)
            if is_admitted:
                self._start_flight(waiter.arrival)

    def _admit_waiters(self) -> None:
        while self._queues and self._has_space():
            heads = (queue[0] for queue in self._queues.values())
            head = min(heads, key=lambda w: (self._weights[w.arrival.user], w.sequence))
            self._end_wait(head.arrival.user, 0, is_admitted=True)

    async def _give_turns(self) -> None:
        self._queued_at_s = self._source.read_time_s()
        try:
            while self._queues:
                await self._source.wait_for_commit()
                self._update_flights()
                self._update_rate(now_s := self._source.read_time_s())
                self._refuse_late_waiters(now_s)
                self._admit_waiters()
                if self._weights.total() >= WINDOW_WEIGHT:
                    await asyncio.sleep(IDLE_INTERVAL_S)
        except UnavailableError as error:
            for waiter in itertools.chain(*self._queues.values()):
                if not waiter.turn.done():
                    waiter.turn.set_exception(UnavailableError(str(error)))
            self._queues.clear()
        finally:
            self._task, self._weight_rate = None, math.inf
            self._recent_entries.clear()
