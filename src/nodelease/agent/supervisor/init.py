"""Process 1 of a containment: `cat` on a pipe that nobody writes. See journal/persistent-supervisor.md.

It has no signal handler, so the kernel discards every signal from its own namespace. It ignores SIGCHLD, so
the kernel reaps the orphans that it adopts. Its SIGKILL ends the namespace, and its exit is the proof.
"""

import contextlib
import ctypes
import errno
import logging
import os
import select
import shutil
import signal

from nodelease import linux
from nodelease.agent.containment.process_table import read_last_child
from nodelease.agent.supervisor.child_calls import LibcCall, execute_in_child

_PROGRAM_NAME = "cat"
_MIN_FIRST_PID = 300  # The kernel's RESERVED_PIDS, to which its counter wraps around.

_logger = logging.getLogger(__name__)


class Init:
    def __init__(self, pid: int, pipe_writer: int, resources: contextlib.ExitStack) -> None:
        self.pid = pid
        self.pipe_writer = pipe_writer  # It shows POLLERR before the kernel kills the rest of the namespace.
        self.is_reaped = False
        self._pidfd = linux.open_pidfd(pid)
        resources.callback(self._reap)
        self.proc_pid = read_last_child()
        self._poller = select.poll()
        self._poller.register(pipe_writer, 0)

    def is_exiting(self) -> bool:
        return bool(self._poller.poll(0))

    def kill(self) -> None:
        with contextlib.suppress(ProcessLookupError):
            linux.signal_pidfd(self._pidfd, signal.SIGKILL)

    def _reap(self) -> None:
        if not self.is_reaped:  # It has had no command.
            self.kill()
            with contextlib.suppress(ChildProcessError):
                os.waitid(linux.P_PIDFD, self._pidfd, os.WEXITED)
        os.close(self._pidfd)


class InitSpawner:
    """Starts one init at a time. Create it in the supervisor, after that has tried to mount /proc."""

    def __init__(self, *, mounts_proc: bool) -> None:
        search_path = os.pathsep.join((os.defpath, *os.get_exec_path()))
        if (path := shutil.which(_PROGRAM_NAME, path=search_path)) is None:
            raise OSError(errno.ENOENT, f"Not found in PATH={search_path}", _PROGRAM_NAME)
        self._path, self._argv = os.fsencode(path), (ctypes.c_char_p * 2)(_PROGRAM_NAME.encode())
        self._last_calls: list[LibcCall] = [
            ("prctl", linux.PR_SET_PDEATHSIG, signal.SIGKILL, 0, 0, 0),
            ("signal", signal.SIGCHLD, signal.SIG_IGN),
            ("dup2", 1, 2),
            *([("mount", b"proc", b"/proc", b"proc", linux.PROC_MOUNT_FLAGS, 0)] if mounts_proc else []),
        ]
        self._last_pid_descriptor: int | None = None
        try:
            self._pid_count = int(linux.read_proc_file("sys/kernel/pid_max"))
            descriptor = linux.open_proc_path("sys/kernel/ns_last_pid", os.O_WRONLY)
            os.pwrite(descriptor, b"%d" % _MIN_FIRST_PID, 0)
            self._last_pid_descriptor = descriptor
        except (OSError, ValueError) as error:
            _logger.warning("pids start at 2 in every grant: %s", error)

    def start_init(self, resources: contextlib.ExitStack) -> Init:
        """The calling thread must have unshared CLONE_NEWPID, and its exit kills the init."""
        reader, writer = os.pipe()
        resources.callback(os.close, writer)
        calls: list[LibcCall] = [("dup2", reader, 0)]
        if self._last_pid_descriptor is not None:  # Equal pids in two grants are as rare as on two machines.
            offset = int.from_bytes(os.urandom(8)) % (self._pid_count - _MIN_FIRST_PID)
            last_pid = b"%d" % (_MIN_FIRST_PID + offset)
            calls.append(("pwrite", self._last_pid_descriptor, last_pid, len(last_pid), 0))
        try:  # Only a member of a PID namespace can mount its /proc or set its next pid.
            pid = execute_in_child(
                [*calls, *self._last_calls], self._path, bytes(self._argv), bytes(ctypes.c_char_p())
            )
        except OSError as error:
            raise OSError(error.errno, f"cannot start {_PROGRAM_NAME}: {error.strerror}") from None
        finally:
            os.close(reader)
        return Init(pid, writer, resources)
