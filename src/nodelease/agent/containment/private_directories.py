"""A containment's own /tmp, /var/tmp and /dev/shm. See journal/private-directories.md.

Each starts empty. An entry of the machine's directory is bind-mounted into it when a command names that
entry, so a working directory or an input file under /tmp stays reachable. No search of a command is complete,
so a command fails if a private entry has hidden the machine's entry of that name while it ran: a *conflict*.
"""

import contextlib
import fcntl
import functools
import glob
import logging
import os
import stat
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from pathlib import Path

from nodelease import linux
from nodelease.agent.containment.deletion import Deletions
from nodelease.agent.containment.hidden_entries import HiddenDirectory
from nodelease.agent.containment.named_entries import Entry, EntryFinder, list_command_texts, resolve_path
from nodelease.protocol.message import Command
from nodelease.result_directories import STAGING_VARIABLE

MEMORY_DIRECTORY = "/dev/shm"
_STORAGE_PREFIX = ".nodelease-private-"
_TMPDIR_ENTRY = ".nodelease-tmp"  # Not /tmp itself, whose clean-up would delete the mounted entries' files.
_DEFAULT_TMPDIR = "/tmp"
_PATH_FLAGS = os.O_PATH | os.O_NOFOLLOW
_MAX_LINK_COUNT = 40  # The kernel's MAXSYMLINKS.
# Runtimes keep temporary files under these fixed names, and leave the directories on a machine.
_RUNTIME_PREFIXES: tuple[str, ...] = (
    "hsperfdata_",
    "torchinductor_",
    "pytest-of-",
    "ompi.",
    "prte.",
    "dask-scratch-space",
)
_RUNTIME_PREFIXES += (".X11-unix", ".ICE-unix", ".XIM-unix", ".font-unix")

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
    entry_finder: EntryFinder = field(init=False)
    deletions: Deletions = field(default_factory=Deletions)

    def __post_init__(self) -> None:
        self.entry_finder = EntryFinder(self.path_prefixes)

    @classmethod
    def create(
        cls, directories: Iterable[str], run_directory: Path, daemon_tag: int, *, uses_run_directory: bool
    ) -> "DirectoryStorage":
        """The files stay on the file system of each directory, unless `uses_run_directory` is set."""
        prefixes: dict[str, str | None] = {}
        name = f"{_STORAGE_PREFIX}{daemon_tag:x}-"
        for directory in filter(os.path.isdir, map(os.path.realpath, directories)):
            is_same_device = os.stat(directory).st_dev == run_directory.stat().st_dev
            parent = run_directory.resolve() if uses_run_directory or is_same_device else directory
            is_memory = directory == os.path.realpath(MEMORY_DIRECTORY)
            prefixes[directory] = None if is_memory else f"{parent}/{name}"
        return cls(prefixes, f"{run_directory.resolve()}/{name}", f"{_DEFAULT_TMPDIR}/{name}")

    def create_unmounted_tmpdir(self, containment_id: str) -> str:
        """Return the TMPDIR of a containment that has no private directory."""
        parent = self.unmounted_prefix + containment_id
        try:
            os.mkdir(parent, 0o700)
            _lock_directory(parent)
            os.chmod(parent, 0o711)
            return _create_sticky_directory(f"{parent}/0")
        except OSError as error:
            _logger.warning("cannot create %s, so TMPDIR is %s: %s", parent, _DEFAULT_TMPDIR, error)
            return _DEFAULT_TMPDIR

    def delete_files(self, containment_id: str, mount_namespace: int | None) -> None:
        """Start the deletion for a containment whose processes are dead, and close `mount_namespace`."""
        paths = _select_own_paths(prefix + containment_id for prefix in self._list_prefixes())
        self.deletions.start_deletion(paths, mount_namespace)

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
        directories: list[str],
        shared_paths: Sequence[str],
    ) -> None:
        """`directories` is not empty."""
        self.tmpdir = f"{directories[0]}/{_TMPDIR_ENTRY}"
        self.conflict_count = 0
        self._conflict_path = ""  # Of the latest conflict.
        self._mounted_files: dict[Entry, linux.FileIdentity] = {}
        self._agent_entries: set[Entry] = set()  # The owner's account cannot delete their mount points.
        self._finder = storage.entry_finder
        # Every source is opened before the first mount, which may cover it.
        self._machine_descriptors = {directory: os.open(directory, _PATH_FLAGS) for directory in directories}
        self._hidden_directories = {
            directory: HiddenDirectory(directory, descriptor)
            for directory, descriptor in self._machine_descriptors.items()
        }
        self._shared_entries = self.find_entries(shared_paths)
        prefixes = {directory: storage.path_prefixes[directory] for directory in directories}
        prefixes[self.tmpdir] = next(filter(None, prefixes.values()), storage.run_directory_prefix)
        sources = _create_sources(prefixes, containment_id)
        for directory in prefixes:
            if directory == self.tmpdir:
                os.mkdir(directory)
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
        self._share_entries(self._shared_entries)
        self._agent_entries.update(self._mounted_files)

    def prepare_command(self, command: Command, inherited_entries: set[Entry]) -> None:
        """Make the entries that `command` names reachable, or raise OSError or ValueError."""
        self._resolve_conflicts()
        entries = self.find_entries(list_command_texts(command))
        self._share_entries(entries | inherited_entries | self._shared_entries | set(self._mounted_files))
        if staging_directory := command.environment.get(STAGING_VARIABLE):
            entry = self._get_entry(path := resolve_path(staging_directory, ".."))
            if entry is not None and entry not in self._mounted_files:
                raise ValueError(
                    f"result_directory={path!r} is in this node's private {entry[0]}, which is deleted after "
                    "the grant; use a shared file system"
                )

    def check_command_end(self, command: Command, exit_code: int, conflict_count: int) -> str:
        """Return why `command` has failed, or an empty string. `conflict_count` is that at its start."""
        if exit_code != 0:
            return self._describe_mounted_file(command)
        try:
            self._resolve_conflicts()
        except (OSError, ValueError) as error:
            return f"cannot compare the private directories with the machine's: {error}"
        if conflict_count != self.conflict_count:
            return (
                f"a private {self._conflict_path!r} hid the machine's while the command ran, so writes to it "
                "are discarded; pass its absolute path in an argument or variable, or add it to shared_paths"
            )
        if (directory := resolve_path(command.working_directory)) in self._machine_descriptors:
            for entry in self._list_argument_entries(command) - self._mounted_files.keys():
                if entry[0] == directory and _is_shareable(entry[1]) and os.path.lexists("/".join(entry)):
                    return (
                        f"working_directory={directory!r} is private, so {'/'.join(entry)!r} is deleted "
                        "after the grant; submit the command from another directory"
                    )
        return ""

    def find_entries(self, texts: Iterable[str]) -> set[Entry]:
        return {entry for entry in self._finder.find_entries(texts) if entry[0] in self._machine_descriptors}

    def _get_entry(self, path: str) -> Entry | None:
        """Return the entry that contains the normalized `path`. A private directory has an empty name."""
        for directory in self._machine_descriptors:
            if f"{path}/".startswith(f"{directory}/"):
                return directory, path[len(directory) + 1 :].partition("/")[0]
        return None

    def _list_argument_entries(self, command: Command) -> set[Entry]:
        paths = (
            resolve_path(command.working_directory, each.rpartition("=")[2]) for each in command.argv[1:]
        )
        return set(filter(None, map(self._get_entry, paths)))

    def _describe_mounted_file(self, command: Command) -> str:
        for entry in self._list_argument_entries(command) & self._mounted_files.keys():
            if stat.S_ISREG(self._mounted_files[entry].file_type):
                return (
                    f"{'/'.join(entry)!r} is a mount point in the private {entry[0]}, so a command can "
                    "replace or delete it only if you move it into a subdirectory"
                )
        return ""

    def _resolve_conflicts(self) -> None:
        """Remove each private entry that hides one which the owner could have written on the machine."""
        for directory, hidden in self._hidden_directories.items():
            for name in hidden.list_candidate_names(".", functools.partial(self._can_conflict, directory)):
                if hidden.is_write_hidden(name):
                    if hidden.is_own_or_mounted(name):
                        self._share_entries({(directory, name)})
                    else:
                        self._remove_private_entry(f"{directory}/{name}")  # Another user's must be named.

    def _can_conflict(self, directory: str, name: str) -> bool:
        is_mounted = (directory, name) in self._mounted_files
        return _is_shareable(name) and not is_mounted and not name.startswith(_RUNTIME_PREFIXES)

    def _keeps_private_entry(self, directory: str, name: str) -> bool:
        """Return whether a command that names the entry means the private one, or raise ValueError."""
        path, hidden = f"{directory}/{name}", self._hidden_directories[directory]
        if not os.path.lexists(path) or (directory, name) in self._shared_entries:
            return False
        if hidden.is_own_or_mounted(name) or hidden.is_write_hidden(name):
            return False
        if not hidden.is_searchable_directory(name):
            return True
        try:
            os.rmdir(path)
        except OSError:
            raise ValueError(
                f"{path!r} is both an entry of this grant's private {directory} and another user's directory "
                "on the machine; give yours another name, or create it in $TMPDIR"
            ) from None
        return False

    def _remove_private_entry(self, path: str) -> None:
        """Its files remain under another name, because a deletion would block the init."""
        with contextlib.suppress(FileNotFoundError):
            try:
                os.rmdir(path)
            except OSError:
                os.rename(path, f"{os.path.dirname(path)}/{_STORAGE_PREFIX}{os.urandom(8).hex()}")
                self.conflict_count, self._conflict_path = self.conflict_count + 1, path

    def _share_entries(self, entries: set[Entry]) -> None:
        """Mount `entries`, and the entries that symbolic links among them name."""
        visited_entries: set[Entry] = set()
        for _ in range(_MAX_LINK_COUNT + 1):
            visited_entries |= entries
            link_paths = [self._share_entry(*entry) for entry in entries if _is_shareable(entry[1])]
            if not (entries := self.find_entries(filter(None, link_paths)) - visited_entries):
                return

    def _share_entry(self, directory: str, name: str) -> str | None:
        """Mount the machine's current entry. Return its target if it is a newly mounted symbolic link."""
        entry, target = (directory, name), f"{directory}/{name}"
        previous, directory_descriptor = self._mounted_files.get(entry), self._machine_descriptors[directory]
        try:
            if linux.read_file_identity(directory_descriptor, os.fsencode(name)) == previous:
                return None
        except UnicodeEncodeError:
            return None
        with contextlib.ExitStack() as stack:
            identity = None
            with contextlib.suppress(OSError):
                source = os.open(name, _PATH_FLAGS, dir_fd=directory_descriptor)
                stack.callback(os.close, source)
                identity = linux.read_file_identity(source)
            is_mount_point_fixed = entry in self._agent_entries
            if identity is None and is_mount_point_fixed:
                return None
            if previous is None and identity is not None and self._keeps_private_entry(directory, name):
                return None
            stack.enter_context(linux.raise_capability(linux.CAP_SYS_ADMIN))
            if previous is not None:  # The machine's entry was deleted or replaced.
                del self._mounted_files[entry]
                linux.unmount(target)
                if not is_mount_point_fixed:
                    (os.rmdir if stat.S_ISDIR(previous.file_type) else os.unlink)(target)
            if identity is None:
                return None
            if not is_mount_point_fixed:
                self._remove_private_entry(target)
                (os.mkdir if stat.S_ISDIR(identity.file_type) else os.mknod)(target)
            # By descriptor, so that a task cannot redirect the mount with a symbolic link. A link is mounted
            # too: a copy would have another owner, and `fs.protected_symlinks` would not apply to it.
            stack.callback(os.close, mount_point := os.open(target, _PATH_FLAGS))
            linux.bind_mount(f"/proc/self/fd/{source}", f"/proc/self/fd/{mount_point}")
            self._mounted_files[entry] = identity
            is_link = stat.S_ISLNK(identity.file_type)
            return resolve_path(directory, os.readlink("", dir_fd=source)) if is_link else None


