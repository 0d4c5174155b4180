"""The commands that model processes run."""

from random import Random
from typing import NamedTuple

FAILURE_PROBABILITY = 0.15


class Program(NamedTuple):
    key: str  # The workload's name of the task, or the owner of the rank.
    duration_s: float
    exit_code: int = 0
    exits_on_signal: bool = True  # With exit code 0. Otherwise it ignores every signal but SIGKILL.
    is_world: bool = False  # It calls MPI_Init, and its duration counts from the end of that.

    def format_argv(self) -> tuple[str, ...]:
        numbers = (self.exit_code, int(self.exits_on_signal), int(self.is_world))
        return self.key, f"{self.duration_s:.3f}", *map(str, numbers)


def parse_argv(argv: tuple[str, ...]) -> Program:
    return Program(argv[0], float(argv[1]), int(argv[2]), *(bool(int(flag)) for flag in argv[3:5]))


def vary_by_rank(program: Program, rank: int) -> Program:
    """Rank 1 ends long before the others, and so does rank 0 of a program that fails."""
    is_early = rank == 1 or (rank == 0 and program.exit_code != 0)
    return program._replace(duration_s=program.duration_s / 4) if is_early else program


def draw_argv(random: Random, key: str, duration_s: float) -> tuple[str, ...]:
    exit_code = int(random.random() < FAILURE_PROBABILITY)
    return Program(key, duration_s, exit_code, random.random() < 0.5).format_argv()
