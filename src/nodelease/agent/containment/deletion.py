"""Deletes the private directories of ended containments. No handoff waits for it.

A thread deletes the few entries that most grants leave. `rm` gets the rest, so that neither a deep tree nor a
huge directory costs the agent anything. See journal/private-directories.md.
"""

import _thread
import contextlib
import itertools
import logging
import os
import signal
import subprocess
from collections.abc import Sequence

_MAX_ENTRY_COUNT = 64  # In each directory, for the thread.
# Without root, `rm` cannot enter a directory from which a task has removed its own permissions.
_DELETE_SCRIPT = """
rm -rf --one-file-system -- "$@" 2>/dev/null && exit
find "$@" -xdev -type d ! -perm -700 -exec chmod u+rwx {} ';' 2>/dev/null
exec rm -rf --one-file-system -- "$@"
"""

_logger = logging.getLogger(__name__)


class Deletions:
    def __init__(self) -> None:
        self._pending: set[object] = set()

    @property
    def is_pending(self) -> bool:
        """Whether the agent's exit would cancel a deletion. A running `rm` outlives the agent."""
        return bool(self._pending)

    def start_deletion(self, paths: Sequence[str]) -> None:
        self._pending.add(key := object())
        try:
            # `threading.Thread.start` would wait until the new thread has had a core.
            _thread.start_new_thread(self._delete_paths, (key, paths))
        except RuntimeError:  # The limit of processes or memory is reached.
            self._delete_paths(key, paths, may_start_process=False)

    def _delete_paths(self, key: object, paths: Sequence[str], may_start_process: bool = True) -> None:
        try:
            if not (paths := [path for path in paths if not _delete_small_tree(path)]):
                return
            if not may_start_process:
                raise OSError("cannot create a thread")
            command = ["/bin/sh", "-c", _DELETE_SCRIPT, "nodelease-delete", *paths]
            process = subprocess.Popen(command, stdin=subprocess.DEVNULL, cwd="/")
        except OSError as error:
            _logger.warning("cannot delete paths=%s until the agent's next start: %s", paths, error)
            return
        finally:
            self._pending.remove(key)
        if process.wait() not in (0, -signal.SIGKILL):
            _logger.warning("cannot delete paths=%s: exit code %d", paths, process.returncode)


def _delete_small_tree(path: str) -> bool:
    """Return whether `path` is gone. No process of the owner may be alive."""
    with contextlib.suppress(OSError):
        for name in os.listdir(path):  # The private directories, which only the supervisor has created.
            try:
                os.rmdir(directory := f"{path}/{name}")
            except OSError:
                with os.scandir(directory) as entries:
                    for entry in itertools.islice(entries, _MAX_ENTRY_COUNT):
                        (os.rmdir if entry.is_dir(follow_symlinks=False) else os.unlink)(entry)
                os.rmdir(directory)
        os.rmdir(path)
        return True
    return not os.path.lexists(path)
