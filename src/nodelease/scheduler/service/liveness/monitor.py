"""What a replica concludes from the heartbeats of the others, without I/O."""

import math
from collections import deque
from dataclasses import dataclass

from nodelease.protocol.message import Message

HEARTBEATS_PER_TIMEOUT = 10  # Of `replica_timeout_s`.
# A leader that commits this many `replica_timeout_s` after its last heartbeat has lost only that connection.
MAX_TRUSTED_TIMEOUT_COUNT = 5
STARVATION_TIMEOUT_COUNT = 3  # The window in which starvation is measured.
MAX_STARVED_FRACTION = 0.3  # Of the heartbeats that are due, and of a core for the replica.
MAX_REGULAR_GAP_FRACTION = 1 / 3  # Of `replica_timeout_s`. A starved sender or receiver has longer gaps.


class ReplicaHeartbeat(Message):
    is_computing: bool  # The replica runs or waits for a processor, and not for I/O.
    is_starved: bool = False


class StarvationDetector:
    """The heartbeat process has the same work in every replica, so a leader's load explains no delay."""

    def __init__(self, timeout_s: float) -> None:
        self._window_s = STARVATION_TIMEOUT_COUNT * timeout_s
        max_count = round(MAX_STARVED_FRACTION * HEARTBEATS_PER_TIMEOUT * STARVATION_TIMEOUT_COUNT)
        self._samples = deque[tuple[float, float]](maxlen=max_count)

    def record_heartbeat(self, now_s: float, replica_cpu_s: float) -> bool:
        """Return whether the replica is starved. One that exhausts a CPU quota is not: so would the next."""
        self._samples.append((now_s, replica_cpu_s))
        first_s, first_cpu_s = self._samples[0]
        elapsed_s = now_s - first_s
        return elapsed_s > self._window_s and replica_cpu_s - first_cpu_s < MAX_STARVED_FRACTION * elapsed_s


@dataclass(slots=True)
class _Series:
    """Heartbeats of one replica without a long gap."""

    first_s: float
    latest_s: float
    regular_since_s: float
    heartbeat: ReplicaHeartbeat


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
        is_regular = previous and now_s - previous.latest_s < MAX_REGULAR_GAP_FRACTION * self._timeout_s
        regular_since_s = previous.regular_since_s if previous and is_regular else now_s
        self._series[name] = _Series(first_s, now_s, regular_since_s, heartbeat)

    def is_computing(self, name: str, now_s: float) -> bool:
        series = self._series.get(name)
        return bool(series and series.heartbeat.is_computing and now_s - series.latest_s < self._timeout_s)

    def _is_starved_alone(self, series: _Series) -> bool:
        """Regular heartbeats of a third replica show that neither it nor this one is starved."""
        return series.heartbeat.is_starved and any(
            abs(other.latest_s - series.latest_s) < self._timeout_s
            and other.latest_s - other.regular_since_s > STARVATION_TIMEOUT_COUNT * self._timeout_s
            for other in self._series.values()
            if other is not series
        )

    def get_silence_fraction(self, name: str, alive_at_s: float) -> float:
        """Return the silence of `name` since `alive_at_s`, as a fraction of the timeout. Starvation is 1."""
        heard_at_s = self._series[name].latest_s if name in self._series else -math.inf
        if alive_at_s > heard_at_s + MAX_TRUSTED_TIMEOUT_COUNT * self._timeout_s:
            return 0.0
        if name in self._series and self._is_starved_alone(self._series[name]):
            return 1.0
        silences_s = (s.latest_s - max(s.first_s, heard_at_s, alive_at_s) for s in self._series.values())
        return max([0.0, *silences_s]) / self._timeout_s
