"""Where the output that the init reads from a command's pipes goes."""

import contextlib
import logging
import os
from dataclasses import dataclass

from nodelease.protocol.attempts import Output

MAX_INLINE_BYTES = 4096
MAX_CHUNK_BYTES = 2**20
MAX_STREAM_BYTES = 4 * 2**30  # The rest is discarded, so that one task cannot fill the shared file system.
_PIPE_READ_BYTES = 2**16

_logger = logging.getLogger(__name__)


@dataclass(frozen=True, slots=True)
class OutputDirectory:
    path: str
    descriptor: int | None  # Opened before the init gave up its privileges; None if that failed.


def create_log_file(path: str) -> int:
    """Return a descriptor of the file for both streams of a Grant's command."""
    os.makedirs(os.path.dirname(path), exist_ok=True)
    return os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC | os.O_APPEND | os.O_NOFOLLOW, 0o600)


class RankLog:
    """The log of a Grant's command, which a pipe feeds: `> /dev/stderr` would truncate the file itself."""

    def __init__(self, path: str, descriptor: int | None) -> None:
        self._path = path
        self._descriptor = descriptor
        self._has_failed = False

    def append(self, data: bytes) -> None:
        """A failure discards `data`, because a full disk must not stop an urgent command."""
        try:
            if (
                self._descriptor is None
            ):  # Root may have no access to a shared file system to which the owner has.
                self._descriptor = create_log_file(self._path)
            _write_all(self._descriptor, data)
        except OSError as error:
            if not self._has_failed:
                _logger.warning("cannot write %s, so output is discarded: %s", self._path, error)
            self._has_failed = True


class OutputCapture:
    """One stream of an attempt: in memory while it is small, then in a file."""

    def __init__(self, directory: OutputDirectory, file_name: str) -> None:
        self._directory = directory
        self._file_name = file_name
        self._inline = b""
        self._file_descriptor: int | None = None
        self._error: OSError | None = None
        self._byte_count = 0

    def append(self, data: bytes) -> None:
        remaining_byte_count = MAX_STREAM_BYTES - self._byte_count
        if self._error is not None or remaining_byte_count < 0:
            return
        self._byte_count += len(data)
        if len(data) > remaining_byte_count:
            notice = f"\nnodelease: output truncated at {MAX_STREAM_BYTES=}; write large results to a file\n"
            data = data[:remaining_byte_count] + notice.encode()
        try:
            if self._file_descriptor is None:
                data = self._inline + data
                self._inline = data[:MAX_INLINE_BYTES]
                if len(data) <= MAX_INLINE_BYTES:
                    return
                self._file_descriptor = self._create_file()
            _write_all(self._file_descriptor, data)
        except OSError as error:
            self._error = error

    def read_chunk(self, offset: int) -> bytes:
        if self._file_descriptor is not None:
            with contextlib.suppress(OSError):
                return os.pread(self._file_descriptor, MAX_CHUNK_BYTES, offset)
        return self._inline[offset:]

    def finish(self) -> Output | None:
        """Return the output. If its file could not be written, return its beginning and the cause."""
        if self._file_descriptor is None and self._error is None:
            return Output(inline=self._inline) if self._inline else None
        path = os.path.join(self._directory.path, self._file_name)
        if self._file_descriptor is not None:
            try:
                with open(self._file_descriptor, "rb", buffering=0) as file:
                    os.fsync(file)
                if self._directory.descriptor is not None:
                    os.fsync(self._directory.descriptor)
            except OSError as error:
                self._error = error
        if self._error is not None:
            notice = f"\nnodelease: output truncated; cannot write {path}: {self._error.strerror}\n"
            return Output(inline=self._inline + notice.encode())
        return Output(path=path)

    def _create_file(self) -> int:
        flags = os.O_RDWR | os.O_CREAT | os.O_TRUNC | os.O_NOFOLLOW
        if self._directory.descriptor is not None:
            return os.open(self._file_name, flags, 0o600, dir_fd=self._directory.descriptor)
        # Root may have no access to a shared file system to which the owner has.
        os.makedirs(self._directory.path, mode=0o700, exist_ok=True)
        return os.open(os.path.join(self._directory.path, self._file_name), flags, 0o600)


def copy_from_pipe(pipe_descriptor: int, target: OutputCapture | RankLog) -> bool:
    """Copy one read from a non-blocking pipe, and return whether it had data."""
    try:
        data = os.read(pipe_descriptor, _PIPE_READ_BYTES)
    except BlockingIOError:
        return False
    if data:
        target.append(data)
    return bool(data)


def _write_all(descriptor: int, data: bytes) -> None:
    while data:
        data = data[os.write(descriptor, data) :]
