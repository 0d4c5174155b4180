"""The published results that the kernel of their node may still cache under their attempts' names.

A lookup of the published name can fail there with ESTALE, until one has succeeded. See
`revalidate_directories`, and journal/bugs/dependent-gets-estale.md.
"""

import os
from collections.abc import Callable, Iterable
from itertools import islice

from nodelease.pilot.queue.entries import IdRange

# Of a launch with a result directory. That launch adds one result, so those of its node do not accumulate.
EXTRA_RESULT_COUNT = 2

# By node and task id: the staging directory, and the published name.
ResultsByNode = dict[str, dict[int, tuple[str, int]]]


class WrittenResults:
    """Snapshots store it. A removal has no log record, because a repeated revalidation is harmless."""

    def __init__(self, by_node: ResultsByNode | None = None) -> None:
        self.by_node = by_node or {}

    def add_result(self, node: str, task_id: int, staging_directory: str, name: int) -> None:
        self.by_node.setdefault(node, {})[task_id] = (staging_directory, name)

    def remove_results(self, node: str, task_ids: Iterable[int]) -> None:
        results = self.by_node.get(node, {})
        for task_id in task_ids:
            results.pop(task_id, None)
        if not results:
            self.by_node.pop(node, None)

    def remove_purged_results(self, is_retained: Callable[[int], object]) -> None:
        for node, results in list(self.by_node.items()):
            self.remove_results(node, [task_id for task_id in results if not is_retained(task_id)])

    def select_results(self, node: str, bounds: IdRange, extra_count: int) -> tuple[list[int], list[int]]:
        """Return the ids within `bounds`, and up to `extra_count` others, which rotate."""
        if not (results := self.by_node.get(node)):
            return [], []
        first_id, last_id = bounds
        bounded_ids = [task_id for task_id in results if first_id <= task_id <= last_id] if last_id else []
        other_ids = (task_id for task_id in results if not first_id <= task_id <= last_id)
        extra_ids = list(islice(other_ids, extra_count))
        for task_id in extra_ids:
            results[task_id] = results.pop(task_id)
        return bounded_ids, extra_ids

    def list_paths(self, node: str, task_ids: Iterable[int]) -> tuple[str, ...]:
        results = (self.by_node[node][task_id] for task_id in task_ids)
        return tuple(f"{os.path.dirname(directory)}/{name}" for directory, name in results)
