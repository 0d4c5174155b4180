"""Loads a result without changing the caller's classes.

cloudpickle pickles a class of `__main__` by value, also in a result. It resolves that to the caller's class,
and would then replace the attributes and methods by the worker's copies, whose globals are a snapshot.
"""

import io
import pickle
import threading
import weakref
from collections.abc import Callable
from functools import partial
from typing import Any

from cloudpickle.cloudpickle import _DYNAMIC_CLASS_TRACKER_BY_ID

_lock = threading.Lock()  # Several threads load results.
_received_classes: weakref.WeakSet[type] = weakref.WeakSet()  # This process has them only from results.


class _ResultUnpickler(pickle.Unpickler):
    def find_class(self, module: str, name: str, /) -> Any:
        value = super().find_class(module, name)
        if module.startswith("cloudpickle."):
            if name in ("_make_skeleton_class", "_make_skeleton_enum"):
                return partial(_resolve_class, value)
            if name == "_class_setstate":
                return partial(_set_received_class_state, value)
        return value


def unpickle_result(data: bytes, offset: int = 0) -> Any:
    stream = io.BytesIO(data)
    stream.seek(offset)
    return _ResultUnpickler(stream).load()


def _resolve_class(make_skeleton: Callable[..., type], *arguments: Any) -> type:
    *_, tracking_id, _ = arguments
    with _lock:
        resolved_class: type | None = _DYNAMIC_CLASS_TRACKER_BY_ID.get(tracking_id)
        if resolved_class is None:
            resolved_class = make_skeleton(*arguments)
            _received_classes.add(resolved_class)
        return resolved_class


def _set_received_class_state(set_state: Callable[[type, Any], type], target_class: type, state: Any) -> None:
    if target_class in _received_classes:
        set_state(target_class, state)
