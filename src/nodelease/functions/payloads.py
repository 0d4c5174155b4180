"""The encoding of calls and of their results. The first byte is the kind; a new format takes a new kind."""

import contextlib
import os
import pickle
import traceback
from collections.abc import Callable
from pathlib import Path
from typing import Any

import cloudpickle

from nodelease.functions.dask_guards import pickle_call
from nodelease.functions.exception_pickler import pickle_exception
from nodelease.functions.file_copies import forget_memmaps, require_unchanged_memmaps
from nodelease.functions.result_unpickler import unpickle_result

MAX_INLINE_CALL_BYTES = 16 * 2**10  # A larger call is a file, and the queue stores only its path.

_INLINE_CALL, _FILE_CALL, _VALUE, _EXCEPTION = b"c", b"f", b"v", b"e"


class RemoteTraceback(Exception):
    """The `__cause__` of an exception that a function raised. Its text is the traceback on the worker."""


class FailureValue(Exception):
    """Fails the attempt, but its future gets `value`: a workflow system's own wrapper of an exception."""

    def __init__(self, value: object) -> None:
        super().__init__()
        self.value = value


def encode_call(call: tuple[Any, Any, Any], write_file: Callable[[bytes], Path]) -> tuple[bytes, Path | None]:
    """Return the request for (function, args, kwargs), and the file that the caller deletes afterwards."""
    data = pickle_call(call)
    if len(data) <= MAX_INLINE_CALL_BYTES:
        return _INLINE_CALL + data, None
    path = write_file(data)
    return _FILE_CALL + os.fsencode(path), path


def run_call(request: bytes, load_call: Callable[[bytes], Any] = pickle.loads) -> tuple[bytes, int]:
    """Return the encoded result and the attempt's exit code."""
    try:
        kind, data = request[:1], request[1:]
        if kind == _FILE_CALL:  # A request that 0.5.0 has stored may continue after a null byte.
            data = Path(os.fsdecode(data.partition(b"\0")[0])).read_bytes()
        elif kind != _INLINE_CALL:
            raise ValueError(f"the request has the unknown {kind=}; use one nodelease version on all hosts")
        function, args, kwargs = load_call(data)
        try:
            value, exit_code = function(*args, **kwargs), 0
            require_unchanged_memmaps()
        except FailureValue as failure:
            value, exit_code = failure.value, 1
        return _VALUE + cloudpickle.dumps(value), exit_code
    except BaseException as error:
        return encode_exception(error), 1
    finally:
        forget_memmaps()


def encode_exception(error: BaseException) -> bytes:
    """Return the result of a call that has raised `error`, and print its traceback."""
    with contextlib.suppress(ValueError):  # The call has closed `sys.stderr`.
        traceback.print_exception(error)
    try:
        pickled_error = pickle_exception(error)
    except Exception:
        pickled_error = b""
    summary = traceback.format_exception_only(error)[-1].strip()
    return _EXCEPTION + pickle.dumps((pickled_error, summary, "".join(traceback.format_exception(error))))


def has_value(result: bytes) -> bool:
    return result[:1] == _VALUE


def decode_value(result: bytes) -> Any:
    return unpickle_result(result, offset=1)


def decode_exception(result: bytes) -> BaseException | None:
    """Return the exception that the function raised, or None if `result` holds none."""
    if result[:1] != _EXCEPTION:
        return None
    pickled_error, summary, traceback_text = decode_value(result)
    error: BaseException
    try:
        error = unpickle_result(pickled_error)
    except Exception:
        error = RuntimeError(f"the function raised an exception that cannot be pickled: {summary}")
    # The class may be frozen.
    object.__setattr__(error, "__cause__", RemoteTraceback(f"\n{traceback_text}"))
    return error
