"""A containment's own /tmp, /var/tmp and /dev/shm. See journal/private-directories.md.

Each starts empty, except for the shared entries of the machine's directory, which are bind-mounted into it.
"""

import contextlib
import fcntl
import glob
import logging
import os
import stat
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path

from nodelease import linux
from nodelease.agent.containment.deletion import Deletions
from nodelease.agent.containment.private_paths import Entry, PrivatePaths
from nodelease.protocol.message import Command

_MEMORY_DIRECTORY = "/dev/shm"
_STORAGE_PREFIX = ".nodelease-private-"
_TMPDIR_ENTRY = ".nodelease-tmp"  # Not /tmp itself, whose clean-up would delete the mounted entries' files.
_DEFAULT_TMPDIR = "/tmp"
_PATH_FLAGS = os.O_PATH | os.O_NOFOLLOW

_logger = logging.getLogger(__name__)


@dataclass(slots=True)
class DirectoryStorage:
    """Where the files of an agent's private directories are stored, and their deletion."""

    # By private directory: a containment's id completes the path. None stands for a new tmpfs.
    path_prefixes: dict[str, str | None]
    # Of the files of TMPDIR if all private directories are in memory.
    run_directory_prefix: str | None = None
    # Of TMPDIR if no directory is private. The run directory's path may be too long for a Unix socket.
    unmounted_prefix: str = f"{_DEFAULT_TMPDIR}/{_STORAGE_PREFIX}"
    deletions: Deletions = field(default_factory=Deletions)

    @classmethod
    def create(
        cls,
        directories: Iterable[str],
        run_directory: Path,
        daemon_tag: int,
        *,
        uses_run_directory: bool,
        unmounted_prefix: str | None,
    ) -> "DirectoryStorage":
        """The files stay on the file system of each directory, unless `uses_run_directory` is set."""
        prefixes: dict[str, str | None] = {}
        name = f"{_STORAGE_PREFIX}{daemon_tag:x}-"
        for directory in filter(os.path.isdir, map(os.path.realpath, directories)):
            is_same_device = os.stat(directory).st_dev == run_directory.stat().st_dev
            parent = run_directory.resolve() if uses_run_directory or is_same_device else directory
            is_memory = directory == os.path.realpath(_MEMORY_DIRECTORY)
            prefixes[directory] = None if is_memory else f"{parent}/{name}"
        return cls(
            prefixes, f"{run_directory.resolve()}/{name}", unmounted_prefix or f"{_DEFAULT_TMPDIR}/{name}"
        )

    def create_unmounted_tmpdir(self, containment_id: str, resources: contextlib.ExitStack) -> str:
        """Return the TMPDIR of a containment that has no private directory."""
        parent = self.unmounted_prefix + containment_id
        try:
            os.mkdir(parent, 0o700)
            _lock_directory(parent, resources)
            os.chmod(parent, 0o711)
            return create_sticky_directory(f"{parent}/0")
        except OSError as error:
            _logger.warning("cannot create %s, so TMPDIR is %s: %s", parent, _DEFAULT_TMPDIR, error)
            return _DEFAULT_TMPDIR

    def delete_files(self, containment_id: str) -> None:
        """Start the deletion for a containment whose processes are dead."""
        paths = _select_own_paths(prefix + containment_id for prefix in self._list_prefixes())
        self.deletions.start_deletion(paths)

    def delete_predecessor_files(self) -> None:
        """Start the deletion of what an earlier agent left. Call it before the first containment."""
        patterns = [glob.escape(prefix) + "*" for prefix in self._list_prefixes()]
        if paths := _select_own_paths(path for pattern in patterns for path in glob.glob(pattern)):
            self.deletions.start_deletion(paths)

    def _list_prefixes(self) -> set[str]:
        prefixes = (*self.path_prefixes.values(), self.run_directory_prefix, self.unmounted_prefix)
        return set(filter(None, prefixes))


