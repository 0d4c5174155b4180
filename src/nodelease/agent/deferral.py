"""Postpones the work of an agent for which the next owner does not wait."""

import asyncio
from collections.abc import Callable

from nodelease.agent.ownership import HANDOFF_DURATION_S


class Deferral:
    """Calls run in the order of their submission: at once, or when the deferral ends."""

    def __init__(self) -> None:
        self._calls: list[Callable[[], None]] = []
        self._timer: asyncio.TimerHandle | None = None

    def begin(self) -> None:
        if self._timer is None:
            self._timer = asyncio.get_running_loop().call_later(HANDOFF_DURATION_S, self.end)

    def submit_call(self, call: Callable[[], None]) -> None:
        if self._timer is None:
            call()
        else:
            self._calls.append(call)

    def end(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
        calls, self._calls, self._timer = self._calls, [], None
        for call in calls:
            call()
