"""Revalidates the result directories that a task may not need, so that a hung one does not stop its start."""

import threading
from collections.abc import Iterable
from functools import partial
from typing import NamedTuple

from nodelease.agent.supervisor.call_threads import CallThreads
from nodelease.protocol.clock import read_clock_s
from nodelease.results.directories import revalidate_directories

TIMEOUT_S = 1.0


class Revalidation(NamedTuple):
    deadline_s: float
    is_done: threading.Event

    def wait_for_end(self) -> None:
        self.is_done.wait(max(0.0, self.deadline_s - read_clock_s()))


class OptionalRevalidations:
    def __init__(self, threads: CallThreads) -> None:
        self._threads = threads
        self._open_revalidations: dict[str, list[Revalidation]] = {}  # By directory, oldest first.

    def start_revalidations(self, directories: Iterable[str]) -> list[Revalidation]:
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


def _revalidate_directory(directory: str, revalidation: Revalidation) -> None:
    revalidate_directories([directory])
    revalidation.is_done.set()
