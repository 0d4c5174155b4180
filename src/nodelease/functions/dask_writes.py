"""Guards against Dask's writers that assume one process or one attempt."""

import io
import os
from collections.abc import Callable
from types import FunctionType
from typing import Any

import cloudpickle

from nodelease.protocol.errors import InvalidInputError, NodeleaseError

_APPENDING_FUNCTION_NAMES = ("_pd_to_hdf", "_to_sql_chunk")


class _TaskPickler(cloudpickle.Pickler):  # type: ignore[misc]
    """Inspects each object of a batch of Dask's tasks, however deeply Dask has fused them."""

    has_append = False

    def reducer_override(self, obj: Any) -> Any:
        class_name = f"{type(obj).__module__}.{type(obj).__name__}"
        if class_name == "dask._task_spec.Task":
            _refuse_process_local_lock(obj)
        elif class_name == "fsspec.core.OpenFile":
            self.has_append |= "a" in obj.mode
        elif isinstance(obj, FunctionType):
            self.has_append |= obj.__name__ in _APPENDING_FUNCTION_NAMES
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
    data: bytes = cloudpickle.dumps(call)
    return data


def _refuse_process_local_lock(task: Any) -> None:
    if getattr(task.func, "__name__", None) != "load_store_chunk":
        return
    # The search in the pickle also finds a lock that another one wraps.
    if b"SerializableLock" in cloudpickle.dumps(task.kwargs.get("lock")):
        raise InvalidInputError(
            "the Dask graph stores an array under a SerializableLock, which does not exclude other workers; "
            "rechunk the array to the target's chunks and pass lock=False, or pass a lock that spans nodes"
        )


def _run_first_attempt(function: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Any:
    if (attempt := int(os.environ["NODELEASE_ATTEMPT"])) > 1:
        raise NodeleaseError(
            f"the Dask task appends to a file or table, so {attempt=} could repeat rows; "
            "discard the incomplete output and compute again, or write one file for each partition"
        )
    return function(*args, **kwargs)
