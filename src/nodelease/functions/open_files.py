"""Finds the files that a call has left open for writing. An idle worker is killed, so it never closes them.

It reads descriptors, which also covers the buffers of compressors and of C libraries. It must not run the
garbage collector, which can close a file without writing its buffer. See journal/call-files.md.
"""

import contextlib
import dbm.dumb
import fcntl
import functools
import io
import itertools
import json
import logging
import os
import socket
import stat
import sys
import threading
import weakref
from collections.abc import Collection, Iterable, Iterator
from pathlib import Path, PurePath
from typing import Any

from nodelease.protocol.errors import InvalidInputError

PATTERNS_VARIABLE = "NODELEASE_ALLOWED_OPEN_FILES"  # A JSON list.
LOG_PATH = "/dev/stderr"


def encode_patterns(patterns: Iterable[str | os.PathLike[str]]) -> str:
    """Return the value of `PATTERNS_VARIABLE`."""
    if isinstance(patterns, str | os.PathLike):
        raise InvalidInputError(f"allowed_open_files={patterns!r} is one pattern; pass a list of patterns")
    paths = [PurePath(os.path.expanduser(pattern)) for pattern in patterns]
    if not all(path.parts for path in paths):
        raise InvalidInputError("allowed_open_files has an empty pattern; '*' matches every file")
    return json.dumps(list(map(str, paths)))


class _DumbDatabases:
    """`dbm.dumb`, the fallback of `shelve`, holds no descriptor, and writes its index when it is closed."""

    def __init__(self) -> None:
        self._databases = weakref.WeakValueDictionary[tuple[int, str], Any]()  # By a number and the path.
        open_database, numbers = dbm.dumb.open, itertools.count()

        @functools.wraps(open_database)
        def open_and_record(file: Any, flag: Any = "c", mode: int = 0o666) -> Any:
            database = open_database(file, flag, mode)
            if flag != "r":
                self._databases[next(numbers), os.path.realpath(os.fsdecode(file))] = database
            return database

        dbm.dumb.open = open_and_record

    def iterate_open_paths(self) -> Iterator[str]:
        for (_, path), database in list(self._databases.items()) if self._databases else ():
            with contextlib.suppress(dbm.dumb.error):  # It is closed.
                len(database)
                yield path


class _SocketFiles:
    """A socket may stay open, as a cached connection does, so the buffer of its `makefile` is flushed."""

    def __init__(self) -> None:
        self._files = weakref.WeakValueDictionary[int, Any]()
        make_file, numbers = socket.socket.makefile, itertools.count()

        @functools.wraps(make_file)
        def make_and_record(*args: Any, **kwargs: Any) -> Any:
            if (file := make_file(*args, **kwargs)).writable():
                self._files[next(numbers)] = file
            return file

        socket.socket.makefile = make_and_record  # type: ignore[method-assign]

    def flush_files(self) -> None:
        for file in list(self._files.values()) if self._files else ():
            with contextlib.suppress(ValueError):  # It is closed or detached.
                file.flush()


class OpenFiles:
    def __init__(self, worker_descriptors: Collection[int]) -> None:
        patterns = json.loads(os.environ.pop(PATTERNS_VARIABLE, "[]"))
        # The kernel reports a descriptor's path without symbolic links.
        self._patterns = {*patterns, *(os.path.realpath(each) for each in patterns if os.path.isabs(each))}
        self._worker_descriptors = set(worker_descriptors)
        self._log_status = os.fstat(2)
        self._log_descriptors: list[int] = []
        self._dumb_databases, self._socket_files = _DumbDatabases(), _SocketFiles()

    def replace_log(self, log_descriptor: int) -> None:
        """Redirect each descriptor of the previous attempt's log, as from `open("/dev/stderr")`."""
        for descriptor in self._log_descriptors:
            with contextlib.suppress(OSError):  # The garbage collector has closed it.
                if os.path.samestat(os.fstat(descriptor), self._log_status):
                    os.dup2(log_descriptor, descriptor, os.get_inheritable(descriptor))
        self._log_status = os.fstat(log_descriptor)

    def require_closed_files(self, result_descriptor: int) -> None:
        """Raise OSError for a writable file that neither a pattern allows nor a `logging` handler flushes."""
        _flush_memory_handlers()
        self._socket_files.flush_files()
        descriptors = set(map(int, os.listdir("/proc/self/fd"))) - self._worker_descriptors
        descriptors.discard(result_descriptor)
        paths = {each: path for each in descriptors if (path := self._read_writable_path(each))}
        self._log_descriptors = [descriptor for descriptor, path in paths.items() if path == LOG_PATH]
        for descriptor in _flush_handler_streams() if paths else ():
            paths.pop(descriptor, None)
        all_paths = (*paths.values(), *self._dumb_databases.iterate_open_paths())
        if open_paths := {path for path in all_paths if not any(map(PurePath(path).match, self._patterns))}:
            raise OSError(
                f"the call has returned with {sorted(open_paths)} open for writing, so buffered data would "
                "be lost; close each file or pipe in the call, or list it in the executor's "
                "allowed_open_files"
            )

    def _read_writable_path(self, descriptor: int) -> str | None:
        """Return None for a device, a socket, a deleted file and most anonymous pipes."""
        with contextlib.suppress(OSError):  # The listing's own descriptor is closed.
            # The worker flushes the standard streams. `open` may reuse their numbers, but sets FD_CLOEXEC.
            if descriptor <= 2 and os.get_inheritable(descriptor):
                return None
            if fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_ACCMODE != os.O_RDONLY:
                if os.path.samestat(status := os.fstat(descriptor), self._log_status):
                    return LOG_PATH
                if status.st_nlink and (stat.S_ISREG(status.st_mode) or stat.S_ISFIFO(status.st_mode)):
                    path = os.readlink(f"/proc/self/fd/{descriptor}")
                    # The worker's exit closes a child's input, unless a daemon thread refers to it.
                    if os.path.isabs(path) or (threading.active_count() > 1 and path in _list_child_inputs()):
                        return path
        return None


def _list_child_inputs() -> list[str]:
    paths = []
    for listing in Path("/proc/self/task").glob("*/children"):
        with contextlib.suppress(OSError):  # The thread has ended.
            for pid in listing.read_text().split():
                with contextlib.suppress(OSError):
                    paths.append(os.readlink(f"/proc/{pid}/fd/0"))
    return paths


def _list_handlers() -> list[logging.Handler]:
    """Return the handlers of all loggers. The target of a `MemoryHandler` follows it."""
    loggers = [logging.root, *logging.root.manager.loggerDict.values()]
    handlers = [handler for logger in loggers for handler in getattr(logger, "handlers", ())]
    for handler in handlers:
        if isinstance(target := getattr(handler, "target", None), logging.Handler):
            handlers.append(target)
    return handlers


def _flush_memory_handlers() -> None:
    if module := sys.modules.get("logging.handlers"):
        for handler in _list_handlers():
            # A subclass may discard records on purpose, as a ring buffer does.
            if type(handler) is module.MemoryHandler and vars(handler)["flushOnClose"]:
                handler.flush()


def _flush_handler_streams() -> list[int]:
    """Return the descriptors of the handlers' files, except those of a compressor, which needs `close`."""
    descriptors = []
    for handler in _list_handlers():
        stream = getattr(handler, "stream", None)
        with contextlib.suppress(ValueError):  # It is closed or detached.
            if isinstance(stream, io.TextIOWrapper) and isinstance(
                getattr(stream.buffer, "raw", None), io.FileIO
            ):
                stream.flush()
                descriptors.append(stream.fileno())
    return descriptors
