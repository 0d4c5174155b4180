"""The system calls that act on the memory and the exit of another process. Each releases the GIL."""

import ctypes
import os

from nodelease.linux import call_kernel

PTRACE_CONT, PTRACE_DETACH, PTRACE_SEIZE, PTRACE_LISTEN = 7, 17, 0x4206, 0x4208
PTRACE_O_TRACEEXIT = 0x40
PTRACE_EVENT_EXIT, PTRACE_EVENT_STOP = 6, 128

_SYS_PROCESS_MADVISE, _SYS_PROCESS_MRELEASE = 440, 448  # The same on x86, Arm, POWER and RISC-V.
_MADV_COLLAPSE = 25

_libc = ctypes.CDLL(None, use_errno=True)


def collapse_range(pidfd: int, address: int, size_bytes: int) -> None:
    """Copy a range into huge pages. It needs Linux 6.1 and CAP_SYS_NICE."""
    vector = (ctypes.c_size_t * 2)(address, size_bytes)
    call_kernel(
        "process_madvise", _SYS_PROCESS_MADVISE, pidfd, ctypes.addressof(vector), 1, _MADV_COLLAPSE, 0
    )


def release_memory(pidfd: int) -> None:
    """Free the private pages of a process that is dying and still has its address space (Linux 5.15)."""
    call_kernel("process_mrelease", _SYS_PROCESS_MRELEASE, pidfd, 0)


def call_ptrace(request: int, pid: int, data: int = 0) -> None:
    if _libc.ptrace(*map(ctypes.c_long, (request, pid, 0, data))) < 0:
        raise OSError(ctypes.get_errno(), f"ptrace: {os.strerror(ctypes.get_errno())}")
