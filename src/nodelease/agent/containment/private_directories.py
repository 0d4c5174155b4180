"""A containment's own /tmp, /var/tmp and /dev/shm. See journal/private-directories.md.

Each starts empty. An entry of the machine's directory is bind-mounted into it when a command names that
entry, so a working directory or an input file under /tmp stays reachable.
"""

import contextlib
import fcntl
import glob
import logging
import os
import re
import stat
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from pathlib import Path

from msgspec.structs import replace

from nodelease import linux
from nodelease.agent.containment.deletion import Deletions
from nodelease.protocol.message import Command

MEMORY_DIRECTORY = "/dev/shm"
# A working directory of /tmp itself becomes this entry, which is the machine's whole /tmp.
MACHINE_ENTRY = ".machine"
_STORAGE_PREFIX = ".nodelease-private-"
_PATH_FLAGS = os.O_PATH | os.O_NOFOLLOW
_WORD_END_PATTERN = re.compile(r"""[\s:;,=&|<>()'"`\udc80-\udcff]""")

Entry = tuple[str, str]  # (private directory, name)

_logger = logging.getLogger(__name__)


@dataclass(slots=True)
class DirectoryStorage:
    """Where the files of an agent's private directories are stored, and their deletion."""

    # By private directory: a containment's id completes the path. None stands for a new tmpfs.
    path_prefixes: dict[str, str | None]
    # Matches (directory, name). The agent compiles it, because that takes an init longer than its mounts.
    entry_pattern: re.Pattern[str] = field(init=False)
    deletions: Deletions = field(default_factory=Deletions)

    def __post_init__(self) -> None:
        self.entry_pattern = re.compile(
            f"({'|'.join(map(re.escape, self.path_prefixes))})/+([^/\0]{{1,255}})"
        )

    @classmethod
    def create(
        cls, directories: Iterable[str], run_directory: Path, daemon_tag: int, *, uses_run_directory: bool
    ) -> "DirectoryStorage":
        """The files stay on the file system of each directory, unless `uses_run_directory` is set."""
        prefixes: dict[str, str | None] = {}
        for directory in filter(os.path.isdir, map(os.path.realpath, directories)):
            is_same_device = os.stat(directory).st_dev == run_directory.stat().st_dev
            parent = run_directory.resolve() if uses_run_directory or is_same_device else directory
            is_memory = directory == os.path.realpath(MEMORY_DIRECTORY)
            prefixes[directory] = None if is_memory else f"{parent}/{_STORAGE_PREFIX}{daemon_tag:x}-"
        return cls(prefixes)

    def list_paths(self, containment_id: str) -> list[str]:
        return [prefix + containment_id for prefix in set(self.path_prefixes.values()) if prefix]

    def delete_files(self, containment_id: str, mount_namespace: int | None) -> None:
        """Start the deletion for a containment whose processes are dead, and close `mount_namespace`."""
        self.deletions.start_deletion(self.list_paths(containment_id), mount_namespace)

    def delete_predecessor_files(self) -> None:
        """Start the deletion of what an earlier agent left. Call it before the first containment."""
        paths = []
        for prefix in filter(None, set(self.path_prefixes.values())):
            for path in glob.glob(glob.escape(prefix) + "*"):
                with contextlib.suppress(FileNotFoundError):
                    if os.lstat(path).st_uid == os.geteuid():
                        paths.append(path)
        if paths:
            self.deletions.start_deletion(paths)


