"""The parameters of one simulated run."""

import random
from dataclasses import dataclass

from nodelease.protocol.tasks import TaskSpec


@dataclass(frozen=True)
class Scenario:
    node_count: int = 100
    slots: int = 7
    pilot_count: int = 5  # Of uneven size.
    task_duration_s: float = 120.0  # The mean.
    duration_sigma: float = 0.0  # Of log-normal durations.
    estimate_sigma: float | None = 0.0  # Of the estimates' log-normal error. None: no estimates.
    # The ratio of the longest pilot's mean duration to the shortest one's. Larger pilots have longer tasks.
    duration_spread: float = 1.0
    tasks_per_slot: int | None = None  # None: the backlog never ends.
    notice_s: float = 2.0
    request_count: int = 1
    request_node_count: int = 30
    warm_up_s: float = 300.0
    grace_s: float = 0.0
    start_after_s: float = 0.0
    walltime_s: float = 60.0  # Of the urgent command.
    pause_s: float = 600.0  # The mean time from a command's end to the next request.
    seed: int = 0

    def create_task(self, generator: random.Random, pilot_index: int, *, is_first_of_slot: bool) -> TaskSpec:
        """The first task of each slot is cut at a random point, which spreads the slots' phases."""
        sigma = self.duration_sigma
        duration_s = self.task_duration_s * generator.lognormvariate(-(sigma**2) / 2, sigma)
        duration_s *= self.duration_spread ** (0.5 - pilot_index / max(self.pilot_count - 1, 1))
        error = generator.lognormvariate(0.0, self.estimate_sigma or 0.0)
        estimate_s = None if self.estimate_sigma is None else duration_s * error
        if is_first_of_slot:
            duration_s *= generator.uniform(0.001, 1.0)
        return TaskSpec(command=("sleep", str(duration_s)), estimate_s=estimate_s)
