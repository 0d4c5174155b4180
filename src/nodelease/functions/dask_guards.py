"""Guards against the parts of Dask that assume one process or one attempt.

A task that appends starts at most once. So does one that truncates a file, once a later append has started.
The guards recognize Dask's private names, so pyproject.toml bounds its version. See journal/dask-appends.md.
"""

import contextlib
import importlib
import io
import os
import sys
from collections.abc import Callable, Iterator
from functools import partial
from types import FunctionType
from typing import Any, Literal

import cloudpickle

from nodelease.functions.call_pickler import CallPickler, pickle_value
from nodelease.protocol.errors import InvalidInputError, NodeleaseError

WriteMode = Literal["append", "truncate"]

HASH_SEED = "6640"  # That of Dask's nanny. Workers that partition by `hash` must agree.
_METHOD_KEY = "dataframe.shuffle.method"  # Bags read it too.
# The length-prefixed names in a pickle of the task that creates the directory, for a bag and a dataframe.
_DISK_SHUFFLE_NAMES = (b"\x0apartd.file", b"\x14maybe_buffered_partd")
# In a task's metadata, which the scheduler forgets with the task.
_MODE_KEY = "nodelease_started_write_mode"
_ERROR_KEY = "nodelease_write_error"

_shuffle_setting = contextlib.ExitStack()  # Dask's configuration is global, so all executors share it.
_shuffle_users: set[contextlib.ExitStack] = set()


class _TaskPickler(CallPickler):
    """Inspects each object of a batch of Dask's tasks, however deeply Dask has fused them."""

    has_append = False

    def reducer_override(self, obj: Any) -> Any:
        self.has_append |= get_write_mode(obj) == "append"
        if _get_class_name(obj) == "dask._task_spec.Task":
            _refuse_process_local_lock(obj)
        elif (
            isinstance(obj, FunctionType)
            and obj.__module__ == "dask.array.core"
            and obj.__name__ == "load_store_chunk"
        ):
            return partial, (_store_chunk,)
        return super().reducer_override(obj)


def get_hash_seed() -> str:
    """Return the PYTHONHASHSEED for all workers: that of this process if it is a number."""
    seed = os.environ.get("PYTHONHASHSEED", "")
    return seed if seed.isdecimal() else HASH_SEED


def select_task_shuffle() -> contextlib.ExitStack:
    """Make `tasks` the shuffle method until every result is closed, if Dask is imported and has none."""
    stack = contextlib.ExitStack()
    config = sys.modules.get("dask.config")
    _shuffle_users.add(stack)
    stack.callback(_release_task_shuffle, stack)
    if config is not None and config.get(_METHOD_KEY, None) is None:
        _shuffle_setting.enter_context(config.set({_METHOD_KEY: "tasks"}))
    return stack


def _release_task_shuffle(user: contextlib.ExitStack) -> None:
    _shuffle_users.remove(user)
    if not _shuffle_users:
        _shuffle_setting.close()


def pickle_call(call: tuple[Any, Any, Any]) -> bytes:
    """Pickle (function, args, kwargs). A call of Dask's that appends will raise if it is repeated."""
    function, args, kwargs = call
    if getattr(function, "__module__", None) == "dask.local":
        if function.__name__ == "batch_execute_tasks":
            args = (list(map(_deserialize_task, args[0])),)
        pickler = _TaskPickler(buffer := io.BytesIO())
        pickler.dump((function, args, kwargs))
        _refuse_disk_shuffle(buffer.getvalue())
        if not pickler.has_append:
            return buffer.getvalue()
        call = (_run_first_attempt, (function, *args), kwargs)
    return pickle_value(call)


def _deserialize_task(arguments: tuple[Any, ...]) -> tuple[Any, ...]:
    """Dask's process scheduler passes each task of `execute_task` as bytes, which no guard would inspect."""
    key, task, dumps, loads, *others = arguments
    return (key, loads(task), dumps, importlib.import_module("dask.local").identity, *others)


def _refuse_disk_shuffle(pickled_call: bytes) -> None:
    """The local scheduler's default shuffle appends to files that other nodes do not see."""
    if any(name in pickled_call for name in _DISK_SHUFFLE_NAMES):
        raise InvalidInputError(
            "the Dask graph shuffles on disk, which gives wrong results on several nodes; "
            f"call dask.config.set({{{_METHOD_KEY!r}: 'tasks'}}) before you build it"
        )


