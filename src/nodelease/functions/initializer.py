"""Runs an executor's `initializer` in a worker, and keeps the variables that it has used for the calls.

The initializer's pickle creates scopes: the globals of its modules, and the attributes of its classes and
functions. A call's pickle gets the same scopes, and sets each of their variables that the initializer has not
used. It has used one if it has rebound or mutated it, or if code that it has run names it.
"""

import dis
import hashlib
import io
import itertools
import os
import pickle
import sys
import threading
from collections.abc import Mapping
from functools import partial
from types import CodeType, FrameType, FunctionType, ModuleType, SimpleNamespace
from typing import Any, cast

from nodelease.functions.call_pickler import CallPickler
from nodelease.functions.caller_state import decode_variable

INITIALIZER_VARIABLE = "NODELEASE_INITIALIZER"  # The pickle of (function, args, {}), from `encode_variable`.

_GLOBAL_OPERATIONS = {"LOAD_GLOBAL", "STORE_GLOBAL", "DELETE_GLOBAL", "LOAD_NAME"}
_ATTRIBUTE_READS = {"LOAD_ATTR", "LOAD_METHOD"}
_ATTRIBUTE_WRITES = {"STORE_ATTR", "DELETE_ATTR"}
_MISSING = object()


class _HookUnpickler(pickle.Unpickler):
    """Calls `hooks[name](function, *arguments)` instead of each function of cloudpickle that it names."""

    def __init__(self, data: bytes, hooks: dict[str, Any]) -> None:
        super().__init__(io.BytesIO(data))
        self._hooks = hooks

    def find_class(self, module_name: str, name: str) -> Any:
        value = super().find_class(module_name, name)
        is_hooked = module_name == "cloudpickle.cloudpickle" and name in self._hooks
        return partial(self._hooks[name], value) if is_hooked else value


class _StatePickler(CallPickler):
    def persistent_id(self, obj: Any) -> int | None:
        """These have their own variables."""
        return id(obj) if isinstance(obj, type | FunctionType | ModuleType) else None


