"""The pipes that another process holds, as /proc shows them."""

import contextlib
import errno
import os
import stat
from collections.abc import Iterable
from typing import NamedTuple

from nodelease.linux import (
    list_proc_directory,
    open_proc_path,
    read_file_identity,
    read_proc_link,
    read_proc_link_mode,
)

GONE_ERRORS = (FileNotFoundError, ProcessLookupError)  # The process has exited, or has closed a descriptor.


class PipeEnd(NamedTuple):
    descriptor: int
    name: str  # "pipe:[INODE]", or the path of a named pipe.
    is_readable: bool
    is_writable: bool

    @property
    def is_named(self) -> bool:
        return not self.name.startswith("pipe:")


def list_pipe_ends(proc_pid: int) -> list[PipeEnd]:
    """Raise OSError if the process exists and cannot be inspected, as do the other functions."""
    try:
        targets = read_targets(proc_pid, map(int, list_proc_directory(f"{proc_pid}/fd")))
    except GONE_ERRORS:
        return []
    return list(filter(None, (read_pipe_end(proc_pid, *item) for item in targets.items())))


def read_targets(proc_pid: int, descriptors: Iterable[int]) -> dict[int, str]:
    """Return the file name of each of `descriptors` that is open."""
    targets = {}
    for descriptor in descriptors:
        try:
            targets[descriptor] = read_proc_link(f"{proc_pid}/fd/{descriptor}")
        except GONE_ERRORS:
            continue
    return targets


def read_pipe_end(proc_pid: int, descriptor: int, target: str) -> PipeEnd | None:
    path = f"{proc_pid}/fd/{descriptor}"
    with contextlib.suppress(*GONE_ERRORS):
        if target.startswith("pipe:") or (target.startswith("/") and _is_named_pipe(path)):
            mode = read_proc_link_mode(path)  # The link has the descriptor's access mode.
            return PipeEnd(descriptor, target, bool(mode & stat.S_IRUSR), bool(mode & stat.S_IWUSR))
    return None


def _is_named_pipe(path: str) -> bool:
    """Unlike `os.stat`, this does not wait for the server of a file system."""
    try:
        identity = read_file_identity(descriptor := open_proc_path(path, os.O_PATH))
    except OSError as error:
        if error.errno in (errno.EMFILE, errno.ENFILE, errno.ENOMEM):
            raise
        return False  # Such as a stale file of NFS.
    os.close(descriptor)
    return identity is not None and identity.file_type == stat.S_IFIFO
