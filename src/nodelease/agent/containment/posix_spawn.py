"""posix_spawn(3) through ctypes. `os.posix_spawn` holds the GIL until the exec, and cannot change directory.

It needs glibc 2.29.
"""

import ctypes
import os
from collections.abc import Iterable, Mapping

_SETPGROUP, _SETSIGDEF, _SETSIGMASK = 0x02, 0x04, 0x08
_OPAQUE_WORD_COUNT = 128  # Above the sizes of sigset_t, posix_spawnattr_t and posix_spawn_file_actions_t.

_libc = ctypes.CDLL(None)
_nonblocking_libc = ctypes.PyDLL(None)  # Its calls keep the GIL.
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


_ATTRIBUTES = _create_attributes()


def spawn_process(
    path: str,
    argv: Iterable[str],
    environment: Mapping[str, str],
    working_directory: str,
    descriptors: Mapping[int, int],
) -> int:
    """Return the pid after the exec, or raise OSError or ValueError. `descriptors` has sources by target."""
    if any(not name or "=" in name for name in environment):
        raise ValueError("the environment has a variable whose name is empty or contains '='")
    encoded_path, encoded_directory = _encode_strings((path, working_directory))[:2]
    arguments = _encode_strings(argv)
    variables = _encode_strings(f"{name}={value}" for name, value in environment.items())
    pid, actions = ctypes.c_int(), _Opaque()
    _check_error(_nonblocking_libc.posix_spawn_file_actions_init(actions))
    try:
        for target, source in descriptors.items():
            _check_error(_nonblocking_libc.posix_spawn_file_actions_adddup2(actions, source, target))
        _check_error(_nonblocking_libc.posix_spawn_file_actions_addchdir_np(actions, encoded_directory))
        pid_pointer = ctypes.byref(pid)
        _check_error(_libc.posix_spawn(pid_pointer, encoded_path, actions, _ATTRIBUTES, arguments, variables))
    finally:
        _nonblocking_libc.posix_spawn_file_actions_destroy(actions)
    return pid.value


def _encode_strings(strings: Iterable[str]) -> ctypes.Array[ctypes.c_char_p]:
    """Return an array that ends with a null pointer."""
    texts = list(strings)
    items = os.fsencode("\0".join(texts)).split(b"\0") if texts else []
    if len(items) != len(texts):
        raise ValueError("embedded null byte")
    return (ctypes.c_char_p * (len(items) + 1))(*items)


def _check_error(error_number: int) -> None:
    if error_number:
        raise OSError(error_number, os.strerror(error_number))
