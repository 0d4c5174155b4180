"""Guards against Dask's writers that assume one process or one attempt."""

import importlib
import io
import os
from collections.abc import Callable
from functools import partial
from types import FunctionType
from typing import Any, Literal

import cloudpickle

from nodelease.functions.call_pickler import CallPickler, pickle_value
from nodelease.protocol.errors import InvalidInputError, NodeleaseError

WriteMode = Literal["append", "truncate"]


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


def pickle_call(call: tuple[Any, Any, Any]) -> bytes:
    """Pickle (function, args, kwargs). A call of Dask's that appends will raise if it is repeated."""
    function, args, kwargs = call
    if getattr(function, "__module__", None) == "dask.local":
        pickler = _TaskPickler(buffer := io.BytesIO())
        pickler.dump(call)
        if not pickler.has_append:
            return buffer.getvalue()
        call = (_run_first_attempt, (function, *args), kwargs)
    return pickle_value(call)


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


def create_append_error(attempt_description: str) -> NodeleaseError:
    return NodeleaseError(
        f"the Dask task appends to a file or table, so {attempt_description} could repeat rows; "
        "discard the incomplete output and compute again, or write one file for each partition "
        "with mode='w'"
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
