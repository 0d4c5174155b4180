"""The working and result directories in which attempts have started."""

import zlib
from collections.abc import Iterable

from nodelease.pilot.queue.entries import Entry
from nodelease.results.directories import STAGING_VARIABLE

MAX_DIRECTORY_COUNT = 10_000  # The least recently used one is forgotten.


def hash_directories(entry: Entry) -> int:
    """The hash is stored in snapshots. A collision only gives a task more attempts to start."""
    spec = entry.spec
    paths = (
        entry.submission.working_directory,
        spec.working_directory or "",
        spec.environment.get(STAGING_VARIABLE, ""),
    )
    return zlib.crc32("\0".join(paths).encode(errors="surrogatepass"))


class UsedDirectories:
    def __init__(self, hashes: Iterable[int] = ()) -> None:
        self.hashes = dict.fromkeys(hashes)  # The least recently used one is first.
        self._latest: tuple[object, ...] = ()  # What the latest entry's directories follow from.

    def add_entry(self, entry: Entry) -> None:
        source = (entry.submission.working_directory, entry.spec.working_directory, entry.spec.environment)
        if source == self._latest:
            return
        self._latest = source
        key = hash_directories(entry)
        self.hashes[key] = self.hashes.pop(key, None)
        if len(self.hashes) > MAX_DIRECTORY_COUNT:
            del self.hashes[next(iter(self.hashes))]
