"""Fails a task of `NodeleaseCluster` that would append its rows a second time.

A worker asks the scheduler before each such task, because a killed worker reports nothing.
"""

import os
from collections.abc import Iterator
from types import FunctionType
from typing import Any

from dask._task_spec import DataNode, GraphNode, Task

from nodelease.functions.dask_writes import WriteMode, get_write_mode

# In a task's metadata, which the scheduler forgets with the task.
_MODE_KEY = "nodelease_started_write_mode"
_ERROR_KEY = "nodelease_write_error"
_CSV_WRITER = ("dask.dataframe.io.csv", "_write_csv")


def find_write_mode(task: Any) -> WriteMode | None:
    modes = set(map(get_write_mode, _iterate_parts(task)))
    return "append" if "append" in modes else "truncate" if "truncate" in modes else None


def read_csv_sizes(task: Any) -> list[int] | None:
    """Return the size of each file that `task` writes, or None if the sizes could miss an append.

    Dask's own writer closes its file, so no buffer is written after the task's end.
    """
    parts = list(_iterate_parts(task))
    files = list(filter(get_write_mode, parts))
    writer_count = sum(
        isinstance(part, FunctionType) and (part.__module__, part.__name__) == _CSV_WRITER for part in parts
    )
    are_local = all(type(getattr(file, "fs", None)).__name__ == "LocalFileSystem" for file in files)
    if writer_count != len(files) or not are_local or not all(os.path.isfile(file.path) for file in files):
        return None
    try:
        return [_read_size(file.path) for file in files]
    except OSError:
        return None


def _read_size(path: str) -> int:
    with open(path, "rb") as file:  # Unlike `stat`, this bypasses NFS's cache of attributes.
        return file.seek(0, os.SEEK_END)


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


def start_write(scheduler: Any, key: Any, mode: WriteMode) -> str | None:
    """Return None if the task with `key` may run, or else describe the attempt. `scheduler` calls it."""
    if (task := scheduler.tasks.get(key)) is None:
        return "a cancelled attempt"
    task.metadata = task.metadata or {}
    if _MODE_KEY in task.metadata and not (mode == "truncate" and _reset_dependent_appends(task)):
        error = task.metadata.get(_ERROR_KEY)
        return f"another attempt after {error}" if error else "another attempt"
    task.metadata[_MODE_KEY] = mode
    return None


def record_write_error(scheduler: Any, key: Any, error: str, *, may_repeat: bool = False) -> None:
    """Dask keeps only the exception of a task's last try, which would be the refusal."""
    if (task := scheduler.tasks.get(key)) is not None and task.metadata:
        task.metadata[_ERROR_KEY] = error
        if may_repeat:
            task.metadata.pop(_MODE_KEY, None)


def _reset_dependent_appends(task: Any) -> bool:
    """Permit the appends after `task` again. Return False if Dask might not repeat all of them."""
    visited, dependents = set(), set(task.dependents)
    while dependents:
        visited.add(dependent := dependents.pop())
        dependents |= dependent.dependents - visited
    appends = [each for each in visited if (each.metadata or {}).get(_MODE_KEY) == "append"]
    if appends and any(each.state in ("memory", "processing") for each in visited):
        return False
    for append in appends:
        del append.metadata[_MODE_KEY]
    return True
