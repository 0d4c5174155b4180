"""Access to a user's output file by a daemon.

The user may own the file and its directory, and the daemon may be more privileged, so neither may be a link.
That user can also move another's file or directory there. The daemon does only what the directory's owner
could do: it reads that owner's files, and unlinks the directory's own entries. It needs no account lookup.
"""

import contextlib
import os
import re
import stat
from collections.abc import Iterator
from pathlib import Path

from nodelease.protocol.errors import NodeleaseError

RUN_LOG_PATTERN = re.compile(r"[0-9]+(\.restart[0-9]+)?\.log")

_OPEN_FLAGS = os.O_RDONLY | os.O_NOFOLLOW | os.O_NONBLOCK


def format_loss_notice(error: str) -> bytes:
    """Return what follows the output that `error` has made incomplete."""
    return f"\nnodelease: the output is incomplete; {error}\n".encode() if error else b""


def get_latest_started_restart(restart_count: int, *, has_ranks: bool) -> int:
    """Return the restart that has a run's latest logs. A restart has no ranks until it gets nodes."""
    return restart_count if has_ranks else max(0, restart_count - 1)


def read_output_file(path: Path, offset: int, max_bytes: int, suffix: bytes = b"") -> bytes:
    """Read as if the file ended with `suffix`."""
    with _open_directory(path.parent) as directory_descriptor:
        user_id = os.fstat(directory_descriptor).st_uid
        descriptor = os.open(path.name, _OPEN_FLAGS, dir_fd=directory_descriptor)
    try:
        file_status = os.fstat(descriptor)
        if not stat.S_ISREG(file_status.st_mode):
            raise NodeleaseError(f"the output file {path} is not a regular file")
        if user_id not in (0, os.geteuid(), file_status.st_uid):
            raise NodeleaseError(
                f"the output file {path} belongs to user id {file_status.st_uid}, "
                f"and its directory to user id {user_id}"
            )
        if offset >= file_status.st_size:
            return suffix[offset - file_status.st_size :]
        return os.pread(descriptor, max_bytes, offset)
    finally:
        os.close(descriptor)


def delete_output_file(path: Path) -> None:
    with _open_directory(path.parent) as directory_descriptor:
        os.unlink(path.name, dir_fd=directory_descriptor)


def delete_output_directory(path: Path) -> None:
    """Raise OSError, after the deletion of the files, if `path` has a subdirectory, which is never output."""
    with _open_directory(path) as directory_descriptor:
        for name in os.listdir(directory_descriptor):
            with contextlib.suppress(FileNotFoundError, IsADirectoryError):
                os.unlink(name, dir_fd=directory_descriptor)
    path.rmdir()


@contextlib.contextmanager
def _open_directory(path: Path) -> Iterator[int]:
    descriptor = os.open(path, _OPEN_FLAGS | os.O_DIRECTORY)
    try:
        yield descriptor
    finally:
        os.close(descriptor)
