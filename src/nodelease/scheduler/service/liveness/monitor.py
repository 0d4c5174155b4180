"""What a replica concludes from the heartbeats of the others, without I/O."""

import math
from dataclasses import dataclass

from nodelease.protocol.message import Message

HEARTBEATS_PER_TIMEOUT = 10  # Of `replica_timeout_s`.
# A leader that commits this many `replica_timeout_s` after its last heartbeat has lost only that connection.
MAX_TRUSTED_TIMEOUT_COUNT = 5


class ReplicaHeartbeat(Message):
    is_computing: bool  # The replica runs or waits for a processor, and not for I/O.


@dataclass(slots=True)
class _Series:
    """Heartbeats of one replica without a long gap."""

    first_s: float
    latest_s: float
    is_computing: bool


class ReplicaMonitor:
    """The leader's silence counts only while a third replica is heard.

    So a follower that is itself paused, overloaded or cut off counts none.
    """

    def __init__(self, timeout_s: float) -> None:
        self._timeout_s = timeout_s
        self._series: dict[str, _Series] = {}

    def record_heartbeat(self, name: str, heartbeat: ReplicaHeartbeat, now_s: float) -> None:
        previous = self._series.get(name)
        is_continued = previous is not None and now_s - previous.latest_s < self._timeout_s / 2
        first_s = previous.first_s if previous and is_continued else now_s
        self._series[name] = _Series(first_s, now_s, heartbeat.is_computing)

    def is_computing(self, name: str, now_s: float) -> bool:
        series = self._series.get(name)
        return series is not None and series.is_computing and now_s - series.latest_s < self._timeout_s

    def get_silence_fraction(self, name: str, alive_at_s: float) -> float:
        """Return the silence of `name` since `alive_at_s`, as a fraction of the timeout."""
        heard_at_s = self._series[name].latest_s if name in self._series else -math.inf
        if alive_at_s > heard_at_s + MAX_TRUSTED_TIMEOUT_COUNT * self._timeout_s:
            return 0.0
        silences_s = (s.latest_s - max(s.first_s, heard_at_s, alive_at_s) for s in self._series.values())
        return max([0.0, *silences_s]) / self._timeout_s
