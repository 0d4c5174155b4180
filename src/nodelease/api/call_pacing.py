"""Bounds the calls of one caller in each iteration of the event loop.

A commit or a handoff needs dozens of iterations, so none of them may serve all connections of a flood.
"""

import asyncio
from collections import Counter, defaultdict, deque
from collections.abc import Hashable

MAX_CALLS_PER_ITERATION = 8


class CallPacer:
    def __init__(self) -> None:
        self._call_counts: Counter[Hashable] = Counter()  # In this iteration, by caller.
        self._waiters: dict[Hashable, deque[asyncio.Future[None]]] = defaultdict(deque)

    async def wait_for_turn(self, caller: Hashable) -> None:
        """Within `MAX_CALLS_PER_ITERATION` it does not suspend. The calls of `caller` keep their order."""
        loop = asyncio.get_running_loop()
        if not self._call_counts:
            loop.call_soon(self._start_iteration)
        if self._call_counts[caller] < MAX_CALLS_PER_ITERATION:
            self._call_counts[caller] += 1
            return
        self._waiters[caller].append(turn := loop.create_future())
        await turn

    def _start_iteration(self) -> None:
        self._call_counts.clear()
        for caller, turns in list(self._waiters.items()):
            for _ in range(min(len(turns), MAX_CALLS_PER_ITERATION)):
                if not (turn := turns.popleft()).done():
                    turn.set_result(None)
            self._call_counts[caller] = MAX_CALLS_PER_ITERATION
            if not turns:
                del self._waiters[caller]
        if self._call_counts:
            asyncio.get_running_loop().call_soon(self._start_iteration)
