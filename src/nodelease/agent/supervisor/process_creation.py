"""Starts a command's process. The child sets its own limits, so the supervisor's never change."""

import ctypes
import os
import struct
from array import array
from collections.abc import Mapping, Sequence

from nodelease import linux
from nodelease.agent.supervisor.child_calls import LibcCall, execute_in_child

_FIRST_CLOSED_DESCRIPTOR, _LAST_DESCRIPTOR = 3, 2**32 - 1
_NULL_POINTER = bytes(ctypes.sizeof(ctypes.c_void_p))
_CONTENT_OFFSET = bytes.__basicsize__ - 1  # Of the characters in the object. The size includes the null byte.
_LIMIT_FORMAT = struct.Struct("ll")
# The flags and locks of an inherited open file would pass from one owner to the next.
_OPEN_NULL_INPUT: tuple[LibcCall, ...] = (("close", 0), ("open", os.fsencode(os.devnull), os.O_RDWR))


def require_close_range() -> None:
    linux.call_kernel(
        "close_range, of Linux 5.9", linux.SYS_CLOSE_RANGE, _LAST_DESCRIPTOR, _LAST_DESCRIPTOR, 0
    )


class EncodedVariables:
    """A part of `envp`. Its constructor may raise ValueError."""

    def __init__(self, variables: Mapping[str, str]) -> None:
        self.variables = variables
        self._strings = _encode_strings(_format_variables(variables))  # `pointers` point into them.
        self.pointers = _list_pointers(self._strings).tobytes() + _NULL_POINTER


def spawn_process(
    path: str,
    argv: Sequence[str],
    environment: Mapping[str, str],
    defaults: EncodedVariables,
    working_directory: str,
    descriptors: Mapping[int, int],
    limits: Mapping[int, tuple[int, int]],
    umask: int | None,
) -> int:
    """Return the pid after the exec, or raise OSError or ValueError. `descriptors` has sources by target.

    `defaults` must have none of the names in `environment`. `limits` has the arguments of `setrlimit`.
    """
    strings = _encode_strings([working_directory, path, *argv, *_format_variables(environment)])
    pointers, argument_end = _list_pointers(strings), len(argv) + 2
    calls: list[LibcCall] = [
        ("setpgid", 0, 0),  # The leader of a session could not call setpgrp.
        *(() if 0 in descriptors else _OPEN_NULL_INPUT),
        *(("dup2", source, target) for target, source in descriptors.items()),
        # Otherwise a path could lead through /proc/self/fd into a directory that the caller holds open.
        ("syscall", linux.SYS_CLOSE_RANGE, _FIRST_CLOSED_DESCRIPTOR, _LAST_DESCRIPTOR, 0),
        *(("setrlimit", kind, _LIMIT_FORMAT.pack(*values)) for kind, values in limits.items()),
        *(() if umask is None else (("umask", umask),)),
        ("chdir", strings[0]),
    ]
    arguments = pointers[2:argument_end].tobytes() + _NULL_POINTER
    return execute_in_child(
        calls, strings[1], arguments, pointers[argument_end:].tobytes() + defaults.pointers
    )


def _format_variables(variables: Mapping[str, str]) -> list[str]:
    if "" in variables or "=" in "".join(variables):
        raise ValueError("the environment has a variable whose name is empty or contains '='")
    return list(map("=".join, variables.items()))


def _encode_strings(texts: list[str]) -> list[bytes]:
    strings = os.fsencode("\0".join(texts)).split(b"\0") if texts else []
    if len(strings) != len(texts):
        raise ValueError("embedded null byte")
    return strings


def _list_pointers(strings: list[bytes]) -> "array[int]":
    """CPython keeps the null-terminated content inside a `bytes` object. Arrays of `c_char_p` are slow."""
    return array("L", map(_CONTENT_OFFSET.__add__, map(id, strings)))
