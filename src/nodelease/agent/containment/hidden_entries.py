"""Compares a private directory with the machine's directory that it hides. It accesses no mount point."""

import contextlib
import itertools
import os
import stat
from collections.abc import Callable, Iterator

from nodelease import linux

_LIST_FLAGS = os.O_RDONLY | os.O_DIRECTORY | os.O_NOFOLLOW


class HiddenDirectory:
    """Each `path` is relative to both directories. Permissions are those of the calling account."""

    def __init__(self, directory: str, machine_descriptor: int) -> None:
        self._directory = directory
        self._descriptor = machine_descriptor

    def list_candidate_names(self, path: str, is_relevant: Callable[[str], bool] = bool) -> set[str]:
        """Return at least the relevant names that both have, in time proportional to the smaller directory.

        Without a relevant private name, the machine's directory is not read. A read waits for mounts on it.
        """
        with contextlib.ExitStack() as stack:
            listings: list[Iterator[str]] = []
            for full_path in (f"{self._directory}/{path}", f"/proc/self/fd/{self._descriptor}/{path}"):
                try:
                    stack.callback(os.close, descriptor := os.open(full_path, _LIST_FLAGS))
                except PermissionError:
                    continue
                except (FileNotFoundError, NotADirectoryError):
                    return set()
                entries = stack.enter_context(os.scandir(descriptor))
                listings.append(entry.name for entry in entries if is_relevant(entry.name))
            names: list[set[str]] = [set() for _ in listings]
            for index in itertools.cycle(range(len(listings))):
                if (name := next(listings[index], None)) is None:
                    return names[index]
                names[index].add(name)
        return set()

    def is_write_hidden(self, name: str) -> bool:
        """Return whether the private entry `name` has a file that could have been written on the machine."""
        paths = [name]
        while paths:
            identity = linux.read_file_identity(self._descriptor, os.fsencode(path := paths.pop()))
            private_path = f"{self._directory}/{path}"
            if identity is None or not os.path.lexists(private_path) or is_empty_directory(private_path):
                continue
            if self.is_own_or_mounted(path):
                return True
            if os.access(path, os.W_OK, dir_fd=self._descriptor, follow_symlinks=False):
                return True
            if self.is_searchable_directory(path):
                paths += (f"{path}/{child}" for child in self.list_candidate_names(path))
        return False

    def is_own_or_mounted(self, path: str) -> bool:
        """Return whether the machine's entry is the caller's, or a mount point, whose `lstat` can block."""
        identity = linux.read_file_identity(self._descriptor, os.fsencode(path))
        root = linux.read_file_identity(self._descriptor)
        if identity and root and identity.device != root.device and stat.S_ISDIR(identity.file_type):
            return True
        try:
            return os.lstat(path, dir_fd=self._descriptor).st_uid == os.geteuid()
        except FileNotFoundError:
            return False

    def is_searchable_directory(self, path: str) -> bool:
        """The machine's entry must be no mount point."""
        return os.access(f"{path}/.", os.X_OK, dir_fd=self._descriptor)


def is_empty_directory(path: str) -> bool:
    if not os.path.islink(path):
        with contextlib.suppress(OSError), os.scandir(path) as entries:
            return next(entries, None) is None
    return False
