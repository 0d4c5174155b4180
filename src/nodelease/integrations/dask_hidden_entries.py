"""Fails a task of `NodeleaseCluster` whose private /dev/shm hides an entry of the client's.

The init compares the two directories only at the worker's exit, after Dask has reported the results. The
worker cannot see the machine's directory, so it asks the scheduler, which can if it runs on that machine.
"""

import contextlib
import os
from pathlib import Path
from typing import Any

from nodelease.agent.containment.hidden_entries import is_empty_directory
from nodelease.agent.containment.private_directories import MEMORY_DIRECTORY
from nodelease.protocol.errors import NodeleaseError

_BOOT_ID_PATH = Path("/proc/sys/kernel/random/boot_id")


class HiddenEntryCheck:
    def __init__(self) -> None:
        self._is_enabled = True

    async def find_error(self, scheduler: Any) -> NodeleaseError | None:
        with contextlib.suppress(OSError):  # The scheduler has closed, or the directory does not exist.
            device = os.stat(MEMORY_DIRECTORY).st_dev
            if self._is_enabled and (paths := _list_private_paths(device)):
                hidden_paths = await scheduler.nodelease_select_hidden_paths(
                    boot_id=_BOOT_ID_PATH.read_text(), device=device, paths=paths
                )
                self._is_enabled = hidden_paths is not None
                if hidden_paths:
                    return NodeleaseError(
                        f"the worker's private {os.fsdecode(hidden_paths[0])!r} hides the machine's, so "
                        "writes to it are discarded; create the NodeleaseCluster again with that path in a "
                        "variable of `environment`, or use a shared file system"
                    )
        return None


def select_hidden_paths(boot_id: str, device: int, paths: list[bytes]) -> list[bytes] | None:
    """Return this user's entries among `paths`, or None if `device` does not hide this machine's."""
    if boot_id != _BOOT_ID_PATH.read_text() or device == os.stat(MEMORY_DIRECTORY).st_dev:
        return None
    hidden_paths = []
    for path in paths:
        with contextlib.suppress(FileNotFoundError):
            if os.lstat(path).st_uid == os.geteuid():
                hidden_paths.append(path)
    return hidden_paths


def _list_private_paths(device: int) -> list[bytes]:
    """Omit empty directories, and the machine's mounted entries, which have another device."""
    paths = []
    for path in Path(MEMORY_DIRECTORY).iterdir():
        with contextlib.suppress(OSError):  # Another task has deleted it.
            if path.lstat().st_dev == device and not is_empty_directory(str(path)):
                paths.append(bytes(path))
    return paths
