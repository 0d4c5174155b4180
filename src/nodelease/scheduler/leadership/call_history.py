"""The recent failures of the replicas' test calls, which tell random packet loss from a broken path."""

import math
from collections import deque

from nodelease.scheduler.leadership.reports import CallFailure

CALL_MEMORY_S = 3.0  # A path whose failures end within this time loses packets, and is not broken.
# A restart also ends within that time, so only this many such failures in `LOSS_MEMORY_S` are packet loss.
MIN_LOSS_COUNT = 3
LOSS_MEMORY_S = 90.0


class CallHistory:
    def __init__(self, own_name: str) -> None:
        self._own_name = own_name
        self._failure_times_s: dict[str, float] = {}  # By callee: the latest report of a third replica.
        self._onset_times_s: dict[tuple[str, str], float] = {}  # By callee and caller, while the calls fail.
        self._loss_times_s: dict[str, dict[str, deque[float]]] = {}  # By callee and caller.

    def record_call(self, caller: str, callee: str, failure: CallFailure | None, now_s: float) -> None:
        if failure is None:
            if now_s < self._onset_times_s.pop((callee, caller), -math.inf) + CALL_MEMORY_S:
                times_s = self._loss_times_s.setdefault(callee, {})
                times_s.setdefault(caller, deque([-math.inf] * MIN_LOSS_COUNT, MIN_LOSS_COUNT)).append(now_s)
            return
        if caller != self._own_name:
            self._failure_times_s[callee] = now_s
        if not failure.is_stall:
            self._onset_times_s.setdefault((callee, caller), now_s)

    def has_failed_recently(self, callee: str, now_s: float) -> bool:
        return now_s <= self._failure_times_s.get(callee, -math.inf) + CALL_MEMORY_S

    def is_lossy(self, callee: str, now_s: float) -> bool:
        """One caller does not suffice, because the loss may be at that caller."""
        callers = self._loss_times_s.get(callee, {}).values()
        return sum(now_s < times_s[0] + LOSS_MEMORY_S for times_s in callers) > 1
