"""The result directories whose latest publications a node's cache may still hide."""

import os
from collections import deque
from collections.abc import Sequence
from itertools import islice
from typing import NamedTuple

from nodelease.pilot.queue.entries import IdRange

RETENTION_S = 120.0  # Twice the default `acdirmax` of NFS.
# Of one launch. Each directory costs the node's supervisor a round trip to the file server.
LATEST_DIRECTORY_COUNT = 8
MAX_DIRECTORY_COUNT = 256
NODE_RESULT_COUNT = 256  # The latest results of each node, which its kernel may cache under their old names.
NODE_RETENTION_S = 3600.0  # After the latest of them.


class _Publications(NamedTuple):
    first_id: int
    last_id: int
    latest_at_s: float


class RecentPublications:
    def __init__(self) -> None:
        self.by_staging_directory: dict[str, _Publications] = {}  # The latest is last.
        # By node: when the latest was recorded, and (task id, staging directory, published name) of each.
        self._node_results: dict[str, tuple[float, deque[tuple[int, str, int]]]] = {}

    def add_result(self, node: str, task_id: int, staging_directory: str, name: int, now_s: float) -> None:
        results = (
            self._node_results[node][1] if node in self._node_results else deque(maxlen=NODE_RESULT_COUNT)
        )
        results.append((task_id, staging_directory, name))
        self._node_results[node] = (now_s, results)

    def add_tasks(self, staging_directory: str, first_id: int, last_id: int, now_s: float) -> None:
        if known := self.by_staging_directory.pop(staging_directory, None):
            first_id, last_id = min(first_id, known.first_id), max(last_id, known.last_id)
        self.by_staging_directory[staging_directory] = _Publications(first_id, last_id, now_s)

    def remove_expired(self, now_s: float) -> None:
        items = self.by_staging_directory.items()
        self.by_staging_directory = {
            d: known for d, known in items if known.latest_at_s > now_s - RETENTION_S
        }
        nodes = self._node_results.items()
        self._node_results = {node: known for node, known in nodes if known[0] > now_s - NODE_RETENTION_S}

    def list_node_results(self, node: str, id_ranges: Sequence[IdRange]) -> tuple[str, ...]:
        """Return the paths of the results that `node` has written, within the bounds of `id_ranges`."""
        if not id_ranges or node not in self._node_results:
            return ()
        first_id, last_id = _get_bounds(id_ranges)
        return tuple(
            f"{os.path.dirname(directory)}/{name}"
            for task_id, directory, name in self._node_results[node][1]
            if first_id <= task_id <= last_id
        )

    def list_result_directories(self, id_ranges: Sequence[IdRange]) -> tuple[str, ...]:
        """Return the latest ones, which any task may read, and those with a task of `id_ranges`."""
        if not (publications := self.by_staging_directory):
            return ()
        directories = list(islice(reversed(publications), LATEST_DIRECTORY_COUNT))
        if id_ranges:
            first_id, last_id = _get_bounds(id_ranges)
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
        first_id, last_id = _get_bounds(id_ranges) if id_ranges else (0, 0)
        return tuple(
            os.path.dirname(directory)
            for directory, known in islice(reversed(publications.items()), LATEST_DIRECTORY_COUNT)
            if known.last_id < first_id or last_id < known.first_id
        )


def _get_bounds(id_ranges: Sequence[IdRange]) -> IdRange:
    return min(first for first, _ in id_ranges), max(last for _, last in id_ranges)
