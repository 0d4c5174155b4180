"""posix_spawn(3) through ctypes. `os.posix_spawn` holds the GIL until the exec, and cannot change directory.

It needs glibc 2.29.
"""

import ctypes
import functools
import os
from array import array
from collections.abc import Mapping, Sequence

_SETPGROUP, _SETSIGDEF, _SETSIGMASK = 0x02, 0x04, 0x08
_OPAQUE_WORD_COUNT = 128  # Above the sizes of sigset_t, posix_spawnattr_t and posix_spawn_file_actions_t.
_FIRST_CLOSED_DESCRIPTOR, _MAX_CLOSED_COUNT = 3, 1024

_NULL_POINTER = bytes(ctypes.sizeof(ctypes.c_void_p))
_CONTENT_OFFSET = bytes.__basicsize__ - 1  # Of the characters in the object. The size includes the null byte.

_libc = ctypes.CDLL(None)
_nonblocking_libc = ctypes.PyDLL(None)  # Its calls keep the GIL.
_posix_spawn = _libc.posix_spawn
_initialize_actions = _nonblocking_libc.posix_spawn_file_actions_init
_add_dup2_action = _nonblocking_libc.posix_spawn_file_actions_adddup2
_add_close_action = _nonblocking_libc.posix_spawn_file_actions_addclose
_add_closefrom_action = getattr(_nonblocking_libc, "posix_spawn_file_actions_addclosefrom_np", None)
_add_chdir_action = _nonblocking_libc.posix_spawn_file_actions_addchdir_np
_Opaque = ctypes.c_long * _OPAQUE_WORD_COUNT


def _create_attributes() -> ctypes.Array[ctypes.c_long]:
    """Select a new process group, default signal dispositions and an empty signal mask.

    With autogroup scheduling, a new session would cost a run queue on every CPU.
    """
    attributes, all_signals = _Opaque(), _Opaque()
    _libc.sigfillset(all_signals)
    _libc.posix_spawnattr_init(attributes)
    _libc.posix_spawnattr_setsigdefault(attributes, all_signals)
    _libc.posix_spawnattr_setflags(attributes, _SETPGROUP | _SETSIGDEF | _SETSIGMASK)
    return attributes


class _FileActions:
    _destroy = _nonblocking_libc.posix_spawn_file_actions_destroy  # Globals may be gone at the exit.

    def __init__(self, working_directory: str, descriptors: tuple[tuple[int, int], ...]) -> None:
        self.buffer = _Opaque()
        _check_error(_initialize_actions(self.buffer))
        if "\0" in working_directory:
            raise ValueError("embedded null byte")
        for target, source in descriptors:
            _check_error(_add_dup2_action(self.buffer, source, target))
        # Otherwise a path could lead through /proc/self/fd into a directory that the caller holds open.
        if _add_closefrom_action is not None:
            _check_error(_add_closefrom_action(self.buffer, _FIRST_CLOSED_DESCRIPTOR))
        else:  # Before glibc 2.34.
            for descriptor in range(
                _FIRST_CLOSED_DESCRIPTOR, min(os.sysconf("SC_OPEN_MAX"), _MAX_CLOSED_COUNT)
            ):
                _check_error(_add_close_action(self.buffer, descriptor))
        directory = os.fsencode(working_directory)
        _check_error(_add_chdir_action(self.buffer, directory))

    def __del__(self) -> None:
        self._destroy(self.buffer)


_get_file_actions = functools.lru_cache(maxsize=64)(_FileActions)  # Descriptor numbers repeat.
_ATTRIBUTES = _create_attributes()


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
) -> int:
    """Return the pid after the exec, or raise OSError or ValueError. `descriptors` has sources by target.

    `defaults` must have none of the names in `environment`.
    """
    strings = _encode_strings([path, *argv, *_format_variables(environment)])
    pointers, argument_end = _list_pointers(strings), len(argv) + 1
    arguments = pointers[1:argument_end].tobytes() + _NULL_POINTER
    variables = pointers[argument_end:].tobytes() + defaults.pointers
    pid, actions = ctypes.c_int(), _get_file_actions(working_directory, tuple(descriptors.items()))
    _check_error(
        _posix_spawn(ctypes.byref(pid), strings[0], actions.buffer, _ATTRIBUTES, arguments, variables)
    )
    return pid.value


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


def _check_error(error_number: int) -> None:
    if error_number:
        raise OSError(error_number, os.strerror(error_number))