def _refuse_process_local_lock(task: Any) -> None:
    # `to_hdf` wraps in `_link` each write to a file that an earlier partition has created.
    if _get_function_name(task) == "_link" and any(
        _get_function_name(write) == "_pd_to_hdf" and _is_process_local(write.args[1]) for write in task.args
    ):
        raise InvalidInputError(
            "the Dask graph writes one HDF file under a SerializableLock, which does not exclude other "
            "workers; put the * in the file's name instead of the key, or pass a lock that spans nodes"
        )
    if _get_function_name(task) == "load_store_chunk" and _is_process_local(task.kwargs.get("lock")):
        raise InvalidInputError(
            "the Dask graph stores an array under a SerializableLock, which does not exclude other workers; "
            "rechunk the array to the chunks of a Zarr directory and pass lock=False, or pass a lock that "
            "spans nodes"
        )


def get_write_mode(obj: Any) -> WriteMode | None:
    """Return how a task writes if it contains `obj`, which is a task, a function or an argument."""
    class_name = _get_class_name(obj)
    if class_name == "dask._task_spec.Task" and _get_function_name(obj) == "_pd_to_hdf":
        # The fourth argument has the options. Only mode="w" discards an earlier attempt.
        return "truncate" if any(options.get("mode") == "w" for options in obj.args[3:]) else "append"
    if class_name == "fsspec.core.OpenFile":
        return "append" if "a" in obj.mode else "truncate" if "w" in obj.mode else None
    return "append" if isinstance(obj, FunctionType) and obj.__name__ == "_to_sql_chunk" else None


def find_write_mode(task: Any) -> WriteMode | None:
    modes = set(map(get_write_mode, _iterate_parts(task)))
    return "append" if "append" in modes else "truncate" if "truncate" in modes else None


def _iterate_parts(task: Any) -> Iterator[Any]:
    """Yield the nested tasks, functions and arguments. Fused tasks are the values of a dictionary."""
    task_spec, parts = importlib.import_module("dask._task_spec"), [task]
    while parts:
        yield (part := parts.pop())
        if isinstance(part, task_spec.Task):
            parts += (part.func, *part.args, *part.kwargs.values())
        elif isinstance(part, task_spec.DataNode):
            yield part.value
        elif type(part) is dict:
            parts += (value for value in part.values() if isinstance(value, task_spec.GraphNode))


def start_write(scheduler: Any, key: Any, mode: WriteMode) -> str | None:
    """Return None if the task with `key` may run, or else describe the attempt.

    A worker of `NodeleaseCluster` asks its scheduler before each write, because a killed one reports nothing.
    """
    if (task := scheduler.tasks.get(key)) is None:
        return "a cancelled attempt"
    task.metadata = task.metadata or {}
    if _MODE_KEY in task.metadata and (mode == "append" or _has_started_append(task)):
        error = task.metadata.get(_ERROR_KEY)
        return f"another attempt after {error}" if error else "another attempt"
    task.metadata[_MODE_KEY] = mode
    return None


def record_write_error(scheduler: Any, key: Any, error: str) -> None:
    """Dask keeps only the exception of a task's last try, which would be the refusal."""
    if (task := scheduler.tasks.get(key)) is not None and task.metadata:
        task.metadata[_ERROR_KEY] = error


def _has_started_append(task: Any) -> bool:
    """Return whether a task that depends on `task` has started to append."""
    visited, dependents = set(), set(task.dependents)
    while dependents:
        visited.add(dependent := dependents.pop())
        dependents |= dependent.dependents - visited
    return any((each.metadata or {}).get(_MODE_KEY) == "append" for each in visited)


def create_append_error(attempt_description: str) -> NodeleaseError:
    return NodeleaseError(
        f"the Dask graph appends to a file or table, so {attempt_description} could repeat or delete rows; "
        "discard the output and compute again, or write one file for each partition with mode='w'"
    )


def _get_class_name(obj: object) -> str:
    return f"{type(obj).__module__}.{type(obj).__name__}"


def _get_function_name(task: Any) -> str | None:
    return getattr(getattr(task, "func", None), "__name__", None)


def _is_process_local(lock: object) -> bool:
    """The search in the pickle also finds a lock that another one wraps."""
    return b"SerializableLock" in cloudpickle.dumps(lock)


def _store_chunk(chunk: Any, target: Any, /, *args: Any, **kwargs: Any) -> Any:
    """Replaces Dask's `load_store_chunk` on a worker. A pickled `numpy.memmap` has no file."""
    is_array = (
        isinstance(target, importlib.import_module("numpy").ndarray)
        and getattr(target, "filename", None) is None
    )
    if is_array or type(getattr(target, "store", None)).__name__ == "MemoryStore":
        raise InvalidInputError(
            f"the Dask graph stores an array in a {type(target).__name__}, of which each worker has only a "
            "copy in its memory; assign the result of compute() to it, or store in a Zarr directory"
        )
    return importlib.import_module("dask.array.core").load_store_chunk(chunk, target, *args, **kwargs)


def _run_first_attempt(function: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Any:
    if (attempt := int(os.environ["NODELEASE_ATTEMPT"])) > 1:
        raise create_append_error(f"{attempt=}")
    return function(*args, **kwargs)
