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

    __slots__ = ("_samples", "expected_s", "has_completion")

    def __init__(self) -> None:
        self.expected_s: float | None = None
        self.has_completion = False
        self._samples: deque[float] = deque(maxlen=SAMPLE_COUNT)

    def record_completion(self, duration_s: float) -> None:
        if not self.has_completion:
            self.has_completion = True
            self._samples.clear()
        self._add_sample(duration_s)

    def record_kill(self, duration_s: float) -> None:
        if not self.has_completion:
            self.expected_s = max(self.expected_s or 0.0, KILLED_DURATION_FACTOR * duration_s)
        elif duration_s > (self.expected_s or 0.0):
            self._add_sample(KILLED_DURATION_FACTOR * duration_s)

    def predict_duration(self, *, is_optimistic: bool) -> float:
        if is_optimistic and self.has_completion:
            return sorted(self._samples)[int(OPTIMISTIC_QUANTILE * len(self._samples))]
        return self.expected_s or 0.0

    def export_state(self) -> DurationState:
        return (self.expected_s, self.has_completion, list(self._samples))

    def import_state(self, state: DurationState) -> None:
        self.expected_s, self.has_completion, samples = state
        self._samples.extend(samples)

    def _add_sample(self, duration_s: float) -> None:
        self._samples.append(duration_s)
        self.expected_s = sorted(self._samples)[int(QUANTILE * len(self._samples))]
