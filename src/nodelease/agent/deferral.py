"""Postpones the work of an agent for which the next owner does not wait."""

import asyncio
from collections.abc import Callable


class Deferral:
    """Calls run in the order of their submission: at once, or when the deferral ends."""

    def __init__(self) -> None:
        self._calls: list[Callable[[], None]] | None = None
        self._timers: list[asyncio.TimerHandle] = []

    def begin(self, max_duration_s: float) -> None:
        self._calls = self._calls or []
        self.end_within(max_duration_s)

    def submit_call(self, call: Callable[[], None]) -> None:
        if self._calls is None:
            call()
        else:
            self._calls.append(call)

    def end_within(self, duration_s: float) -> None:
        if self._calls is not None:
            self._timers.append(asyncio.get_running_loop().call_later(duration_s, self.end))

    def end(self) -> None:
        while self._timers:
            self._timers.pop().cancel()
        calls, self._calls = self._calls or [], None
        for call in calls:
            call()
