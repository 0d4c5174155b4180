"""Creates a process that shares this address space, and has it call C functions until its exec.

posix_spawn(3) has no action for a limit, a mount or a prctl. The child must run no Python, so each call is
the function of a context of makecontext(3), whose successor is the next call's. See journal/child-calls.md.
"""

import contextlib
import ctypes
import functools
import mmap
import os
import signal
import sys
from array import array
from collections.abc import Iterable, Sequence
from typing import NamedTuple

FAILED_EXEC_EXIT_CODE = 127

_CLONE_VM_VFORK = 0x100 | 0x4000
_MAX_CALL_COUNT = 96  # There can be one for each signal.
_CONTEXT_BYTES = 5 * 2**10  # Above the size of ucontext_t on any architecture.
# All calls share one stack. Each starts this much above its predecessor, so it spares its successors' frames.
_STACK_BYTES, _FRAME_BYTES = 2**16, 2**9
_INT_BYTES = ctypes.sizeof(ctypes.c_int)
_LOW_BYTES_OFFSET = 0 if sys.byteorder == "little" else ctypes.sizeof(ctypes.c_void_p) - _INT_BYTES

_libc = ctypes.CDLL(None, use_errno=True)
_nonblocking_libc = ctypes.PyDLL(None)  # Its calls keep the GIL.
_get_errno_address = _nonblocking_libc["__errno_location"]
_get_errno_address.restype = ctypes.c_void_p

LibcCall = tuple[str, *tuple[int | bytes, ...]]  # The name and the arguments.
_Context = ctypes.c_char * _CONTEXT_BYTES


class _ContextHead(ctypes.Structure):
    """The first members of ucontext_t."""

    _fields_ = (
        ("flags", ctypes.c_ulong),
        ("link", ctypes.c_void_p),
        ("stack", ctypes.c_void_p),
        ("stack_flags", ctypes.c_int),
        ("stack_bytes", ctypes.c_size_t),
    )


class _SignalState(NamedTuple):
    resets: list[LibcCall]  # They restore the default dispositions.
    blocking_context: ctypes.Array[ctypes.c_char]  # A context has a signal mask.
    unblocking_context: ctypes.Array[ctypes.c_char]


@functools.cache
def capture_signal_state() -> _SignalState:
    """Call it before the process has threads or needs a signal blocked. It must not add a handler later."""

    def capture_context(blocked_signals: Iterable[int]) -> ctypes.Array[ctypes.c_char]:
        signal_mask = signal.pthread_sigmask(signal.SIG_SETMASK, blocked_signals)
        _nonblocking_libc.getcontext(context := _Context())
        signal.pthread_sigmask(signal.SIG_SETMASK, signal_mask)
        return context

    numbers = signal.valid_signals()
    resets: list[LibcCall] = [
        ("signal", number, signal.SIG_DFL) for number in numbers if signal.getsignal(number) != signal.SIG_DFL
    ]
    return _SignalState(resets, capture_context(numbers), capture_context(()))


class _ChildMemory:
    """The contexts and the stack for one child at a time."""

    def __init__(self) -> None:
        stack_bytes = _STACK_BYTES + _MAX_CALL_COUNT * _FRAME_BYTES
        self._memory = mmap.mmap(-1, stack_bytes + _MAX_CALL_COUNT * _CONTEXT_BYTES, mmap.MAP_PRIVATE)
        self._stack = ctypes.addressof(ctypes.c_char.from_buffer(self._memory))
        self._first_context = self._stack + stack_bytes
        self._templates: dict[int, ctypes.Array[ctypes.c_char]] = {}  # By the address of their copy.
        self._arguments: dict[int, tuple[LibcCall, tuple[object, ...]]] = {}  # Of makecontext, by context.

    def run_child(self, calls: Sequence[LibcCall], unblocked_count: int) -> int:
        """Return the result of clone(2). The last `unblocked_count` calls run with an empty signal mask."""
        state = capture_signal_state()
        for index, call in enumerate(calls):
            context = self._first_context + index * _CONTEXT_BYTES
            is_blocking = index < len(calls) - unblocked_count
            template = state.blocking_context if is_blocking else state.unblocking_context
            if self._templates.get(context) is not template:
                self._templates[context] = template
                ctypes.memmove(context, template, _CONTEXT_BYTES)
                head = _ContextHead.from_address(context)
                head.link, head.stack = context + _CONTEXT_BYTES, self._stack
                head.stack_bytes = _STACK_BYTES + (index + 1) * _FRAME_BYTES
            if (cached := self._arguments.get(context)) is None or cached[0] != call:
                words = [ctypes.c_long(each) if isinstance(each, int) else each for each in call[1:]]
                arguments = (ctypes.c_void_p(context), getattr(_libc, call[0]), len(words), *words)
                cached = self._arguments[context] = (call, arguments)
            _nonblocking_libc.makecontext(*cached[1])
        ctypes.set_errno(0)
        stack_top, argument = map(ctypes.c_void_p, (self._stack + _STACK_BYTES, self._first_context))
        return int(_libc.clone(_libc.setcontext, stack_top, _CLONE_VM_VFORK | signal.SIGCHLD, argument))


_free_memories: list[_ChildMemory] = []


def execute_in_child(calls: Sequence[LibcCall], path: bytes, argv: bytes, envp: bytes) -> int:
    """Return the pid of a child that has made `calls` and executed `path`, or was killed. Else raise OSError.

    `argv` and `envp` are arrays of pointers. The program starts with no signal ignored or blocked.
    """
    # The contexts cannot branch. So the child copies errno, which it shares with this thread, over the null
    # pointer that ends `variables`, and after a failed call execve fails with EFAULT.
    variables = array("L", envp)
    address = variables.buffer_info()[0]
    error_address = address + len(envp) - variables.itemsize + _LOW_BYTES_OFFSET
    calls = [
        *capture_signal_state().resets,
        *calls,
        ("memcpy", error_address, _get_errno_address(), _INT_BYTES),
        ("execve", path, argv, address),
        ("_exit", FAILED_EXEC_EXIT_CODE),
    ]
    try:
        memory = _free_memories.pop()
    except IndexError:
        memory = _ChildMemory()
    pid = memory.run_child(calls, unblocked_count=2)
    _free_memories.append(memory)
    if error_number := variables[-1] or ctypes.get_errno():
        if pid > 0:
            with contextlib.suppress(ChildProcessError):  # Another thread may reap it first.
                os.waitpid(pid, 0)
        raise OSError(error_number, os.strerror(error_number))
    return pid
