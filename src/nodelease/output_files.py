"""Access to a user's output file by a daemon.

The user may own the file and its directory, and the daemon may be more privileged, so neither may be a link.
"""

import contextlib
import os
import stat
from collections.abc import Iterator
from pathlib import Path

from nodelease.protocol.errors import NodeleaseError

_OPEN_FLAGS = os.O_RDONLY | os.O_NOFOLLOW | os.O_NONBLOCK


def read_output_file(path: Path, offset: int, max_bytes: int) -> bytes:
    with _open_directory(path.parent) as directory_descriptor:
        descriptor = os.open(path.name, _OPEN_FLAGS, dir_fd=directory_descriptor)
    try:
        file_status = os.fstat(descriptor)
        if not stat.S_ISREG(file_status.st_mode):
            raise NodeleaseError(f"the output file {path} is not a regular file")
        return os.pread(descriptor, max_bytes, min(offset, file_status.st_size))
    finally:
        os.close(descriptor)


def delete_output_file(path: Path) -> None:
    with _open_directory(path.parent) as directory_descriptor:
        os.unlink(path.name, dir_fd=directory_descriptor)


@contextlib.contextmanager
def _open_directory(path: Path) -> Iterator[int]:
    descriptor = os.open(path, _OPEN_FLAGS | os.O_DIRECTORY)
    try:
        yield descriptor
    finally:
        os.close(descriptor)
