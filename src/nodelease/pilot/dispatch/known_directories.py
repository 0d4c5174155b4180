"""Tells a lost mount from a misspelled directory: earlier attempts have started in the former."""

from msgspec.structs import replace

from nodelease.pilot.dispatch.session import Session
from nodelease.pilot.queue.entries import Entry
from nodelease.protocol.attempts import Outcome
from nodelease.result_directories import STAGING_VARIABLE

MAX_DIRECTORY_COUNT = 10_000  # The least recently used one is forgotten.
MIN_RUNNING_S = 2.0  # An attempt without an outcome for this long counts as started.

_Directories = tuple[str, str | None, str | None]


def _get_directories(entry: Entry) -> _Directories:
    spec = entry.spec
    return (
        entry.submission.working_directory,
        spec.working_directory,
        spec.environment.get(STAGING_VARIABLE),
    )


class KnownDirectories:
    """A new incarnation of the pilot starts without evidence."""

    def __init__(self) -> None:
        self._directories: dict[_Directories, None] = {}

    def classify_outcome(self, session: Session, entry: Entry, outcome: Outcome, now_s: float) -> Outcome:
        """Return `outcome`, as an ordinary `node_error` if the directory that it misses has existed."""
        directories = _get_directories(entry)
        if not outcome.is_directory_missing:
            if not outcome.node_error and outcome.exit_code is not None:
                self._add_directories(directories)
            return outcome
        if directories in self._directories or any(
            attempt.started_at_s < now_s - outcome.duration_s - MIN_RUNNING_S
            and _get_directories(attempt.task.entry) == directories
            for attempt in session.attempts.values()
        ):
            self._add_directories(directories)
            return replace(outcome, is_directory_missing=False)
        return outcome

    def _add_directories(self, directories: _Directories) -> None:
        self._directories[directories] = self._directories.pop(directories, None)
        if len(self._directories) > MAX_DIRECTORY_COUNT:
            del self._directories[next(iter(self._directories))]
