"""The result directories whose latest publications a node's cache may still hide."""

import os
from collections.abc import Sequence
from itertools import islice
from typing import NamedTuple

from nodelease.pilot.queue.entries import IdRange

RETENTION_S = 120.0  # Twice the default `acdirmax` of NFS.
# Of one launch. Each directory costs the node's supervisor a round trip to the file server.
LATEST_DIRECTORY_COUNT = 8
MAX_DIRECTORY_COUNT = 256


class _Publications(NamedTuple):
    first_id: int
    last_id: int
    latest_at_s: float


class RecentPublications:
    def __init__(self) -> None:
        self.by_staging_directory: dict[str, _Publications] = {}  # The latest is last.

    def add_tasks(self, staging_directory: str, first_id: int, last_id: int, now_s: float) -> None:
        if known := self.by_staging_directory.pop(staging_directory, None):
            first_id, last_id = min(first_id, known.first_id), max(last_id, known.last_id)
        self.by_staging_directory[staging_directory] = _Publications(first_id, last_id, now_s)

    def remove_expired(self, now_s: float) -> None:
        items = self.by_staging_directory.items()
        self.by_staging_directory = {
            d: known for d, known in items if known.latest_at_s > now_s - RETENTION_S
        }

    def list_result_directories(self, id_ranges: Sequence[IdRange]) -> tuple[str, ...]:
        """Return the latest ones, which any task may read, and those with a task of `id_ranges`."""
        if not (publications := self.by_staging_directory):
            return ()
        directories = list(islice(reversed(publications), LATEST_DIRECTORY_COUNT))
        if id_ranges:
            first_id, last_id = get_bounds(id_ranges)
            directories += (
                directory
                for directory, known in islice(reversed(publications.items()), LATEST_DIRECTORY_COUNT, None)
                if known.first_id <= last_id and first_id <= known.last_id
            )
        return tuple(map(os.path.dirname, directories[:MAX_DIRECTORY_COUNT]))

    def list_optional_directories(self, id_ranges: Sequence[IdRange]) -> tuple[str, ...]:
        """Return the latest ones whose tasks are outside the bounds of `id_ranges`."""
        if not (publications := self.by_staging_directory):
            return ()
        first_id, last_id = get_bounds(id_ranges)
        return tuple(
            os.path.dirname(directory)
            for directory, known in islice(reversed(publications.items()), LATEST_DIRECTORY_COUNT)
            if known.last_id < first_id or last_id < known.first_id
        )


def get_bounds(id_ranges: Sequence[IdRange]) -> IdRange:
    """Return (0, 0), which includes no task, if `id_ranges` is empty."""
    if not id_ranges:
        return 0, 0
    return min(first for first, _ in id_ranges), max(last for _, last in id_ranges)
