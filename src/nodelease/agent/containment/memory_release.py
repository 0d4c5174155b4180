"""Frees the memory of one large victim from several threads. See journal/heavy-victims.md."""

import contextlib
import errno
import os
import threading
from collections.abc import Iterable

from nodelease import linux
from nodelease.agent.containment.process_table import read_proc_file
from nodelease.protocol.clock import read_clock_s

_MIN_PAGE_COUNT = 2**30 // os.sysconf("SC_PAGE_SIZE")
_THREAD_COUNT = 3
_SIGNAL_TIMEOUT_S = 0.02


def start_memory_release(pids: Iterable[int]) -> None:
    """Call it directly before the signal: process_mrelease fails before it, and once the exit has begun."""
    sizes = {pid: int(fields[1]) for pid in pids if (fields := read_proc_file(f"{pid}/statm").split())}
    for pid, page_count in sizes.items():
        if page_count >= _MIN_PAGE_COUNT and 2 * page_count > sum(sizes.values()):
            with contextlib.suppress(OSError, RuntimeError):
                for _ in range(_THREAD_COUNT):
                    threading.Thread(target=_release_memory, args=(linux.open_pidfd(pid),)).start()


def _release_memory(pidfd: int) -> None:
    timeout_at_s = read_clock_s() + _SIGNAL_TIMEOUT_S
    while linux.release_process_memory(pidfd) == errno.EINVAL and read_clock_s() < timeout_at_s:
        pass
    os.close(pidfd)
