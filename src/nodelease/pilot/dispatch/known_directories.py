"""Tells a lost mount from a misspelled directory: earlier attempts have started in the former."""

from msgspec.structs import replace

from nodelease.pilot.dispatch.session import Session
from nodelease.pilot.queue.entries import Entry
from nodelease.pilot.queue.task_queue import TaskQueue
from nodelease.pilot.queue.used_directories import UsedDirectories, hash_directories
from nodelease.protocol.attempts import Outcome

MIN_RUNNING_S = 2.0  # An attempt without an outcome for this long counts as started.


class KnownDirectories:
    """Adds the evidence of running attempts to that of the recorded ones, which `queue` has."""

    def __init__(self, queue: TaskQueue) -> None:
        self._queue = queue
        self._directories = UsedDirectories()

    def classify_outcome(self, session: Session, entry: Entry, outcome: Outcome, now_s: float) -> Outcome:
        """Return `outcome`, as an ordinary `node_error` if the directory that it misses has existed."""
        key = hash_directories(entry)
        is_known = key in self._queue.used_directories.hashes or key in self._directories.hashes
        if is_known or any(
            attempt.started_at_s < now_s - outcome.duration_s - MIN_RUNNING_S
            and hash_directories(attempt.task.entry) == key
            for attempt in session.attempts.values()
        ):
            self._directories.add_entry(entry)
            return replace(outcome, is_directory_missing=False)
        return outcome
