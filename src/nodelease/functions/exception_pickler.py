"""Pickles an exception with its type, also if its constructor or one of its values does not allow that."""

import contextlib
import copy
import io
from typing import Any

import cloudpickle


class _ExceptionPickler(cloudpickle.Pickler):  # type: ignore[misc]
    def reducer_override(self, obj: Any) -> Any:
        if not isinstance(obj, BaseException) or _survives_pickling(obj):
            return super().reducer_override(obj)
        reduced = _get_builtin_base(type(obj)).__reduce__(obj)
        state, slots = (
            {name: _replace_unpicklable(value) for name, value in attributes.items()}
            for attributes in (vars(obj), _get_slot_values(obj))
        )
        return _rebuild_exception, (type(obj), tuple(map(_replace_unpicklable, reduced[1])), state, slots)


def pickle_exception(error: BaseException) -> bytes:
    _ExceptionPickler(buffer := io.BytesIO()).dump(error)
    return buffer.getvalue()


def _survives_pickling(error: BaseException) -> bool:
    """By default, unpickling calls the class with `args`, which may not be its constructor's parameters.

    It restores `__dict__`, but not the attributes in `__slots__`.
    """
    with contextlib.suppress(Exception):
        cloudpickle.dumps(error)
        has_default_reducer = type(error).__reduce__ is _get_builtin_base(type(error)).__reduce__
        actual, expected = (repr((each.args, _get_slot_values(each))) for each in (copy.copy(error), error))
        return actual == expected or not has_default_reducer
    return False


def _get_slot_values(error: BaseException) -> dict[str, Any]:
    state = object.__getstate__(error)
    return state[1] if isinstance(state, tuple) else {}


def _get_builtin_base(error_type: type[BaseException]) -> Any:
    return next(base for base in error_type.__mro__ if base.__module__ == "builtins")


def _replace_unpicklable(value: object) -> object:
    try:
        cloudpickle.dumps(value)
    except Exception:
        if isinstance(value, list):  # As of an `ExceptionGroup`.
            return list(map(_replace_unpicklable, value))
        return value if isinstance(value, BaseException) else repr(value)
    return value


def _rebuild_exception(
    error_type: type[BaseException], arguments: tuple[Any, ...], state: dict[str, Any], slots: dict[str, Any]
) -> BaseException:
    base = _get_builtin_base(error_type)
    error: BaseException = base.__new__(error_type, *arguments)
    base.__init__(error, *arguments)
    vars(error).update(state)
    for name, value in slots.items():
        object.__setattr__(error, name, value)  # The class may be frozen.
    return error
