"""Process 1 of a containment: `cat` on a pipe that nobody writes. See journal/persistent-supervisor.md.

It has no signal handler, so the kernel discards every signal from its own namespace. It ignores SIGCHLD, so
the kernel reaps the orphans that it adopts. Its SIGKILL ends the namespace, and its exit is the proof.
"""

import contextlib
import ctypes
import errno
import logging
import mmap
import os
import select
import shutil
import signal
from collections.abc import Sequence

from nodelease import linux
from nodelease.agent.containment.process_table import read_last_child

_PROGRAM_NAME = "cat"
_MIN_FIRST_PID = 300  # The kernel's RESERVED_PIDS, to which its counter wraps around.
_CLONE_VM_VFORK = 0x100 | 0x4000
_CONTEXT_BYTES, _STACK_BYTES = 2**13, 2**16  # The first is above the size of ucontext_t on any architecture.
_FAILED_EXEC_EXIT_CODE = 127

_libc = ctypes.CDLL(None, use_errno=True)
_nonblocking_libc = ctypes.PyDLL(None)  # Its calls keep the GIL.
_logger = logging.getLogger(__name__)

LibcCall = tuple[str, *tuple[int | bytes | ctypes.Array[ctypes.c_char_p], ...]]  # The name and the arguments.


class _ContextHead(ctypes.Structure):
    """The first members of ucontext_t."""

    _fields_ = (
        ("flags", ctypes.c_ulong),
        ("link", ctypes.c_void_p),
        ("stack", ctypes.c_void_p),
        ("stack_flags", ctypes.c_int),
        ("stack_bytes", ctypes.c_size_t),
    )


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
        argv = (ctypes.c_char_p * 2)(_PROGRAM_NAME.encode())
        self._last_calls: list[LibcCall] = [
            ("prctl", linux.PR_SET_PDEATHSIG, signal.SIGKILL, 0, 0, 0),
            ("signal", signal.SIGCHLD, signal.SIG_IGN),
            ("dup2", 1, 2),
            *([("mount", b"proc", b"/proc", b"proc", linux.PROC_MOUNT_FLAGS, 0)] if mounts_proc else []),
            ("execve", os.fsencode(path), argv, (ctypes.c_char_p * 1)()),
            ("_exit", _FAILED_EXEC_EXIT_CODE),
        ]
        # A context and a stack for each call, and one more for the start of the child.
        self._memory = mmap.mmap(-1, (len(self._last_calls) + 3) * _STACK_BYTES, mmap.MAP_PRIVATE)
        self._address = ctypes.addressof(ctypes.c_char.from_buffer(self._memory))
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
        try:
            pid = self._run_in_child([*calls, *self._last_calls])
            error_number = ctypes.get_errno()
        finally:
            os.close(reader)
        init = Init(pid, writer, resources) if pid > 0 else None
        if init is None or error_number:
            raise OSError(error_number, f"cannot start {_PROGRAM_NAME}: {os.strerror(error_number)}")
        return init

    def _run_in_child(self, calls: Sequence[LibcCall]) -> int:
        """Return the result of clone(2) once the child has made `calls`, which end with an exec.

        Only a member of a PID namespace can mount its /proc or set its next pid, and posix_spawn has no such
        action. The child shares this address space and this thread's errno, so it must run no Python: each
        call is the function of a context of makecontext(3), whose successor is the next call's.
        """
        context = self._address
        for name, *arguments in calls:
            _nonblocking_libc.getcontext(ctypes.c_void_p(context))
            head = _ContextHead.from_address(context)
            head.link, head.stack = context + _STACK_BYTES, context + _CONTEXT_BYTES
            head.stack_bytes = _STACK_BYTES - _CONTEXT_BYTES
            words = [ctypes.c_long(each) if isinstance(each, int) else each for each in arguments]
            _nonblocking_libc.makecontext(ctypes.c_void_p(context), getattr(_libc, name), len(words), *words)
            context += _STACK_BYTES
        ctypes.set_errno(0)
        stack_top, first_context = ctypes.c_void_p(context + _STACK_BYTES), ctypes.c_void_p(self._address)
        return int(_libc.clone(_libc.setcontext, stack_top, _CLONE_VM_VFORK | signal.SIGCHLD, first_context))
