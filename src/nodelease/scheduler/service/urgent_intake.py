"""Lets a backlog of urgent requests, such as that of an outage, into the plan a few at a time.

A plan's time grows faster than its pending requests. With several hundred at once, a step would outlast the
term, and the next leader's too. Some enter after every step, so no pending request can block the others.
Users of one priority alternate, so that a flood with early deadlines does not either.
"""

import asyncio
import heapq
import itertools
from collections.abc import Awaitable, Callable

from nodelease.protocol.errors import UnavailableError

MAX_UNPACED_PENDING_COUNT = 64
MIN_ENTRIES_PER_STEP = 4

Rank = tuple[int, float]  # The negative priority, and the deadline.


class UrgentIntake:
    def __init__(
        self, count_pending: Callable[[], int], wait_for_step: Callable[[], Awaitable[None]]
    ) -> None:
        """`wait_for_step` raises `UnavailableError` at the end of the term."""
        self._count_pending, self._wait_for_step = count_pending, wait_for_step
        # A heap for each user. The user whose latest turn is the oldest is first.
        self._waiters: dict[str, list[tuple[Rank, int, asyncio.Future[None]]]] = {}
        self._sequence = itertools.count()
        self._task: asyncio.Task[None] | None = None

    async def wait_for_turn(self, user: str, rank: Rank) -> None:
        """The caller submits its request before it next suspends."""
        if self._task is None and self._count_pending() < MAX_UNPACED_PENDING_COUNT:
            return
        turn: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        heapq.heappush(self._waiters.setdefault(user, []), (rank, next(self._sequence), turn))
        self._task = self._task or asyncio.create_task(self._give_turns())
        await turn

    def _pop_turn(self) -> asyncio.Future[None]:
        user = min(self._waiters, key=lambda user: self._waiters[user][0][0][0])
        waiters = self._waiters.pop(user)
        turn = heapq.heappop(waiters)[2]
        if waiters:
            self._waiters[user] = waiters
        return turn

    async def _give_turns(self) -> None:
        try:
            while self._waiters:
                await self._wait_for_step()
                count = max(MAX_UNPACED_PENDING_COUNT - self._count_pending(), MIN_ENTRIES_PER_STEP)
                for _ in range(count):
                    if self._waiters and not (turn := self._pop_turn()).done():
                        turn.set_result(None)
        except UnavailableError as error:
            while self._waiters:
                if not (turn := self._pop_turn()).done():
                    turn.set_exception(UnavailableError(str(error)))
        finally:
            self._task = None