def _is_shareable(name: str) -> bool:
    return name not in ("", ".", "..", _TMPDIR_ENTRY) and not name.startswith(_STORAGE_PREFIX)


def _select_own_paths(paths: Iterable[str]) -> list[str]:
    """Any user can create a path with the storage's name in /tmp."""
    own_paths = []
    for path in paths:
        with contextlib.suppress(OSError):
            if os.lstat(path).st_uid == os.geteuid():
                own_paths.append(path)
    return own_paths


def _lock_directory(path: str) -> None:
    """The descriptor stays open: systemd-tmpfiles deletes no old files in a locked directory."""
    fcntl.flock(os.open(path, os.O_RDONLY | os.O_DIRECTORY), fcntl.LOCK_SH)


def _create_sticky_directory(path: str) -> str:
    os.mkdir(path)
    os.chmod(path, 0o1777)
    return path


def _create_sources(prefixes: dict[str, str | None], containment_id: str) -> dict[str, int]:
    """Create an empty directory on disk for each mount point with a prefix, and return their descriptors."""
    sources = {}
    for prefix in filter(None, set(prefixes.values())):
        try:
            os.makedirs(parent := prefix + containment_id, mode=0o700)
            if os.path.dirname(parent) in prefixes:
                _lock_directory(parent)
            for index, directory in enumerate(prefixes):
                if prefixes[directory] == prefix:
                    sources[directory] = os.open(_create_sticky_directory(f"{parent}/{index}"), _PATH_FLAGS)
        except OSError as error:  # A disk that the former owner has filled must not fail the next grant.
            _logger.warning("cannot create %s, so this grant's temporary files use memory: %s", parent, error)
    return sources
