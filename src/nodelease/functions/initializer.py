"""Runs an executor's `initializer` in a worker, and keeps its global variables for the calls."""

import io
import os
import pickle
import threading
from types import CodeType, FunctionType
from typing import Any

from nodelease.functions.caller_state import decode_variable

INITIALIZER_VARIABLE = "NODELEASE_INITIALIZER"  # The pickle of (function, args, {}), from `encode_variable`.


class _SharingUnpickler(pickle.Unpickler):
    """cloudpickle gives the functions of `__main__` new globals in each pickle. This uses `namespaces`."""

    def __init__(self, data: bytes, namespaces: dict[str, dict[str, Any]]) -> None:
        super().__init__(io.BytesIO(data))
        self._namespaces = namespaces

    def find_class(self, module_name: str, name: str) -> Any:
        value, namespaces = super().find_class(module_name, name), self._namespaces
        if (module_name, name) != ("cloudpickle.cloudpickle", "_make_function"):
            return value

        def make_function(code: CodeType, namespace: dict[str, Any], *arguments: Any) -> Any:
            if "__name__" in namespace:
                namespace = namespaces.setdefault(namespace["__name__"], namespace)
            return value(code, namespace, *arguments)

        return make_function


class Initializer:
    def __init__(self) -> None:
        self._text = os.environ.pop(INITIALIZER_VARIABLE, "")
        self.is_pending = bool(self._text)
        self.threads = {threading.current_thread()}  # They may outlive a call.
        self._namespaces: dict[str, dict[str, Any]] = {}  # The globals of each module that is sent by value.
        self._own_names: list[tuple[dict[str, Any], str]] = []  # The caller's values do not replace these.

    def read_pickle(self) -> bytes:
        return decode_variable(self._text)

    def run_function(self, function: Any, arguments: tuple[Any, ...]) -> None:
        """The arguments are the result of `load_pickle` for `read_pickle`."""
        former_values = [dict(namespace) for namespace in self._namespaces.values()]
        try:
            function(*arguments)
        except BaseException as error:
            BaseException.add_note(error, "raised by the executor's initializer")
            raise
        self._own_names = [
            (namespace, name)
            for namespace, former in zip(self._namespaces.values(), former_values, strict=True)
            for name, value in namespace.items()
            if not (isinstance(value, FunctionType) and value is former.get(name))
        ]
        self.is_pending, self.threads = False, set(threading.enumerate())

    def load_pickle(self, data: bytes) -> Any:
        if not self._text:
            return pickle.loads(data)
        values = [(each, name, each[name]) for each, name in self._own_names if name in each]
        try:
            return _SharingUnpickler(data, self._namespaces).load()
        finally:
            for namespace, name, value in values:
                namespace[name] = value