class Initializer:
    def __init__(self) -> None:
        self._text = os.environ.pop(INITIALIZER_VARIABLE, "")
        self.is_pending = bool(self._text)
        self.threads = {threading.current_thread()}  # They may outlive a call.
        # By their identity in the caller.
        self._namespaces: dict[tuple[object, ...], dict[str, Any]] = {}
        self._functions: dict[tuple[str, CodeType], FunctionType] = {}
        self._scopes: dict[int, Any] = {}  # Namespaces, classes and functions, by `id`, as are the next two.
        self._initial_values: dict[int, dict[str, Any]] = {}
        self._used_names: dict[int, set[str]] = {}
        self._unused_functions: dict[tuple[int, int], FunctionType] = {}  # By the ids of code and globals.

    def read_pickle(self) -> bytes:
        return decode_variable(self._text)

    def run_function(self, function: Any, arguments: tuple[Any, ...]) -> None:
        """The arguments are the result of `load_pickle` for `read_pickle`."""
        self._initial_values = {key: dict(_get_variables(scope)) for key, scope in self._scopes.items()}
        self._used_names = {key: set() for key in self._scopes}
        self._unused_functions = {
            (id(each.__code__), id(each.__globals__)): each for each in self._functions.values()
        }
        digests = {
            (key, name): _compute_digest(value)
            for key, values in self._initial_values.items()
            for name, value in values.items()
        }
        former_trace, former_thread_trace = sys.gettrace(), threading.gettrace()
        threading.settrace(self._trace_call)
        sys.settrace(self._trace_call)
        try:
            function(*arguments)
        except BaseException as error:
            BaseException.add_note(error, "raised by the executor's initializer")
            raise
        finally:
            sys.settrace(former_trace)
            threading.settrace(former_thread_trace)
        for key, initial in self._initial_values.items():
            values = dict(_get_variables(self._scopes[key]))
            self._used_names[key].update(
                name
                for name in (values.keys() | initial.keys()) - self._used_names[key]
                if values.get(name, _MISSING) is not initial.get(name, _MISSING)
                or _compute_digest(values[name]) != digests[key, name]  # As through an alias.
            )
        self.is_pending, self.threads = False, set(threading.enumerate())

    def load_pickle(self, data: bytes) -> Any:
        if not self._text:
            return pickle.loads(data)
        hooks = {
            "_make_function": self._make_function,
            "_function_setstate": self._set_state,
            "_class_setstate": self._set_state,
        }
        return _HookUnpickler(data, hooks).load()

    def _trace_call(self, frame: FrameType, _event: str, _argument: object) -> None:
        if function := self._unused_functions.pop((id(frame.f_code), id(frame.f_globals)), None):
            self._add_used_names(function.__code__, function.__globals__, frame.f_locals)
        if not self._unused_functions:  # Tracing slows the thread down.
            sys.settrace(None)

    def _add_used_names(
        self, code: CodeType, namespace: dict[str, Any], arguments: Mapping[str, Any]
    ) -> None:
        instructions = [each for each in dis.get_instructions(code) if each.opname != "EXTENDED_ARG"]
        reads = [
            (_find_loaded_value(first, namespace, arguments), second.argval)
            for first, second in itertools.pairwise(instructions)
            if second.opname in _ATTRIBUTE_READS
        ]
        global_names = {each.argval for each in instructions if each.opname in _GLOBAL_OPERATIONS}
        written_names = {each.argval for each in instructions if each.opname in _ATTRIBUTE_WRITES}
        for key, scope in self._scopes.items():
            if scope is namespace or not isinstance(scope, dict):
                initial = self._initial_values[key]
                # `Settings.size` and a method's `self.size`, but not `frame.size`.
                read_names = {name for owner, name in reads if _has_attributes_of(owner, scope)}
                names = global_names if scope is namespace else written_names | read_names
                # The caller may redefine a function.
                self._used_names[key].update(
                    name for name in names & initial.keys() if not isinstance(initial[name], FunctionType)
                )
        for constant in code.co_consts:
            if isinstance(constant, CodeType):
                self._add_used_names(constant, namespace, arguments)

    def _make_function(
        self, make: Any, code: CodeType, namespace: dict[str, Any], identity: str | None, *arguments: Any
    ) -> Any:
        """`identity` is from `CallPickler`. The rest of each key guards against the reuse of an `id`."""
        if identity is None:
            return make(code, namespace, identity, *arguments)
        key = (identity.partition(":")[0], namespace.get("__name__"), namespace.get("__file__"))
        namespace = self._namespaces.get(key, namespace)
        function = self._functions.get((identity, code))
        if function is None or function.__globals__ is not namespace:
            function = make(code, namespace, identity, *arguments)
        if self.is_pending:
            self._namespaces[key] = self._scopes[id(namespace)] = namespace
            self._functions[identity, code] = function
        return function

    def _set_state(self, set_state: Any, owner: Any, state: tuple[dict[str, Any], dict[str, Any]]) -> Any:
        if self.is_pending:
            self._scopes[id(owner)] = owner
        attributes, slots = state
        if isinstance(owner, FunctionType):
            slots["__globals__"] = self._omit_used_names(owner.__globals__, slots["__globals__"])
        return set_state(owner, (self._omit_used_names(owner, attributes), slots))

    def _omit_used_names(self, scope: object, values: dict[str, Any]) -> dict[str, Any]:
        used_names = self._used_names.get(id(scope), ())
        return {name: value for name, value in values.items() if name not in used_names}


def _find_loaded_value(
    instruction: dis.Instruction, namespace: dict[str, Any], arguments: Mapping[str, Any]
) -> object:
    """Return the global or argument that `instruction` loads last, or None."""
    name = instruction.argval
    if instruction.opname in _GLOBAL_OPERATIONS:
        return namespace.get(name)
    if "LOAD_FAST" in instruction.opname or instruction.opname == "LOAD_DEREF":
        return arguments.get(name[-1] if isinstance(name, tuple) else name)  # Python 3.13 merges two loads.
    return None


def _has_attributes_of(owner: object, scope: object) -> bool:
    """Return whether `owner` is `scope`, or an instance or a subclass of it."""
    classes = getattr(owner, "__mro__", ()) if issubclass(type(owner), type) else type(owner).__mro__
    return any(each is scope for each in (owner, *classes))


def _compute_digest(value: object) -> bytes:
    """Return no bytes for a value that cannot be pickled, such as one that has got a lock."""
    digest = hashlib.sha1(usedforsecurity=False)
    try:
        _StatePickler(cast(io.BytesIO, SimpleNamespace(write=digest.update))).dump(value)
    except Exception:
        return b""
    return digest.digest()


def _get_variables(scope: Any) -> Mapping[str, Any]:
    return scope if isinstance(scope, dict) else vars(scope)
