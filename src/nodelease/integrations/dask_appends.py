"""Fails a task of `NodeleaseCluster` that would append its rows a second time.

A worker asks the scheduler before each such task, because a killed worker reports nothing.
"""

from collections.abc import Iterator
from typing import Any

from dask._task_spec import DataNode, GraphNode, Task

from nodelease.functions.dask_writes import WriteMode, get_write_mode

_STARTED_KEY = "nodelease_write_started"  # In a task's metadata, which the scheduler forgets with the task.


def find_write_mode(task: Any) -> WriteMode | None:
    modes = set(map(get_write_mode, _iterate_parts(task)))
    return "append" if "append" in modes else "truncate" if "truncate" in modes else None


def _iterate_parts(task: Any) -> Iterator[Any]:
    """Yield the nested tasks, functions and arguments. Fused tasks are the values of a dictionary."""
    parts = [task]
    while parts:
        yield (part := parts.pop())
        if isinstance(part, Task):
            parts += (part.func, *part.args, *part.kwargs.values())
        elif isinstance(part, DataNode):
            yield part.value
        elif type(part) is dict:
            parts += (value for value in part.values() if isinstance(value, GraphNode))


def start_write(scheduler: Any, key: Any, mode: WriteMode) -> bool:
    """Return whether the task with `key` may run. It is a handler of `scheduler`."""
    if (task := scheduler.tasks.get(key)) is None:  # The task was cancelled.
        return False
    task.metadata = task.metadata or {}
    is_repeated = _STARTED_KEY in task.metadata
    task.metadata[_STARTED_KEY] = True
    if is_repeated and mode == "truncate":  # It discards what its dependents have appended.
        visited, dependents = set(), set(task.dependents)
        while dependents:
            visited.add(dependent := dependents.pop())
            (dependent.metadata or {}).pop(_STARTED_KEY, None)
            dependents |= dependent.dependents - visited
    return mode == "truncate" or not is_repeated
