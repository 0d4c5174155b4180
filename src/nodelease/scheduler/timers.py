"""Callbacks at cluster times, at most one for each key."""

import heapq
import itertools
import math
from collections.abc import Callable

MIN_SWEEP_SIZE = 1024


class TimerQueue:
    def __init__(self) -> None:
        self._heap: list[tuple[float, int, str]] = []  # It also has replaced and cancelled timers.
        self._timers: dict[str, tuple[float, int, Callable[[], None]]] = {}
        self._timer_ids = itertools.count()

    def __contains__(self, key: str) -> bool:
        return key in self._timers

    def set(self, key: str, time_s: float, callback: Callable[[], None]) -> None:
        """Call `callback` at `time_s`, in place of an earlier timer with the same `key`."""
        timer_id = next(self._timer_ids)
        self._timers[key] = (time_s, timer_id, callback)
        heapq.heappush(self._heap, (time_s, timer_id, key))
        if len(self._heap) > max(MIN_SWEEP_SIZE, 2 * len(self._timers)):
            self._heap = sorted((timer[0], timer[1], key) for key, timer in self._timers.items())

    def cancel(self, key: str) -> None:
        self._timers.pop(key, None)

    def get_next_time(self) -> float:
        heap = self._heap
        while heap and (heap[0][2] not in self._timers or self._timers[heap[0][2]][1] != heap[0][1]):
            heapq.heappop(heap)
        return heap[0][0] if heap else math.inf

    def fire_due_timers(self, now_s: float) -> None:
        while self.get_next_time() <= now_s:
            self._timers.pop(heapq.heappop(self._heap)[2])[2]()
