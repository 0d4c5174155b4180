"""posix_spawn(3) through ctypes. `os.posix_spawn` holds the GIL until the exec, and cannot change directory.

It needs glibc 2.29.
"""

import ctypes
import functools
import os
from array import array
from collections.abc import Mapping, Sequence
from itertools import accumulate

_SETPGROUP, _SETSIGDEF, _SETSIGMASK = 0x02, 0x04, 0x08
_OPAQUE_WORD_COUNT = 128  # Above the sizes of sigset_t, posix_spawnattr_t and posix_spawn_file_actions_t.

_libc = ctypes.CDLL(None)
_nonblocking_libc = ctypes.PyDLL(None)  # Its calls keep the GIL.
_posix_spawn = _libc.posix_spawn
_initialize_actions = _nonblocking_libc.posix_spawn_file_actions_init
_add_dup2_action = _nonblocking_libc.posix_spawn_file_actions_adddup2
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
        for target, source in descriptors:
            _check_error(_add_dup2_action(self.buffer, source, target))
        directory = os.fsencode(working_directory)
        _check_error(_add_chdir_action(self.buffer, directory))

    def __del__(self) -> None:
        self._destroy(self.buffer)


_get_file_actions = functools.lru_cache(maxsize=64)(_FileActions)  # An init reuses its descriptor numbers.
_ATTRIBUTES = _create_attributes()


def spawn_process(
    path: str,
    argv: Sequence[str],
    environment: Mapping[str, str],
    working_directory: str,
    descriptors: Mapping[int, int],
) -> int:
    """Return the pid after the exec, or raise OSError or ValueError. `descriptors` has sources by target."""
    if "" in environment or "=" in "".join(environment):
        raise ValueError("the environment has a variable whose name is empty or contains '='")
    texts = [path, *argv, *map("=".join, environment.items())]
    data = os.fsencode("\0".join(texts))  # `addresses` point into it. Python ends it with a null byte.
    items = data.split(b"\0")
    if len(items) != len(texts) or "\0" in working_directory:
        raise ValueError("embedded null byte")
    # An array of `c_char_p` is much slower to fill.
    sizes = [len(item) + 1 for item in items]
    addresses = array("L", accumulate(sizes, initial=_get_address(data)))
    addresses[-1] = 0
    arguments, variables = addresses[1 : len(argv) + 1], addresses[len(argv) + 1 :]
    arguments.append(0)
    pid, actions = ctypes.c_int(), _get_file_actions(working_directory, tuple(descriptors.items()))
    _check_error(
        _posix_spawn(
            ctypes.byref(pid), data, actions.buffer, _ATTRIBUTES, arguments.tobytes(), variables.tobytes()
        )
    )
    return pid.value


def _get_address(data: bytes) -> int:
    return ctypes.c_void_p.from_buffer(ctypes.c_char_p(data)).value or 0


def _check_error(error_number: int) -> None:
    if error_number:
        raise OSError(error_number, os.strerror(error_number))
