"""The files of a local cluster."""

import contextlib
import fcntl
import hashlib
import os
import shutil
from collections.abc import Iterable, Iterator
from pathlib import Path

import msgspec
from msgspec import Struct

from nodelease.directory_markers import SITE_ID_NAME, write_site_id
from nodelease.files import replace_synced_file
from nodelease.local.processes import ProcessId, find_status, read_variable
from nodelease.local.topology import Topology
from nodelease.protocol.errors import InvalidInputError, NotFoundError

FORMAT_VERSION = 1
MARKER_VARIABLE = "NODELEASE_LOCAL_CLUSTER"


class Manifest(Struct, frozen=True, kw_only=True):
    version: int = FORMAT_VERSION
    topology: Topology
    is_initialized: bool  # The cluster has been ready, so its store may hold users' data.
    # The last ready one, while a start with `topology` has not succeeded.
    ready_topology: Topology | msgspec.UnsetType = msgspec.UNSET


class _Version(Struct):
    version: int


class StateDirectory:
    def __init__(self, path: Path) -> None:
        self.path = path.expanduser().resolve()
        self.manifest_path = self.path / "cluster.json"
        self.site_config_path = self.path / "site.toml"
        self.client_config_path = self.path / "client.toml"
        self.pending_client_config_path = self.path / "client.toml.new"  # Until the cluster is first ready.
        self.hosts_path = self.path / "hosts"
        self.tls_directory = self.path / "tls"
        self.output_directory = self.path / "output"
        self.archive_directory = self.path / "archive"
        self.data_directory = self.path / "data"
        self.log_directory = self.path / "logs"
        self.pid_directory = self.path / "pids"
        # It has the grants' TMPDIR, whose path must be short enough for a Unix socket.
        self._temporary_directory = Path(
            "/tmp", f"nodelease-{hashlib.sha256(bytes(self.path)).hexdigest()[:12]}"
        )
        self.subdirectories = [
            self.tls_directory,
            self.output_directory,
            self.archive_directory,
            self.data_directory,
            self.pid_directory,
            self.log_directory,
        ]
        self.entries = [
            self.client_config_path,
            self.pending_client_config_path,
            self.site_config_path,
            self.hosts_path,
            *self.subdirectories,
        ]

    @property
    def is_marked(self) -> bool:
        """False until the first start by a release after 0.5.0."""
        return (self.data_directory / SITE_ID_NAME).exists()

    def create_subdirectories(self) -> None:
        """Mark the shared directories once, and later only a new one: an existing one may lack its mount."""
        shared_directories = (self.output_directory, self.archive_directory)
        unmarked_directories = [path for path in shared_directories if not (self.is_marked and path.exists())]
        for directory in self.subdirectories:
            directory.mkdir(mode=0o700, exist_ok=True)
        write_site_id([*unmarked_directories, self.data_directory])

    def create_node_tmpdir(self, name: str) -> Path | None:
        """Return a directory for the temporary files of the node `name`, or None if it cannot be created."""
        path = self._temporary_directory / name
        with contextlib.suppress(OSError):
            for directory in (path.parent, path):
                directory.mkdir(mode=0o700, exist_ok=True)
                if not _is_own_path(directory):
                    return None
                directory.chmod(0o711)
            return path
        return None

    def delete_temporary_files(self) -> None:
        """No process of the cluster may be alive."""
        if _is_own_path(self._temporary_directory):
            delete_paths([self._temporary_directory])

    @contextlib.contextmanager
    def lock(self) -> Iterator[None]:
        """Exclude other commands that start or stop this cluster's processes."""
        descriptor = os.open(self.path, os.O_RDONLY | os.O_DIRECTORY)
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX)
            yield
        finally:
            os.close(descriptor)

    def read_manifest(self) -> Manifest:
        try:
            content = self.manifest_path.read_bytes()
            version = msgspec.json.decode(content, type=_Version).version
            if version != FORMAT_VERSION:
                raise InvalidInputError(f"{self.manifest_path} has {version=}; expected {FORMAT_VERSION}")
            return msgspec.json.decode(content, type=Manifest)
        except FileNotFoundError:
            raise NotFoundError(
                f"state directory {self.path} has no local cluster; create one with `nodelease local up`"
            ) from None
        except (OSError, msgspec.DecodeError) as error:
            raise InvalidInputError(f"cannot read {self.manifest_path}: {error}") from None

    def write_manifest(self, manifest: Manifest) -> None:
        replace_synced_file(self.manifest_path, msgspec.json.encode(manifest))

    def get_log_path(self, name: str) -> Path:
        return self.log_directory / f"{name}.log"

    def read_process_id(self, name: str) -> ProcessId | None:
        """Return the latest process of the daemon `name`, which may have exited."""
        return None if self.find_original_path(name) else self._read_record(name)

    def find_original_path(self, name: str) -> Path | None:
        """If the record of a live daemon `name` is a copy, return the state directory of that daemon."""
        if (process_id := self._read_record(name)) is None or not find_status(process_id):
            return None
        if (path := read_variable(process_id.pid, MARKER_VARIABLE)) is None or path == str(self.path):
            return None
        original = StateDirectory(Path(path))  # After a move, it has no record.
        is_copy = original._read_record(name) == process_id and not original.path.samefile(self.path)
        return original.path if is_copy else None

    def _read_record(self, name: str) -> ProcessId | None:
        try:
            return msgspec.json.decode((self.pid_directory / f"{name}.json").read_bytes(), type=ProcessId)
        except (FileNotFoundError, msgspec.DecodeError):
            return None

    def write_process_id(self, name: str, process_id: ProcessId) -> None:
        (self.pid_directory / f"{name}.json").write_bytes(msgspec.json.encode(process_id))

    def list_recorded_names(self) -> list[str]:
        return [path.stem for path in self.pid_directory.glob("*.json")]

    def list_process_ids(self) -> list[ProcessId]:
        return [record for name in self.list_recorded_names() if (record := self.read_process_id(name))]


def _is_own_path(path: Path) -> bool:
    """Any user can create a path with a predictable name in /tmp."""
    return os.path.lexists(path) and path.lstat().st_uid == os.geteuid()


def delete_paths(paths: Iterable[Path]) -> None:
    for path in paths:
        if path.is_dir() and not path.is_symlink():
            # A killed command may have left a read-only directory in its private /tmp.
            for parent, names, _ in os.walk(path):
                for directory in (Path(parent, name) for name in names):
                    if not directory.is_symlink() and not os.access(directory, os.R_OK | os.W_OK | os.X_OK):
                        directory.chmod(0o700)
            shutil.rmtree(path)
        else:
            path.unlink(missing_ok=True)
