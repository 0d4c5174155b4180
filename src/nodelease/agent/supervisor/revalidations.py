"""Revalidates a task's `stale_directories`. A hung one that it may not need does not stop its start."""

import contextlib
import threading
from collections.abc import Callable, Iterable
from functools import partial

from msgspec import Struct

from nodelease.agent.effects import StartProcess
from nodelease.agent.supervisor.call_threads import CallThreads
from nodelease.protocol.clock import read_clock_s
from nodelease.results.directories import PARENT_RETRY_DURATION_S, revalidate_directories

TIMEOUT_S = 1.0


class Revalidation(Struct, eq=False):
    deadline_s: float
    is_done: threading.Event
    has_succeeded: bool = False

    def wait_for_end(self) -> bool:
        """Return whether it has succeeded by its deadline."""
        self.is_done.wait(max(0.0, self.deadline_s - read_clock_s()))
        return self.has_succeeded


class Revalidations:
    def __init__(self, threads: CallThreads) -> None:
        self._threads = threads
        self._open_revalidations: dict[str, list[Revalidation]] = {}  # By directory, oldest first.

    def start_revalidation(self, start: StartProcess) -> Callable[[], bool]:
        """Return the blocking function that completes it, and returns `Outcome.is_revalidated`."""
        return partial(_complete_revalidation, start, self._start_optional(start.optional_directories))

    def _start_optional(self, directories: Iterable[str]) -> list[Revalidation]:
        """It skips a directory while an earlier revalidation of it is overdue."""
        now_s, revalidations = read_clock_s(), []
        for directory in directories:
            open_revalidations = self._open_revalidations.setdefault(directory, [])
            if not open_revalidations or now_s < open_revalidations[0].deadline_s:
                revalidations.append(revalidation := Revalidation(now_s + TIMEOUT_S, threading.Event()))
                open_revalidations.append(revalidation)
                self._threads.submit_function(
                    partial(_revalidate_directory, directory, revalidation),
                    partial(self._remove_revalidation, directory, revalidation),
                )
        return revalidations

    def _remove_revalidation(self, directory: str, revalidation: Revalidation, *_: object) -> None:
        self._open_revalidations[directory].remove(revalidation)
        if not self._open_revalidations[directory]:
            del self._open_revalidations[directory]


def _complete_revalidation(start: StartProcess, revalidations: list[Revalidation]) -> bool:
    optional = start.optional_directories
    required = (each for each in start.stale_directories if each not in optional)
    has_succeeded = revalidate_directories(required, PARENT_RETRY_DURATION_S)
    success_count = sum(revalidation.wait_for_end() for revalidation in revalidations)
    return has_succeeded and success_count == len(optional)


def _revalidate_directory(directory: str, revalidation: Revalidation) -> None:
    with contextlib.suppress(OSError):
        revalidation.has_succeeded = revalidate_directories([directory])
    revalidation.is_done.set()
