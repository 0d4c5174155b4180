"""Detects a rapid stream of urgent requests, during which a free node waits briefly for the next one.

A node that went back at once would be taken again within a fraction of a second. That kills a pilot's tasks,
and costs the leader several times as much as a grant of a free node. See journal/request-rate.md.
"""

import math
from collections import deque

MIN_REQUEST_COUNT = 10
WINDOW_S = 1.0
RETURN_DELAY_S = 0.4  # With the interval between two plans, a node is offered within a second.


class RequestStream:
    def __init__(self) -> None:
        self._times_s: deque[float] = deque([-math.inf] * MIN_REQUEST_COUNT, MIN_REQUEST_COUNT)

    @property
    def end_time_s(self) -> float:
        """When the stream ends without a further request."""
        return self._times_s[0] + WINDOW_S

    def record_request(self, now_s: float) -> None:
        self._times_s.append(now_s)

    def get_last_returned_time(self, now_s: float) -> float:
        """Return the time of the latest fence whose node is offered to its pilot now."""
        return now_s - RETURN_DELAY_S if now_s < self.end_time_s else math.inf
