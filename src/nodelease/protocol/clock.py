"""The local monotonic clock, and conversion of its readings to a peer's clock."""

import math
import time
from collections.abc import Callable
from functools import cache
from pathlib import Path

# The largest relative rate difference between two clocks for which conversions stay conservative.
MAX_CLOCK_DRIFT = 2e-4
OFFSET_SAMPLE_COUNT = 3


def read_clock_s() -> float:
    """Return the clock of all local deadlines. It counts suspended time and ignores wall-clock steps."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)


def measure_offset_s(read_target_s: Callable[[], float], read_source_s: Callable[[], float]) -> float:
    """Return target minus source. A stall between two readings makes that sample too small."""
    return max(read_target_s() - read_source_s() for _ in range(OFFSET_SAMPLE_COUNT))


@cache
def read_kernel_boot_id() -> str:
    """Readings of `read_clock_s` are comparable while it stays the same."""
    return Path("/proc/sys/kernel/random/boot_id").read_text().strip()


class PeerClock:
    """A lower bound of a peer's clock, so that delay in transit can only shorten a converted deadline."""

    __slots__ = ("_reading_s", "_received_at_s")

    def __init__(self) -> None:
        self._reading_s = -math.inf
        self._received_at_s = 0.0

    def record_reading(self, reading_s: float, now_s: float) -> None:
        if reading_s > self.convert_time(now_s):
            self._reading_s, self._received_at_s = reading_s, now_s

    def convert_time(self, local_time_s: float) -> float:
        """Return a time that the peer's clock reaches no later than ours reaches `local_time_s`."""
        elapsed_s = local_time_s - self._received_at_s
        return self._reading_s + elapsed_s - abs(elapsed_s) * MAX_CLOCK_DRIFT


class PeerClockLimit:
    """An upper bound of a peer's clock. It is a `PeerClock` with both time axes reversed."""

    __slots__ = ("_reversed",)

    def __init__(self) -> None:
        self._reversed = PeerClock()

    def record_limit(self, limit_s: float, local_time_s: float) -> None:
        """The peer's clock had not passed `limit_s` when ours reached `local_time_s`."""
        self._reversed.record_reading(-limit_s, -local_time_s)

    def convert_time(self, local_time_s: float) -> float:
        """Return a time that the peer's clock has not passed at `local_time_s`, or infinity."""
        return -self._reversed.convert_time(-local_time_s)
