"""Decides when an urgent request enters the ledger, and refuses it early if it could not be served in time.

The requests in flight, whose nodes are being taken or started, share a window that holds a whole burst. So
overload leaves the leader's work as it is at the peak. Further requests wait in a queue for each user,
earliest deadline first. Within one priority the user with the least in flight is next, and a user with
nothing in flight does not wait at all. journal/bursts-and-overload.md has the measurements.
"""

import asyncio
import bisect
import itertools
import math
from collections import Counter, deque
from typing import NamedTuple, Protocol

from nodelease.protocol.errors import UnavailableError

# A request's weight is its nodes and this many more, which cost the leader as much as the request itself.
REQUEST_WEIGHT = 10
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


class IntakeSource(Protocol):
    """The leader."""

    def read_time_s(self) -> float: ...

    def get_step(self) -> int: ...

    def count_pending_requests(self) -> int: ...

    def is_in_flight(self, user: str, run_id: str) -> bool: ...

    async def wait_for_commit(self) -> None:
        """Raise `UnavailableError` at the end of the term."""


class Arrival(NamedTuple):
    user: str
    id: str
    node_count: int
    priority: int
    deadline_time_s: float

    @property
    def weight(self) -> int:
        return min(REQUEST_WEIGHT + self.node_count, MAX_WEIGHT)


class _Waiter(NamedTuple):
    negative_priority: int
    due_time_s: float  # Its flight should end by then.
    sequence: int
    arrival: Arrival
    turn: asyncio.Future[bool]


class _Flight(NamedTuple):
    arrival: Arrival
    step: int
    time_s: float


class UrgentIntake:
    def __init__(self, source: IntakeSource) -> None:
        self._source = source
        self._queues: dict[str, list[_Waiter]] = {}  # By user. Each is sorted, and not empty.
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

    async def wait_for_turn(self, arrival: Arrival) -> bool:
        """Return False for a refusal. Otherwise the caller submits its request before it next suspends."""
        self._update_flights()
        is_quiet = arrival.user not in self._weights and arrival.user not in self._queues
        if is_quiet or (not self._queues and self._has_space()):
            self._start_flight(arrival)
            return True
        now_s, turn = self._source.read_time_s(), asyncio.get_running_loop().create_future()
        due_time_s = now_s + MAX_DELAY_FRACTION * (arrival.deadline_time_s - now_s)
        waiter = _Waiter(-arrival.priority, due_time_s, next(self._sequence), arrival, turn)
        if len(self._queues.get(arrival.user, ())) >= MAX_WAITING_COUNT:
            return False
        if self._is_late(waiter, now_s, self._count_waiters_ahead(waiter)):
            return False
        bisect.insort(self._queues.setdefault(arrival.user, []), waiter)
        self._task = self._task or asyncio.create_task(self._give_turns())
        return bool(await turn)

    def _count_waiters_ahead(self, waiter: _Waiter) -> int:
        def count_from_priority(queue: list[_Waiter], negative_priority: int) -> int:
            return bisect.bisect_left(queue, (negative_priority,))

        own_queue, priority = self._queues.get(waiter.arrival.user, []), waiter.negative_priority
        turn_count = bisect.bisect_left(own_queue, waiter) - count_from_priority(own_queue, priority)
        return sum(
            min(count_from_priority(queue, priority) + turn_count, count_from_priority(queue, priority + 1))
            for queue in self._queues.values()
        )

    def _is_late(self, waiter: _Waiter, now_s: float, ahead_count: int = 0) -> bool:
        """A flight lasts as long as the whole window needs to drain."""
        weight = ahead_count * self._mean_weight + self._weights.total()
        return now_s + weight / self._weight_rate > waiter.due_time_s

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
        """Each priority of a queue begins with its earliest waiter."""
        for user, queue in list(self._queues.items()):
            index = 0
            while index < len(queue):
                if self._is_late(queue[index], now_s):
                    self._end_wait(user, index, is_admitted=False)
                else:
                    index = bisect.bisect_left(queue, (queue[index].negative_priority + 1,))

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
            head = min(
                heads, key=lambda w: (w.negative_priority, self._weights[w.arrival.user], w.due_time_s)
            )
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
