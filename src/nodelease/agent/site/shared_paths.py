"""What an agent itself needs of a shared file system, so that it also starts and runs while that hangs."""

import contextlib
import os
import signal
import threading
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

from nodelease.directory_markers import SITE_ID_NAME, find_site_mismatch
from nodelease.protocol.errors import InvalidInputError

_TIMEOUT_S = 2.0
_READ_BYTES = 2**16


def require_writable_directory(path: str) -> None:
    """Reject an `output_directory` that can save no output. A full or hung file system may recover."""
    errors: list[str] = []
    start_thread(lambda: errors.append(_find_error(path))).join(_TIMEOUT_S)
    if any(errors):
        raise InvalidInputError(f"output_directory={path!r}{errors[0]}")


def list_real_paths(paths: Sequence[str]) -> list[str]:
    """Resolve the symbolic links in `paths`, up to the first path that hangs."""
    real_paths: list[str] = []
    start_thread(lambda: real_paths.extend(map(os.path.realpath, paths))).join(_TIMEOUT_S)
    return list(real_paths)


@contextlib.contextmanager
def relay_log() -> Iterator[None]:
    """Give the processes forked meanwhile a pipe as their log, whose excess is discarded.

    A batch job's log is a file on the shared file system, where a write or a close can block.
    """
    reader, writer = os.pipe()
    os.set_blocking(writer, False)
    originals = {descriptor: os.dup(descriptor) for descriptor in (1, 2)}
    for descriptor in originals:
        os.dup2(writer, descriptor)
    os.close(writer)

    def copy_log() -> None:
        while data := os.read(reader, _READ_BYTES):
            with contextlib.suppress(OSError):
                while data:
                    data = data[os.write(originals[2], data) :]

    def close_originals() -> None:
        while originals:
            os.close(originals.popitem()[1])

    os.register_at_fork(after_in_child=close_originals)
    thread = start_thread(copy_log)
    try:
        yield
    finally:
        for descriptor, original in originals.items():
            os.dup2(original, descriptor)
        thread.join(_TIMEOUT_S)


def start_thread(function: Callable[[], None]) -> threading.Thread:
    """The thread receives no signal, and does not delay the interpreter's exit."""
    thread = threading.Thread(target=function, daemon=True)
    signal_mask = signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
    try:
        thread.start()
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, signal_mask)
    return thread


def _find_error(path: str) -> str:
    try:
        os.stat(os.path.join(path, SITE_ID_NAME))
        if mismatch := find_site_mismatch(Path(path)):
            return mismatch
        if os.statvfs(path).f_flag & os.ST_RDONLY:
            return " is read-only; mount it read-write"
    except (FileNotFoundError, NotADirectoryError):
        return f" lacks {SITE_ID_NAME}; mount it or, if it is mounted, run `nodelease site mark-directories`"
    except OSError:
        pass  # An outage of the file system, or a squashed root.
    if os.geteuid() != 0 and not os.access(path, os.W_OK | os.X_OK):
        return f" is not writable for uid {os.geteuid()}"
    return ""
