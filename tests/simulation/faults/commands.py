"""The commands that model processes run."""

from random import Random
from typing import NamedTuple

FAILURE_PROBABILITY = 0.15


class Program(NamedTuple):
    key: str  # The workload's name of the task, or the owner of the rank.
    duration_s: float
    exit_code: int = 0
    exits_on_signal: bool = True  # With exit code 0. Otherwise it ignores every signal but SIGKILL.

    def format_argv(self) -> tuple[str, ...]:
        return self.key, f"{self.duration_s:.3f}", str(self.exit_code), str(int(self.exits_on_signal))


def parse_argv(argv: tuple[str, ...]) -> Program:
    return Program(argv[0], float(argv[1]), int(argv[2]), bool(int(argv[3])))


def draw_argv(random: Random, key: str, duration_s: float) -> tuple[str, ...]:
    exit_code = int(random.random() < FAILURE_PROBABILITY)
    return Program(key, duration_s, exit_code, random.random() < 0.5).format_argv()
