"""Pickles a call without the state of the caller's process."""

import io
import itertools
import os
import pkgutil
import sys
import weakref
from collections import ChainMap
from types import FunctionType
from typing import Any

import cloudpickle

from nodelease.functions.file_copies import reduce_memmap, reduce_text_file

# After `from random import random`, each call would get a copy of one state, and draw the same numbers.
_GENERATOR_NAMES = (("random", "_inst"), ("numpy.random.mtrand", "_rand"))

_numbers = itertools.count()
_function_numbers = weakref.WeakKeyDictionary[FunctionType, int]()  # A deleted function's `id` is reused.


class _EnvironmentReference:
    def __init__(self, environment: object) -> None:
        self._name = "os:environ" if environment is os.environ else "os:environb"

    def __reduce__(self) -> tuple[Any, ...]:
        return pkgutil.resolve_name, (self._name,)


class CallPickler(cloudpickle.Pickler):  # type: ignore[misc]
    """Pickles the state of the process by reference."""

    dispatch_table = ChainMap({io.TextIOWrapper: reduce_text_file}, cloudpickle.Pickler.dispatch_table)

    def __init__(self, file: io.BytesIO) -> None:
        super().__init__(file)
        self._memmap_type = getattr(sys.modules.get("numpy"), "memmap", None)
        self._names_by_id = {
            id(value): f"{module_name}:{name}"
            for module_name, name in _GENERATOR_NAMES
            if (value := getattr(sys.modules.get(module_name), name, None)) is not None
        }

    def reducer_override(self, obj: Any) -> Any:
        if name := self._names_by_id.get(id(obj)):
            return pkgutil.resolve_name, (name,)
        if type(obj) is self._memmap_type:
            return reduce_memmap(obj)
        reduced = super().reducer_override(obj)
        if type(obj) is FunctionType and reduced is not NotImplemented:
            global_values = reduced[2][1]["__globals__"]  # cloudpickle's copy of those that `obj` uses.
            for global_name, value in global_values.items():
                if value is os.environ or value is os.environb:  # As an argument, it is a copy.
                    global_values[global_name] = _EnvironmentReference(value)
            # For `Initializer`. It replaces a preliminary name, which the function's state overwrites.
            identity = f"{id(obj.__globals__):x}:{_function_numbers.setdefault(obj, next(_numbers))}"
            code, namespace, _, *arguments = reduced[1]
            reduced = (reduced[0], (code, namespace, identity, *arguments), *reduced[2:])
        return reduced


def pickle_value(value: Any) -> bytes:
    CallPickler(buffer := io.BytesIO()).dump(value)
    return buffer.getvalue()
