"""Event time: cluster time without the errors of failovers, so that a new leader moves no earlier event.

The log is replayed in *replay time*, which is event time plus the present offset of the wall clock. Answers
state the same, except before an outage of unverified duration: each such era keeps the offset at its end.
"""

import math

from nodelease.scheduler.ledger import Ledger

MIN_WALL_STEP_S = 1.0  # A smaller change of the offset in a failover is an error of cluster time, or skew.
ERA_GAP_S = 0.5  # Of event time around an era's end, so that no rounding moves an event across it.
MAX_ERA_COUNT = 32


def record_failover_shift(ledger: Ledger, unix_offset_s: float) -> None:
    """Call it before the first commit of a term. `unix_offset_s` is Unix time minus cluster time."""
    counters = ledger.counters
    if counters.unix_offset_s is not None:
        former_offset_s = counters.unix_offset_s + counters.clock_shift_s
        if abs(shift_s := counters.unix_offset_s - unix_offset_s) < MIN_WALL_STEP_S:
            counters.clock_shift_s += shift_s
        if counters.clock_id != ledger.clock_id:
            end_time_s = ledger.elected_time_s - counters.clock_shift_s + ERA_GAP_S / 2
            counters.eras = [*counters.eras, (end_time_s, former_offset_s)][-MAX_ERA_COUNT:]
            counters.clock_shift_s -= ERA_GAP_S
    counters.unix_offset_s, counters.clock_id = unix_offset_s, ledger.clock_id
    for event in reversed(ledger.events):
        if event.sequence <= ledger.inherited_sequence:
            break
        event.clock_shift_s = counters.clock_shift_s


class EventClock:
    def __init__(self, ledger: Ledger, unix_offset_s: float) -> None:
        self.offset_s = unix_offset_s + ledger.counters.clock_shift_s  # Replay time minus event time.
        self._eras = ledger.counters.eras

    def convert_to_unix_time(self, replay_time: float) -> float:
        for end_time_s, offset_s in self._eras:
            if replay_time - self.offset_s < end_time_s:
                return round(replay_time - self.offset_s + offset_s, 3)
        return replay_time

    def convert_to_replay_time(self, unix_time: float) -> float:
        """A time that has occurred twice is the newer one, and one inside an outage is the end of its era."""
        offset_s, end_time_s = self.offset_s, math.inf
        for start_time_s, former_offset_s in reversed(self._eras):
            if unix_time - offset_s >= start_time_s:
                break
            offset_s, end_time_s = former_offset_s, start_time_s
        return min(unix_time + (self.offset_s - offset_s), end_time_s + self.offset_s)
