"""Prediction of task durations from the attempts seen so far."""

from collections import deque

SAMPLE_COUNT = 32
QUANTILE = 0.9
OPTIMISTIC_QUANTILE = 0.25
# A killed attempt only gives a lower bound. Doubling it bounds the number of futile tries by a logarithm.
KILLED_DURATION_FACTOR = 2.0

DurationState = tuple[float | None, bool, list[float]]  # It is stored in snapshots.


class DurationModel:
    """A high quantile of recent durations. `expected_s` is None until an attempt has ended."""

    __slots__ = ("_expected_s", "_is_stale", "_samples", "has_completion")

    def __init__(self) -> None:
        self.has_completion = False
        self._expected_s: float | None = None
        self._is_stale = False  # Samples arrive far more often than the quantile is read.
        self._samples: deque[float] = deque(maxlen=SAMPLE_COUNT)

    @property
    def expected_s(self) -> float | None:
        if self._is_stale:
            self._is_stale = False
            self._expected_s = sorted(self._samples)[int(QUANTILE * len(self._samples))]
        return self._expected_s

    def record_completion(self, duration_s: float) -> None:
        if not self.has_completion:
            self.has_completion = True
            self._samples.clear()
        self._samples.append(duration_s)
        self._is_stale = True

    def record_kill(self, duration_s: float) -> None:
        if not self.has_completion:
            self._expected_s = max(self.expected_s or 0.0, KILLED_DURATION_FACTOR * duration_s)
        elif duration_s > (self.expected_s or 0.0):
            self.record_completion(KILLED_DURATION_FACTOR * duration_s)

    def predict_duration(self, *, is_optimistic: bool) -> float:
        if is_optimistic and self.has_completion:
            return sorted(self._samples)[int(OPTIMISTIC_QUANTILE * len(self._samples))]
        return self.expected_s or 0.0

    def export_state(self) -> DurationState:
        return (self.expected_s, self.has_completion, list(self._samples))

    def import_state(self, state: DurationState) -> None:
        self._expected_s, self.has_completion, samples = state
        self._samples.extend(samples)
