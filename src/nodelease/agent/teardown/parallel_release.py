"""Frees the memory of a large process on several cores when it dies.

process_mrelease works only between the fatal signal and the moment at which the victim detaches from its
address space, some microseconds later. A tracer makes that interval as long as it needs: the kernel stops a
tracee at the start of its exit. The tracer passes every signal on, and never sends one.
"""

import contextlib
import errno
import os
import signal
import threading
import time
from collections.abc import Callable, Mapping

from nodelease import linux
from nodelease.agent.teardown import kernel
from nodelease.protocol.clock import read_clock_s

# The kernel then kills the tracer, even a stopped one, which detaches it. Calls in progress run to their end.
TRACE_TIMEOUT_S = 0.25
MAX_THREAD_COUNT = 4  # For one process. More threads only wait for each other's page tables.

_ENTRY_DELAY_S = 0.001  # From the start of the last thread until its call has found the address space.
_WALL = 0x40000000


def allocate_threads(sizes_bytes: Mapping[int, int], core_count: int, min_bytes: int) -> dict[int, int]:
    """Return the thread count by pid. A process has its share of the cores, and its own exit uses one."""
    total_bytes = sum(sizes_bytes.values())  # It is not 0 if any process has `min_bytes`.
    counts = {
        pid: min(round(core_count * size_bytes / total_bytes) - 1, MAX_THREAD_COUNT)
        for pid, size_bytes in sizes_bytes.items()
        if size_bytes >= min_bytes
    }
    return {pid: count for pid, count in counts.items() if count > 0}


def release_at_exit(victims: Mapping[int, tuple[int, int]], on_ready: Callable[[], None]) -> None:
    """`victims` has the pidfd and the thread count by pid. Call it in a process of its own."""
    linux.KillTimer().set_deadline(read_clock_s() + TRACE_TIMEOUT_S)
    traced_pids = set()
    for pid, (pidfd, _) in victims.items():
        with contextlib.suppress(OSError):  # It has ended, has a debugger, or may not be traced.
            linux.signal_pidfd(pidfd, 0)  # `pid` has not been reused.
            kernel.call_ptrace(kernel.PTRACE_SEIZE, pid, kernel.PTRACE_O_TRACEEXIT)
            traced_pids.add(pid)
    on_ready()
    threads = []
    while traced_pids:
        # With WNOWAIT, a signal is still delivered if this process is killed before it has passed it on.
        event = os.waitid(os.P_ALL, 0, os.WEXITED | os.WSTOPPED | os.WNOWAIT | _WALL)
        assert event is not None
        pid, (event_number, signal_number) = event.si_pid, divmod(event.si_status, 256)
        with contextlib.suppress(ProcessLookupError):  # SIGKILL has ended the stop.
            if event.si_code != os.CLD_TRAPPED:
                traced_pids.remove(pid)
                os.waitpid(pid, _WALL)  # Its parent can reap it only after this.
            elif event_number == kernel.PTRACE_EVENT_EXIT:
                threads += _start_threads(*victims[pid])
                kernel.call_ptrace(kernel.PTRACE_DETACH, pid)
                traced_pids.remove(pid)
            elif event_number != kernel.PTRACE_EVENT_STOP:
                kernel.call_ptrace(kernel.PTRACE_CONT, pid, signal_number)
            elif signal_number == signal.SIGTRAP:  # SIGCONT has ended a group stop.
                kernel.call_ptrace(kernel.PTRACE_CONT, pid)
            else:
                _keep_group_stop(pid)
    for thread in threads:
        thread.join()


def _keep_group_stop(pid: int) -> None:
    try:
        kernel.call_ptrace(kernel.PTRACE_LISTEN, pid)
    except OSError as error:
        if error.errno != errno.EIO:  # SIGKILL has moved the tracee on to its exit stop.
            raise


def _start_threads(pidfd: int, thread_count: int) -> list[threading.Thread]:
    def release_memory() -> None:
        with contextlib.suppress(OSError):  # Only the main thread exits, or the kernel lacks the call.
            kernel.release_memory(pidfd)

    threads = [threading.Thread(target=release_memory) for _ in range(thread_count)]
    for thread in threads:
        thread.start()
    time.sleep(_ENTRY_DELAY_S)
    return threads
