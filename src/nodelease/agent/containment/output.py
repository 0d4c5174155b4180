"""Where the output that the init reads from a command's pipes goes."""

import contextlib
import logging
import os
from collections.abc import Callable
from dataclasses import dataclass

from nodelease.protocol.attempts import Output
from nodelease.protocol.errors import InvalidInputError

MAX_INLINE_BYTES = 4096
MAX_CHUNK_BYTES = 2**20
_PIPE_READ_BYTES = 2**16

_logger = logging.getLogger(__name__)


@dataclass(frozen=True, slots=True)
class OutputDirectory:
    path: str
    descriptor: int | None  # Opened before the init gave up its privileges; None if that failed.


def require_writable_directory(path: str) -> None:
    """Reject an `output_directory` that no command can write to. A full file system may recover."""
    try:
        os.stat(os.path.join(path, "."))
    except (FileNotFoundError, NotADirectoryError) as error:
        raise InvalidInputError(f"output_directory={path!r}: {error.strerror}; create or mount it") from None
    except OSError:
        pass  # An outage of the file system, or a squashed root.
    else:
        if os.statvfs(path).f_flag & os.ST_RDONLY:
            raise InvalidInputError(f"output_directory={path!r} is read-only; mount it read-write")
    if os.geteuid() != 0 and not os.access(path, os.W_OK | os.X_OK):
        raise InvalidInputError(f"output_directory={path!r} is not writable for uid {os.geteuid()}")


def create_log_file(path: str) -> int:
    """Return a descriptor of the file for both streams of a Grant's command."""
    os.makedirs(os.path.dirname(path), exist_ok=True)
    return os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC | os.O_APPEND | os.O_NOFOLLOW, 0o600)


class RankLog:
    """The log of a Grant's command, which a pipe feeds: `> /dev/stderr` would truncate the file itself."""

    def __init__(self, path: str, descriptor: int | None, on_error: Callable[[str], None]) -> None:
        """`on_error` gets the cause of the first failure."""
        self._path = path
        self._descriptor = descriptor
        self._on_error = on_error
        self._has_data = self._has_failed = False

    def append(self, data: bytes) -> None:
        """A failure discards `data`, because a full disk must not stop an urgent command."""
        try:
            # Root may have no access to a shared file system to which the owner has.
            if self._descriptor is None:
                self._descriptor = create_log_file(self._path)
            self._has_data = True
            _write_all(self._descriptor, data)
        except OSError as error:
            self._report_error(error)

    def sync(self) -> None:
        """NFS reports a failed write only now, and other machines see the data only afterwards."""
        if self._descriptor is None:
            with contextlib.suppress(OSError):  # A missing file would count as a lost one.
                self._descriptor = create_log_file(self._path)
        try:
            if self._descriptor is not None and self._has_data:
                os.fsync(self._descriptor)
        except OSError as error:
            self._report_error(error)

    def _report_error(self, error: OSError) -> None:
        if not self._has_failed:
            self._has_failed = True
            _logger.warning("cannot write %s, so output is discarded: %s", self._path, error)
            self._on_error(_describe_error(error))


class OutputCapture:
    """One stream of an attempt: in memory while it is small, then in a file."""

    def __init__(self, directory: OutputDirectory, file_name: str) -> None:
        self._directory = directory
        self._file_name = file_name
        self._inline = b""
        self._file_descriptor: int | None = None
        self._error: OSError | None = None

    def append(self, data: bytes) -> None:
        if self._error is not None:
            return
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
        """Return the output. If its file could not be written, return what was and the cause."""
        if self._file_descriptor is None and self._error is None:
            return Output(inline=self._inline) if self._inline else None
        path = os.path.join(self._directory.path, self._file_name)
        synced_bytes = 0
        if self._file_descriptor is not None:
            try:
                with open(self._file_descriptor, "rb", buffering=0) as file:
                    os.fsync(file)
                    synced_bytes = os.fstat(self._file_descriptor).st_size
                if self._directory.descriptor is not None:
                    os.fsync(self._directory.descriptor)
            except OSError as error:
                self._error = error
        if self._error is None:
            return Output(path=path)
        if synced_bytes > len(self._inline):
            return Output(path=path, error=_describe_error(self._error))
        with contextlib.suppress(OSError):
            os.unlink(path)  # No purge would find it.
        return Output(inline=self._inline, error=_describe_error(self._error))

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


def _describe_error(error: OSError) -> str:
    return f"cannot write to output_directory: {error.strerror}"


def _write_all(descriptor: int, data: bytes) -> None:
    while data:
        data = data[os.write(descriptor, data) :]