class PrivateDirectories:
    """Mounts them. It needs CAP_SYS_ADMIN permitted, and a mount namespace that propagates no mount."""

    def __init__(
        self,
        storage: DirectoryStorage,
        containment_id: str,
        paths: PrivatePaths,
        resources: contextlib.ExitStack,
    ) -> None:
        """`paths` has at least one directory."""
        directories = paths.directories
        self.tmpdir = f"{directories[0]}/{_TMPDIR_ENTRY}"
        self._paths = paths
        self._mounted_files: dict[Entry, linux.FileIdentity] = {}
        # Every source is opened before the first mount, which may cover it.
        self._machine_descriptors = {each: _open_path(each, _PATH_FLAGS, resources) for each in directories}
        prefixes = {directory: storage.path_prefixes[directory] for directory in directories}
        prefixes[self.tmpdir] = next(filter(None, prefixes.values()), storage.run_directory_prefix)
        sources = _create_sources(prefixes, containment_id, resources)
        for directory in prefixes:
            if directory == self.tmpdir:
                os.mkdir(directory)
            if (source := sources.get(directory)) is not None:
                linux.bind_descriptors(source, _open_path(directory, _PATH_FLAGS, resources))
            else:
                usage = os.statvfs(directory)
                linux.mount_file_system(
                    "tmpfs",
                    directory,
                    f"mode=1777,size={usage.f_blocks * usage.f_frsize}",
                    is_executable=True,
                )
        self.mount_shared_entries()

    def mount_shared_entries(self) -> None:
        """Follow the machine, on which a shared entry may have been created, replaced or deleted since."""
        for entry in self._paths.shared_entries:
            self._mount_entry(*entry)

    def validate_arguments(self, command: Command) -> None:
        """Raise ValueError if one names a file of the machine that these directories hide."""
        arguments, directory = command.argv[1:], command.working_directory
        if error := self._paths.explain_private_argument(arguments, directory, self._is_on_machine):
            raise ValueError(error)

    def _is_on_machine(self, entry: Entry) -> bool:
        return (
            linux.read_file_identity(self._machine_descriptors[entry[0]], os.fsencode(entry[1])) is not None
        )

    def _mount_entry(self, directory: str, name: str) -> None:
        entry, target = (directory, name), f"{directory}/{name}"
        previous, directory_descriptor = self._mounted_files.get(entry), self._machine_descriptors[directory]
        if linux.read_file_identity(directory_descriptor, os.fsencode(name)) == previous:
            return
        with contextlib.ExitStack() as stack:
            stack.enter_context(linux.raise_capability(linux.CAP_SYS_ADMIN))
            if previous is not None:
                del self._mounted_files[entry]
                linux.unmount(target)
                with contextlib.suppress(OSError):  # The owner's account cannot delete the agent's file.
                    (os.rmdir if stat.S_ISDIR(previous.file_type) else os.unlink)(target)
            try:
                stack.callback(os.close, source := os.open(name, _PATH_FLAGS, dir_fd=directory_descriptor))
            except OSError:
                return
            if (identity := linux.read_file_identity(source)) is None:
                return
            with contextlib.suppress(FileExistsError):
                (os.mkdir if stat.S_ISDIR(identity.file_type) else os.mknod)(target)
            # By descriptor, so that a task cannot redirect the mount with a symbolic link. A link is mounted
            # too: a copy would have another owner, and `fs.protected_symlinks` would not apply to it.
            stack.callback(os.close, mount_point := os.open(target, _PATH_FLAGS))
            linux.bind_descriptors(source, mount_point)
            self._mounted_files[entry] = identity


def _select_own_paths(paths: Iterable[str]) -> list[str]:
    """Any user can create a path with the storage's name in /tmp."""
    own_paths = []
    for path in paths:
        with contextlib.suppress(OSError):
            if os.lstat(path).st_uid == os.geteuid():
                own_paths.append(path)
    return own_paths


def _open_path(path: str, flags: int, resources: contextlib.ExitStack) -> int:
    resources.callback(os.close, descriptor := os.open(path, flags))
    return descriptor


def _lock_directory(path: str, resources: contextlib.ExitStack) -> None:
    """The descriptor stays open: systemd-tmpfiles deletes no old files in a locked directory."""
    fcntl.flock(_open_path(path, os.O_RDONLY | os.O_DIRECTORY, resources), fcntl.LOCK_SH)


def create_sticky_directory(path: str) -> str:
    os.mkdir(path)
    os.chmod(path, 0o1777)
    return path


def _create_sources(
    prefixes: dict[str, str | None], containment_id: str, resources: contextlib.ExitStack
) -> dict[str, int]:
    """Create an empty directory on disk for each mount point with a prefix, and return their descriptors."""
    sources = {}
    for prefix in filter(None, set(prefixes.values())):
        try:
            os.makedirs(parent := prefix + containment_id, mode=0o700)
            if os.path.dirname(parent) in prefixes:
                _lock_directory(parent, resources)
            for index, directory in enumerate(prefixes):
                if prefixes[directory] == prefix:
                    path = create_sticky_directory(f"{parent}/{index}")
                    sources[directory] = _open_path(path, _PATH_FLAGS, resources)
        except OSError as error:  # A disk that the former owner has filled must not fail the next grant.
            _logger.warning("cannot create %s, so this grant's temporary files use memory: %s", parent, error)
    return sources
