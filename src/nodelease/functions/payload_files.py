"""The files that hold an executor's large calls until their results have arrived."""

import contextlib
import fcntl
import hashlib
import itertools
import os
import shutil
import socket
import tempfile
import threading
from collections.abc import Callable
from pathlib import Path

_LOCK_NAME = "lock"


class PayloadFiles:
    """The files are in one private subdirectory of `parent`, which exists only while it has any.

    The process holds a lock there, by which a later executor with the same `queue_name` finds a dead one's
    files. Only this host's directories are tested, because a shared file system may keep locks per host.
    """

    def __init__(self, parent: Path, queue_name: str) -> None:
        digest = hashlib.sha256(repr((socket.gethostname(), queue_name)).encode()).hexdigest()
        self._parent = parent
        self._prefix = f".nodelease-call-{digest[:16]}-"
        self._numbers = itertools.count()
        self._mutex = threading.Lock()  # Guards the attributes below.
        self._paths: set[Path] = set()
        self._directory = parent
        self._directory_cleanup = contextlib.ExitStack()

    def reserve_path(self) -> Path:
        """Return the path of a new file, which the caller passes to `delete_file` afterwards."""
        with self._mutex:
            if not self._paths:
                self._create_directory()
            self._paths.add(path := self._directory / str(next(self._numbers)))
        return path

    def write_file(self, data: bytes) -> Path:
        path = self.reserve_path()
        try:
            path.write_bytes(data)
        except BaseException:
            self.delete_file(path)
            raise
        return path

    def delete_file(self, path: Path | None) -> None:
        if path is None:
            return
        with contextlib.suppress(OSError):
            path.unlink()
        with self._mutex:
            self._paths.discard(path)
            if not self._paths:
                self._directory_cleanup.close()

    def delete_abandoned_files(self, has_unfinished_tasks: Callable[[], bool]) -> None:
        """Delete the files of dead executors, unless their calls may still be queued."""
        directories = list(filter(_is_abandoned, self._parent.glob(f"{self._prefix}*")))
        if directories and not has_unfinished_tasks():
            for directory in directories:
                shutil.rmtree(directory, ignore_errors=True)

    def _create_directory(self) -> None:
        self._directory = Path(tempfile.mkdtemp(prefix=self._prefix, dir=self._parent))
        self._directory_cleanup.callback(shutil.rmtree, self._directory, ignore_errors=True)
        with contextlib.suppress(OSError):  # Without a lock file, the directory never counts as abandoned.
            descriptor, path = tempfile.mkstemp(dir=self._directory)
            self._directory_cleanup.callback(os.close, descriptor)
            fcntl.flock(descriptor, fcntl.LOCK_EX)
            os.rename(path, self._directory / _LOCK_NAME)


def _is_abandoned(directory: Path) -> bool:
    try:
        with open(directory / _LOCK_NAME, "r+b") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except OSError:
        return False
    return True
