"""A worker process for Python functions. Any program that follows this protocol can be a worker.

For a task with `worker_request`, the node starts `command` unless an idle worker has the same command,
directory, environment and GPUs. The worker's standard input is a `SOCK_SEQPACKET` socket.

1. Each message is one attempt: space-separated `NAME=VALUE` pairs (`NODELEASE_TASK_ID`, `NODELEASE_ATTEMPT`,
   `NODELEASE_ARRAY_INDEX`), a newline, and the request. It carries the descriptors of stdout and stderr.
2. The worker writes its output, and answers with one byte, the exit code. It must leave no process of the
   attempt running. It may instead exit with that code, and the node then kills those processes.

An idle worker keeps its memory until another worker replaces it or the pilot loses the node.
"""

import ctypes
import os
import pickle
import posix
import socket
import sys
import threading
import traceback
from multiprocessing import active_children
from typing import Any

from nodelease.functions.caller_state import DIRECTORY_VARIABLE, restore_arguments
from nodelease.functions.module_path import restore_path_order, restore_python_path
from nodelease.functions.open_files import OpenFiles
from nodelease.functions.payloads import encode_exception, run_call
from nodelease.functions.thread_shutdown import finish_threads, stop_progress_monitors
from nodelease.linux import PR_SET_CHILD_SUBREAPER, set_process_option

MAX_MESSAGE_BYTES = 2**17
_LIBC = ctypes.CDLL(None)
_C_STREAMS = [ctypes.c_void_p.in_dll(_LIBC, name) for name in ("stdout", "stderr")]


def serve_requests() -> None:
    connection = socket.socket(fileno=os.dup(0))
    null_descriptor = os.open(os.devnull, os.O_RDWR)
    os.dup2(null_descriptor, 0)
    set_process_option(PR_SET_CHILD_SUBREAPER, 1)  # So that `has_children` sees every descendant.
    restore_python_path()
    restore_arguments()
    working_directory = os.environ.pop(DIRECTORY_VARIABLE, None) or os.getcwd()
    worker_pid, environment, open_files = os.getpid(), dict(os.environb), OpenFiles()
    umask = os.umask(0o077)
    _track_import_variables(environment)

    def load_call(data: bytes) -> Any:
        """The caller has imported the same modules before `submit`, so its state overrides their changes.

        A variable keeps the import's value, which may be specific to this process.
        """
        module_count, original_path = len(sys.modules), sys.path[:]
        try:
            return pickle.loads(data)
        finally:
            if len(sys.modules) != module_count:
                restore_path_order(original_path)
                os.chdir(working_directory)
                os.umask(umask)

    while True:
        message, descriptors, _, _ = socket.recv_fds(connection, MAX_MESSAGE_BYTES, 2)
        if not message:
            return
        result_descriptor, log_descriptor = descriptors
        os.set_inheritable(result_descriptor, False)
        _redirect_output(log_descriptor)
        open_files.replace_log(log_descriptor)
        os.close(log_descriptor)
        header, _, request = message.partition(b"\n")
        _set_environment(environment | parse_variables(header))
        os.chdir(working_directory)
        os.umask(umask)
        result, exit_code = run_call(request, load_call)
        stop_progress_monitors()
        has_threads = threading.active_count() > 1  # Only the exit of the process stops a daemon thread.
        needs_shutdown = has_threads or bool(active_children())  # An `atexit` handler joins those.
        if needs_shutdown and exit_code == 0:
            try:
                finish_threads()
            except TimeoutError as error:
                result, exit_code = encode_exception(error), 1
        try:
            if os.getpid() == worker_pid:  # A forked child has copies of the buffers.
                open_files.flush_files(result_descriptor)
        except Exception as error:
            needs_shutdown = True  # The unwritten buffer would fail each later call.
            if exit_code == 0:
                error.add_note("nodelease cannot flush a file that the call has left open")
                result, exit_code = encode_exception(error), 1
        _redirect_output(null_descriptor)
        if os.getpid() != worker_pid:  # The function forked, and this is the child.
            os._exit(exit_code)
        # The result and the answer follow each other at once, so that they wake the init only once.
        must_exit = needs_shutdown or has_children() or _has_closed_stream()
        unwritten = memoryview(result)
        while unwritten:
            unwritten = unwritten[os.write(result_descriptor, unwritten) :]
        os.close(result_descriptor)
        if must_exit:
            os._exit(exit_code)  # The init kills what the call left running before it reports the outcome.
        connection.send(bytes([exit_code]))


def parse_variables(header: bytes) -> dict[bytes, bytes]:
    return dict(item.partition(b"=")[::2] for item in header.split())


def _redirect_output(descriptor: int) -> None:
    for stream in (sys.stdout, sys.stderr):
        try:  # noqa: SIM105 (`contextlib.suppress` costs more than the flush)
            stream.flush()
        except (OSError, ValueError):
            pass
    for c_stream in _C_STREAMS:
        _LIBC.fflush(c_stream)
    os.dup2(descriptor, 1)
    os.dup2(descriptor, 2)


def _track_import_variables(environment: dict[bytes, bytes]) -> None:
    """Apply to `environment` each change of a variable during an import, because the module persists."""

    def record_change(event: str, arguments: tuple[Any, ...]) -> None:
        if event in ("os.putenv", "os.unsetenv") and any(
            frame.f_code.co_filename == "<frozen importlib._bootstrap>"
            for frame, _ in traceback.walk_stack(sys._getframe())
        ):
            if event == "os.unsetenv":
                environment.pop(arguments[0], None)
            elif arguments[0]:  # The event precedes the rejection of an empty name.
                environment[arguments[0]] = arguments[1]

    sys.addaudithook(record_change)


def _set_environment(environment: dict[bytes, bytes]) -> None:
    current = posix.environ  # The dictionary behind `os.environb`, whose own iteration is slow.
    for name in current.keys() - environment.keys():
        del os.environb[name]
    for name, value in environment.items() - current.items():
        os.environb[name] = value


def _has_closed_stream() -> bool:
    streams = (sys.stdin, sys.stdout, sys.stderr)
    try:
        return any(getattr(stream, "closed", False) for stream in streams)
    except ValueError:  # Its buffer is detached.
        return True


def has_children() -> bool:
    try:
        os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT)
    except ChildProcessError:
        return False
    return True


if __name__ == "__main__":
    serve_requests()
