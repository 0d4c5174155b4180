"""Handles the files that a call leaves open. An idle worker is killed, so its exit flushes none."""

import contextlib
import fcntl
import gc
import io
import os
import select
import stat
import sys
import threading
import weakref
from typing import Any

from nodelease.functions.gzip_trailers import can_overwrite, flush_with_trailer

PIPE_TIMEOUT_S = 30.0
DAEMON_PIPE_TIMEOUT_S = 2.0  # If a daemon thread may be the writer, whose data any program's exit drops.

_BUFFERED_TYPES = (io.TextIOWrapper, io.BufferedWriter, io.BufferedRandom)
_UNFLUSHABLE_TYPE_NAMES = ("bz2.BZ2File", "lzma.LZMAFile")  # Only `close` empties their compressors.
_ENCODER_TYPE_NAMES = ("gzip.GzipFile", "zipfile.ZipFile", *_UNFLUSHABLE_TYPE_NAMES)


class OpenFiles:
    def __init__(self) -> None:
        self._log_status = os.fstat(2)
        self._inodes: dict[int, int] = {}  # By writable descriptor, at the latest search for `_files`.
        self._files: list[weakref.ref[io.IOBase]] = []
        self._zip_offsets: weakref.WeakKeyDictionary[Any, int] = weakref.WeakKeyDictionary()  # By `ZipFile`.

    def replace_log(self, log_descriptor: int) -> None:
        """Redirect each descriptor of the previous attempt's log, as from `open("/dev/stderr")`."""
        for descriptor in self._inodes:
            with contextlib.suppress(OSError):  # The garbage collector has closed it.
                if os.path.samestat(os.fstat(descriptor), self._log_status):
                    os.dup2(log_descriptor, descriptor, os.get_inheritable(descriptor))
        self._log_status = os.fstat(log_descriptor)

    def flush_files(self, result_descriptor: int) -> None:
        """Flush the file objects of regular files, of pipes and of the log, or raise OSError."""
        _flush_memory_handlers()
        statuses = self._read_writable_statuses(result_descriptor)
        inodes = {descriptor: status.st_ino for descriptor, status in statuses.items()}
        files = [reference() for reference in self._files]
        if inodes != self._inodes or any(_get_descriptor(file) is None for file in files):
            objects = gc.get_objects() if inodes else []  # Too slow for each call.
            file_types = _BUFFERED_TYPES + _get_imported_types(*_ENCODER_TYPE_NAMES)
            files = [each for each in objects if issubclass(type(each), file_types)]
        open_files = [file for file in files if file is not None and _get_descriptor(file) in inodes]
        self._inodes, self._files = inodes, [weakref.ref(file) for file in open_files]
        zip_files = [file for file in open_files if _is_zip_file(file)]
        open_files = [file for file in open_files if not _is_zip_file(file)]
        pipe_descriptors = [
            descriptor
            for descriptor, status in statuses.items()
            if stat.S_ISFIFO(status.st_mode) and not os.path.samestat(status, self._log_status)
        ]
        _flush_file_objects([file for file in open_files if _get_descriptor(file) not in pipe_descriptors])
        for descriptor in pipe_descriptors:
            if pipe_files := [file for file in open_files if _get_descriptor(file) == descriptor]:
                _flush_pipe(descriptor, pipe_files)
        for file in zip_files:
            self._write_zip_directory(file)
        unflushable_types = _get_imported_types(*_UNFLUSHABLE_TYPE_NAMES)
        for file in open_files:
            if isinstance(file, unflushable_types) and file.writable() and file.tell():
                path = os.readlink(f"/proc/self/fd/{file.fileno()}")
                raise OSError(f"the {type(file).__name__} of {path} loses data unless the call closes it")

    def _write_zip_directory(self, file: Any) -> None:
        """Write what `close` would, if the file has a new entry. The next entry overwrites it."""
        if not file.filelist or not file._didModify or file._writing or not can_overwrite(file.fp):
            return
        if self._zip_offsets.get(file) != file.start_dir:
            self._zip_offsets[file] = file.fp.seek(file.start_dir)
            file._write_end_record()

    def _read_writable_statuses(self, result_descriptor: int) -> dict[int, os.stat_result]:
        statuses = {}
        for descriptor in set(map(int, os.listdir("/proc/self/fd"))) - {0, 1, 2, result_descriptor}:
            with contextlib.suppress(OSError):  # The listing's own descriptor is closed.
                if fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_ACCMODE != os.O_RDONLY:
                    status = os.fstat(descriptor)
                    is_pipe = stat.S_ISFIFO(status.st_mode) and not _is_broken_anonymous_pipe(descriptor)
                    if is_pipe or stat.S_ISREG(status.st_mode) or os.path.samestat(status, self._log_status):
                        statuses[descriptor] = status
        return statuses


