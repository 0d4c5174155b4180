"""The local files in `RUN_DIRECTORY/staging/files` through which output passes from a supervisor to a copier.

A stream has the manifest `NAME`, which holds its `CopyJob`, and the segments `NAME.0`, `NAME.1` and so on.
The supervisor appends to the last segment. The copier deletes each earlier one once its copy is synced.
A segment that the disk does not take is in the machine's /dev/shm instead.
"""

import contextlib
import errno
import os
import secrets
import stat
from pathlib import Path

import msgspec

from nodelease.agent.account import FileOwner
from nodelease.protocol.message import Part

SEGMENT_BYTES = 4 * 2**20
MAX_SEGMENT_COUNT = 4  # Above it, the supervisor stops reading the stream's pipe, and so the command blocks.

_MEMORY_DIRECTORY = "/dev/shm"
_DIRECTORY_FLAGS = os.O_RDONLY | os.O_DIRECTORY
_CREATION_FLAGS = os.O_RDWR | os.O_CREAT | os.O_EXCL


class CopyJob(Part, frozen=True):
    name: str
    epoch: int
    path: str  # Under `output_directory`.
    is_rank_log: bool
    owner: FileOwner | None  # None: the agent's own account.


class UnsavedFiles(Part, frozen=True):
    """What an ended attempt has written that is not yet durable on the shared file system."""

    copies: list[tuple[CopyJob, int]]  # With the size of each stream.
    result_directory: str
    owner: FileOwner | None


def create_job_name() -> str:
    return f"nodelease-{secrets.token_hex(16)}"


class StagingDirectory:
    """Create it where the machine's /dev/shm is visible, and call `open_disk` with the agent's privileges.

    The directory on disk admits every account, and its parent only the agent.
    """

    def __init__(self, run_directory: Path) -> None:
        self._path = f"{run_directory}/staging/files"
        self._disk_descriptor: int | None = None
        self._memory_descriptor: int | None = None
        with contextlib.suppress(OSError):
            self._memory_descriptor = os.open(_MEMORY_DIRECTORY, _DIRECTORY_FLAGS)

    def open_disk(self) -> "StagingDirectory":
        with contextlib.suppress(OSError):
            if not os.path.exists(self._path):
                os.makedirs(os.path.dirname(self._path), mode=0o700, exist_ok=True)
                os.makedirs(self._path, exist_ok=True)
                os.chmod(self._path, 0o777)
            self._disk_descriptor = os.open(self._path, _DIRECTORY_FLAGS)
        return self

    def close_disk(self) -> None:
        if self._disk_descriptor is not None:
            os.close(self._disk_descriptor)
            self._disk_descriptor = None

    def close(self) -> None:
        for descriptor in self._list_descriptors():
            os.close(descriptor)

    def create_file(self, name: str, *, is_in_memory: bool) -> int:
        descriptor = self._memory_descriptor if is_in_memory else self._disk_descriptor
        if descriptor is None:
            raise OSError(errno.ENOENT, os.strerror(errno.ENOENT))
        return os.open(name, _CREATION_FLAGS, 0o600, dir_fd=descriptor)

    def open_segment(self, job: CopyJob, index: int) -> int | None:
        """Return None if it is missing. Any user can create a file in /dev/shm, so its owner is checked."""
        user_ids = (os.geteuid(), job.owner and job.owner.user_id)
        flags = os.O_RDONLY | os.O_NOFOLLOW | os.O_NONBLOCK
        for directory in self._list_descriptors():
            with contextlib.suppress(OSError):
                status = os.fstat(descriptor := os.open(f"{job.name}.{index}", flags, dir_fd=directory))
                if directory == self._disk_descriptor or (
                    stat.S_ISREG(status.st_mode) and status.st_uid in user_ids
                ):
                    return descriptor
                os.close(descriptor)
        return None

    def has_file(self, name: str) -> bool:
        return any(os.access(name, os.F_OK, dir_fd=descriptor) for descriptor in self._list_descriptors())

    def delete_file(self, name: str) -> None:
        """The file on disk goes first: it can be an incomplete one, which that in memory hides."""
        for descriptor in reversed(self._list_descriptors()):
            with contextlib.suppress(OSError):
                os.unlink(name, dir_fd=descriptor)

    def list_segment_indices(self, job: CopyJob) -> list[int]:
        names = (name for descriptor in self._list_descriptors() for name in os.listdir(descriptor))
        parts = (name.partition(".") for name in names)
        return sorted({int(index) for name, _, index in parts if name == job.name and index.isdecimal()})

    def list_jobs(self) -> list[CopyJob]:
        jobs = []
        names = [] if self._disk_descriptor is None else os.listdir(self._disk_descriptor)
        for name in (name for name in names if "." not in name):
            # A supervisor may be writing the manifest, and a copier deleting it.
            with contextlib.suppress(OSError, msgspec.DecodeError):
                jobs.append(msgspec.msgpack.decode(Path(self._path, name).read_bytes(), type=CopyJob))
        return jobs

    def _list_descriptors(self) -> list[int]:
        """A segment in memory replaces the one on disk."""
        return [each for each in (self._memory_descriptor, self._disk_descriptor) if each is not None]


class StagedFile:
    """A supervisor's end of one stream. Its methods raise OSError."""

    def __init__(self, directory: StagingDirectory, job: CopyJob) -> None:
        self.job = job
        self.size_bytes = 0
        self._directory = directory
        self._blocking_segment = ""
        # Without the manifest, the next agent finds the stream only through the outcome in the spool.
        with (
            contextlib.suppress(OSError),
            open(directory.create_file(job.name, is_in_memory=False), "wb") as file,
        ):
            file.write(msgspec.msgpack.encode(job))
        self._descriptor = self._create_segment()

    def append(self, data: bytes) -> None:
        while data:
            try:
                byte_count = os.write(
                    self._descriptor, data[: SEGMENT_BYTES - self.size_bytes % SEGMENT_BYTES]
                )
            except OSError:
                if self._is_in_memory:
                    raise
                self._move_segment_to_memory()
                continue
            data, self.size_bytes = data[byte_count:], self.size_bytes + byte_count
            if self.size_bytes % SEGMENT_BYTES == 0:
                self._replace_descriptor(self._create_segment())

    def is_backlogged(self) -> bool:
        if self._blocking_segment and not self._directory.has_file(self._blocking_segment):
            self._blocking_segment = ""
        return bool(self._blocking_segment)

    def close(self) -> None:
        os.close(self._descriptor)

    def _create_segment(self) -> int:
        index = self.size_bytes // SEGMENT_BYTES
        self._segment_name, self._is_in_memory = f"{self.job.name}.{index}", False
        if index >= MAX_SEGMENT_COUNT:
            self._blocking_segment = f"{self.job.name}.{index - MAX_SEGMENT_COUNT}"
        with contextlib.suppress(OSError):
            return self._directory.create_file(self._segment_name, is_in_memory=False)
        self._is_in_memory = True
        return self._directory.create_file(self._segment_name, is_in_memory=True)

    def _move_segment_to_memory(self) -> None:
        data = os.pread(self._descriptor, self.size_bytes % SEGMENT_BYTES, 0)
        self._replace_descriptor(self._directory.create_file(self._segment_name, is_in_memory=True))
        self._is_in_memory = True
        while data:
            data = data[os.write(self._descriptor, data) :]

    def _replace_descriptor(self, descriptor: int) -> None:
        os.close(self._descriptor)
        self._descriptor = descriptor
