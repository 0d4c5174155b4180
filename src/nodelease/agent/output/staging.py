"""The local files in `RUN_DIRECTORY/staging/files` through which output passes from an init to a copier.

A stream has the manifest `NAME`, which holds its `CopyJob`, and the segments `NAME.0`, `NAME.1` and so on.
The init appends to the last segment. The copier deletes each full one after it has synced its copy.
"""

import contextlib
import hashlib
import os
from pathlib import Path

import msgspec

from nodelease.agent.account import FileOwner
from nodelease.protocol.attempts import AttemptId
from nodelease.protocol.message import Part

SEGMENT_BYTES = 4 * 2**20
MAX_SEGMENT_COUNT = 4  # Above it, the init stops reading the stream's pipe, and so the command blocks.


class CopyJob(Part, frozen=True):
    epoch: int
    path: str  # Under `output_directory`.
    is_rank_log: bool
    owner: FileOwner | None  # None: the agent's own account.

    @property
    def name(self) -> str:
        return hashlib.sha256(os.fsencode(f"{self.epoch}:{self.path}")).hexdigest()[:32]


class UnsavedFiles(Part, frozen=True):
    """What an ended attempt has written that is not yet durable on the shared file system."""

    copies: list[tuple[CopyJob, int]]  # With the size of each stream.
    result_directory: str
    owner: FileOwner | None


def format_task_output_path(queue_id: str, attempt_id: AttemptId, stream: str) -> str:
    """Return what follows `output_directory` in the path."""
    return f"/tasks/{queue_id}/{attempt_id.task_id}.{attempt_id.attempt}.{stream}"


class StagingDirectory:
    """The parent admits only the agent, so an init keeps access through this descriptor alone."""

    def __init__(self, run_directory: Path) -> None:
        path = run_directory / "staging" / "files"
        try:
            self.descriptor = os.open(path, os.O_RDONLY | os.O_DIRECTORY)
        except FileNotFoundError:
            path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
            path.mkdir(exist_ok=True)
            path.chmod(0o777)
            self.descriptor = os.open(path, os.O_RDONLY | os.O_DIRECTORY)

    def close(self) -> None:
        os.close(self.descriptor)

    def open_file(self, name: str, flags: int = os.O_RDONLY) -> int:
        return os.open(name, flags | os.O_NOFOLLOW, 0o600, dir_fd=self.descriptor)

    def has_file(self, name: str) -> bool:
        return os.access(name, os.F_OK, dir_fd=self.descriptor)

    def delete_file(self, name: str) -> None:
        with contextlib.suppress(FileNotFoundError):
            os.unlink(name, dir_fd=self.descriptor)

    def list_segment_indices(self, job: CopyJob) -> list[int]:
        prefix = f"{job.name}."
        names = self._list_names()
        return sorted(int(name.removeprefix(prefix)) for name in names if name.startswith(prefix))

    def list_jobs(self) -> list[CopyJob]:
        jobs = []
        for name in (name for name in self._list_names() if "." not in name):
            # An init may be writing the manifest, and a copier deleting it.
            with contextlib.suppress(OSError, msgspec.DecodeError), open(self.open_file(name), "rb") as file:
                jobs.append(msgspec.msgpack.decode(file.read(), type=CopyJob))
        return jobs

    def _list_names(self) -> list[str]:
        descriptor = self.open_file(".")  # Threads must not share the offset of a listing.
        try:
            return os.listdir(descriptor)
        finally:
            os.close(descriptor)


class StagedFile:
    """An init's end of one stream. Its methods raise OSError."""

    def __init__(self, directory: StagingDirectory, job: CopyJob) -> None:
        self.job = job
        self.size_bytes = 0
        self._directory = directory
        self._name = job.name
        self._blocking_segment = ""
        with open(directory.open_file(self._name, os.O_WRONLY | os.O_CREAT | os.O_TRUNC), "wb") as file:
            file.write(msgspec.msgpack.encode(job))
        self._descriptor = self._create_segment()

    def append(self, data: bytes) -> None:
        while data:
            byte_count = os.write(self._descriptor, data[: SEGMENT_BYTES - self.size_bytes % SEGMENT_BYTES])
            data, self.size_bytes = data[byte_count:], self.size_bytes + byte_count
            if self.size_bytes % SEGMENT_BYTES == 0:
                full_descriptor, self._descriptor = self._descriptor, self._create_segment()
                os.close(full_descriptor)

    def is_backlogged(self) -> bool:
        if self._blocking_segment and not self._directory.has_file(self._blocking_segment):
            self._blocking_segment = ""
        return bool(self._blocking_segment)

    def close(self) -> None:
        os.close(self._descriptor)

    def _create_segment(self) -> int:
        index = self.size_bytes // SEGMENT_BYTES
        if index >= MAX_SEGMENT_COUNT:
            self._blocking_segment = f"{self._name}.{index - MAX_SEGMENT_COUNT}"
        return self._directory.open_file(f"{self._name}.{index}", os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