class PrivateDirectories:
    """Mounts them. It needs CAP_SYS_ADMIN permitted, and a mount namespace that propagates no mount."""

    def __init__(self, storage: DirectoryStorage, containment_id: str, shared_paths: Sequence[str]) -> None:
        directories = [directory for directory in storage.path_prefixes if directory not in shared_paths]
        # Every source is opened before the first mount, which may cover it.
        self._machine_descriptors = {directory: os.open(directory, _PATH_FLAGS) for directory in directories}
        sources = _create_sources(storage, containment_id, directories)
        for directory in directories:
            if (source := sources.get(directory)) is not None:
                linux.bind_mount(f"/proc/self/fd/{source}", directory)
                os.close(source)
            else:
                usage = os.statvfs(directory)
                linux.mount_file_system(
                    "tmpfs",
                    directory,
                    f"mode=1777,size={usage.f_blocks * usage.f_frsize}",
                    is_executable=True,
                )
        self._mounted_files: dict[str, linux.FileIdentity] = {}  # By mount point.
        self._pattern = storage.entry_pattern
        self._share_entries(self.find_entries(shared_paths))

    def prepare_command(self, command: Command, inherited_entries: set[Entry]) -> Command:
        """Make the entries that `command` names reachable, and return the command to start."""
        directory = command.working_directory.rstrip("/")
        if directory in self._machine_descriptors:
            self._share_entry(directory, ".", MACHINE_ENTRY)
            command = replace(command, working_directory=f"{directory}/{MACHINE_ENTRY}")
        texts = [directory, *command.argv, *command.environment.values()]
        if command.worker_request:
            texts.append(os.fsdecode(command.worker_request))
        self._share_entries(self.find_entries(texts) | inherited_entries)
        return command

    def find_entries(self, texts: Iterable[str]) -> set[Entry]:
        text, offset, entries = "\0".join(texts), 0, set()
        while self._machine_descriptors and (match := self._pattern.search(text, offset)):
            # The name ends at the next slash in a path, and may end earlier in a script or a list of paths.
            directory, name = match.groups()
            if directory in self._machine_descriptors:
                entries |= {(directory, name), (directory, _WORD_END_PATTERN.split(name, 1)[0])}
            offset = match.start(2)
        return entries

    def _share_entries(self, entries: set[Entry]) -> None:
        for directory, name in entries:
            if name not in ("", ".", "..", MACHINE_ENTRY) and not name.startswith(_STORAGE_PREFIX):
                self._share_entry(directory, name, name)

    def _share_entry(self, directory: str, source_name: str, target_name: str) -> None:
        """Mount the machine's current entry, unless the owner has created a private one of that name."""
        target = f"{directory}/{target_name}"
        previous, directory_descriptor = self._mounted_files.get(target), self._machine_descriptors[directory]
        try:
            if linux.read_file_identity(directory_descriptor, os.fsencode(source_name)) == previous:
                return
        except UnicodeEncodeError:
            return
        with contextlib.ExitStack() as stack:
            identity = None
            with contextlib.suppress(OSError):
                source = os.open(source_name, _PATH_FLAGS, dir_fd=directory_descriptor)
                stack.callback(os.close, source)
                identity = linux.read_file_identity(source)
            stack.enter_context(linux.raise_capability(linux.CAP_SYS_ADMIN))
            if previous is not None:  # The machine's entry was deleted or replaced.
                del self._mounted_files[target]
                linux.unmount(target)
                (os.rmdir if stat.S_ISDIR(previous.file_type) else os.unlink)(target)
            if identity is None:
                return
            with contextlib.suppress(FileExistsError):
                if stat.S_ISLNK(identity.file_type):
                    os.symlink(link_text := os.readlink("", dir_fd=source), target)
                    link_path = os.path.normpath(os.path.join(directory, link_text))
                    self._share_entries(self.find_entries([link_path]))
                    return
                (os.mkdir if stat.S_ISDIR(identity.file_type) else os.mknod)(target)
                # By descriptor, so that a task cannot redirect the mount with a symbolic link.
                stack.callback(os.close, mount_point := os.open(target, _PATH_FLAGS))
                linux.bind_mount(f"/proc/self/fd/{source}", f"/proc/self/fd/{mount_point}")
                self._mounted_files[target] = identity
                if source_name == ".":  # The recursive mount has copied the private one that covers `source`.
                    linux.unmount(target)


def _create_sources(storage: DirectoryStorage, containment_id: str, directories: list[str]) -> dict[str, int]:
    """Create an empty directory on disk for each of `directories`, and return their descriptors."""
    sources = {}
    for parent in storage.list_paths(containment_id):
        try:
            os.makedirs(parent, mode=0o700)
            if os.path.dirname(parent) in directories:
                # The descriptor stays open: systemd-tmpfiles deletes no old files in a locked directory.
                fcntl.flock(os.open(parent, os.O_RDONLY | os.O_DIRECTORY), fcntl.LOCK_SH)
            for index, directory in enumerate(directories):
                if f"{storage.path_prefixes[directory]}{containment_id}" == parent:
                    os.mkdir(path := f"{parent}/{index}")
                    os.chmod(path, 0o1777)
                    sources[directory] = os.open(path, _PATH_FLAGS)
        except OSError as error:  # A disk that the former owner has filled must not fail the next grant.
            _logger.warning("cannot create %s, so this grant's temporary files use memory: %s", parent, error)
    return sources
