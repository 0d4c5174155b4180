"""A worker process for Python functions. Any program that follows this protocol can be a worker.

For a task with `worker_request`, the node starts `command` unless an idle worker has the same command,
directory, environment and GPUs. The worker's standard input is a `SOCK_SEQPACKET` socket.

1. Each message is one attempt: space-separated `NAME=VALUE` pairs (`NODELEASE_TASK_ID`, `NODELEASE_ATTEMPT`,
   `NODELEASE_ARRAY_INDEX`), a newline, and the request. It carries the descriptors of stdout and stderr.
2. The worker writes its output, and answers with one byte, the exit code. It must leave no process of the
   attempt running. It may instead exit with that code, and the node then kills those processes.

An idle worker is killed when the node starts another process in its place, or when the pilot loses the node.
With `NODELEASE_KEEP_WARM` in its environment, only a process that needs its GPUs or its memory replaces it.
"""

import ctypes
import os
import posix
import socket
import sys
import threading
from functools import partial
from typing import Any

from nodelease.functions.caller_state import DIRECTORY_VARIABLE, ImportedVariables, restore_arguments
from nodelease.functions.initializer import Initializer
from nodelease.functions.module_path import restore_path_order, restore_python_path
from nodelease.functions.open_files import OpenFiles
from nodelease.functions.payloads import encode_exception, run_call
from nodelease.functions.worker_exit import WorkerExit, stop_progress_monitors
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
    open_files, worker_exit = OpenFiles([connection.fileno(), null_descriptor]), WorkerExit()
    initializer, variables = Initializer(), ImportedVariables()
    worker_pid, environment = os.getpid(), variables.environment
    umask, is_reusable = os.umask(0o077), True

    def load_call(data: bytes) -> Any:
        if initializer.is_pending:
            function, arguments, _ = load_pickle(initializer.read_pickle())
            former_variables = dict(os.environb)
            initializer.run_function(function, arguments)
            environment.update(os.environb.items() - former_variables.items())
            for name in former_variables.keys() - os.environb.keys():
                environment.pop(name, None)
            worker_exit.pending_handlers.clear()  # Like its threads, they outlive each call.
            os.chdir(working_directory)
        return load_pickle(data)

    def load_pickle(data: bytes) -> Any:
        """The caller has imported the same modules before `submit`, so its state overrides their changes."""
        module_count, original_path, former_environment = len(sys.modules), sys.path[:], environment.copy()
        try:
            return initializer.load_pickle(data)
        finally:
            if len(sys.modules) != module_count:
                restore_path_order(original_path)
                variables.restore_variables(former_environment)
                os.chdir(working_directory)
                os.umask(umask)

    def has_open_files(descriptor: int) -> bool:
        try:
            open_files.require_closed_files(descriptor)
        except Exception:
            return True
        return False

    def report_result(descriptor: int, result: bytes, exit_code: int, error: Exception | None = None) -> int:
        """Write `result`, or the error that replaces a success, and return the exit code."""
        nonlocal is_reusable
        try:
            open_files.require_closed_files(descriptor)
        except Exception as file_error:
            is_reusable, error = False, error or file_error
        if error is not None and exit_code == 0:
            result, exit_code = encode_exception(error), 1
        _redirect_output(null_descriptor)
        unwritten = memoryview(result)
        while unwritten:
            unwritten = unwritten[os.write(descriptor, unwritten) :]
        os.close(descriptor)
        return exit_code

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
        if os.getpid() != worker_pid:  # The function forked, and this is the child.
            _redirect_output(null_descriptor)
            os._exit(exit_code)
        stop_progress_monitors()
        has_leftovers = not initializer.threads.issuperset(threading.enumerate()) or has_children()
        # An exit would write the buffers of open files, so such a call fails first.
        needs_exit = has_leftovers or (worker_exit.pending_handlers and not has_open_files(result_descriptor))
        if needs_exit and exit_code == 0:
            worker_exit.exit_normally(partial(report_result, result_descriptor, result, exit_code))
        is_reusable = not (needs_exit or initializer.is_pending or _has_closed_stream())
        # The result and the answer follow each other at once, so that they wake the supervisor only once.
        exit_code = report_result(result_descriptor, result, exit_code)
        if not is_reusable:
            os._exit(exit_code)  # A normal exit would write the buffers of a failed call's files.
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