def _is_broken_anonymous_pipe(descriptor: int) -> bool:
    (poller := select.poll()).register(descriptor, select.POLLERR)
    return bool(poller.poll(0)) and os.readlink(f"/proc/self/fd/{descriptor}").startswith("pipe:")


def _flush_pipe(descriptor: int, files: list[Any]) -> None:
    """Use a thread, because no signal ends the wait for the lock of a file that another thread writes."""
    errors: list[Exception] = []

    def flush_files() -> None:
        try:
            _flush_file_objects(files)
        except Exception as error:
            errors.append(error)

    try:
        path = os.readlink(f"/proc/self/fd/{descriptor}")
    except FileNotFoundError:  # A daemon thread has closed it.
        return
    has_daemon_thread = any(thread.daemon for thread in threading.enumerate())
    (thread := threading.Thread(target=flush_files, daemon=True)).start()
    thread.join(DAEMON_PIPE_TIMEOUT_S if has_daemon_thread else PIPE_TIMEOUT_S)
    if thread.is_alive() and not has_daemon_thread:
        raise TimeoutError(f"the reader of {path} has not read the buffered data in {PIPE_TIMEOUT_S:g} s")
    # As `Popen.communicate` does, ignore that the call's own child has exited.
    is_expected = errors and isinstance(errors[0], BrokenPipeError) and path.startswith("pipe:")
    if errors and not is_expected and _get_descriptor(files[0]) is not None:
        raise errors[0]


def _flush_file_objects(files: list[Any]) -> None:
    """Skip a `GzipFile` without data, whose header would corrupt what another process writes to its path."""
    gzip_types = _get_imported_types("gzip.GzipFile")
    gzip_files = [file for file in files if issubclass(type(file), gzip_types) and file.writable()]
    underlying_files = [file.fileobj for file in gzip_files]  # Their buffers have the headers.
    with contextlib.ExitStack() as stack:
        for file in gzip_files:  # A `TextIOWrapper` cannot pass on its text without calling this method.
            file.flush = lambda: None
            stack.callback(delattr, file, "flush")
        for file in files:
            if file not in underlying_files:
                file.flush()
        nonempty_gzip_files = [file for file in gzip_files if file.tell()]
    for file in nonempty_gzip_files:
        if type(file) in gzip_types:
            flush_with_trailer(file)
        else:  # A subclass may have another compressor.
            file.flush()


def _flush_memory_handlers() -> None:
    if handler_types := _get_imported_types("logging.handlers.MemoryHandler"):
        for reference in sys.modules["logging"]._handlerList[::-1]:  # As `logging.shutdown` does.
            # A subclass may discard records on purpose, as a ring buffer does.
            if type(handler := reference()) in handler_types and handler.flushOnClose:
                handler.flush()


def _get_imported_types(*names: str) -> tuple[type, ...]:
    parts = (name.rpartition(".") for name in names)
    values = (getattr(sys.modules.get(module_name), name, None) for module_name, _, name in parts)
    return tuple(value for value in values if isinstance(value, type))


def _is_zip_file(file: object) -> bool:
    return isinstance(file, _get_imported_types("zipfile.ZipFile"))


def _get_descriptor(file: Any) -> int | None:
    try:
        return None if file is None else int((file.fp if _is_zip_file(file) else file).fileno())
    except Exception:  # It is closed or detached, or wraps an arbitrary object without a descriptor.
        return None
