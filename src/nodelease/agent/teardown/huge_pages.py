"""Moves the memory that a process has fully written into huge pages, which the kernel frees much faster.

A range qualifies only if each of its pages is resident, anonymous and mapped by no other process, so the
process needs no more memory afterwards. The kernel itself skips MADV_NOHUGEPAGE and PR_SET_THP_DISABLE.
"""

import contextlib
import errno
import mmap
import os
import re
import sys
import time
from collections.abc import Iterator
from pathlib import Path

from nodelease.agent.teardown.kernel import collapse_range
from nodelease.linux import read_proc_file

HUGE_PAGE_BYTES = 2**21

_SETTINGS_DIRECTORY = Path("/sys/kernel/mm/transparent_hugepage")
_CALL_BYTES = 4 * HUGE_PAGE_BYTES  # SIGKILL does not interrupt a call, so a reclaim waits for this much.
_MIN_RESIDENT_FRACTION = 1 / 256  # Of a mapping. It bounds the scan of a reservation of terabytes.
# On a full node the kernel's compaction fails now and then, and it then skips up to 64 attempts.
_MAX_FAILURE_COUNT = 100  # In a row.
_FAILURE_DELAY_S = 0.05
_ENTRY_BYTES = 8  # In /proc/PID/pagemap.
_FLAGS_INDEX = _ENTRY_BYTES - 1 if sys.byteorder == "little" else 0
_DENSE_FLAGS = b"\x81" * (HUGE_PAGE_BYTES // mmap.PAGESIZE)  # Bits 63 and 56: present and exclusive.
# A private, writable mapping of no file.
_MAPPING_PATTERN = re.compile(
    rb"^(\w+)-(\w+) rw.p 0+ 00:00 0\b.*?^Anonymous: +(\d+).*?^AnonHugePages: +(\d+)", re.MULTILINE | re.DOTALL
)


def is_collapse_allowed() -> bool:
    """MADV_COLLAPSE ignores the mode `never`, which is an administrator's decision against huge pages."""
    try:
        mode, size = ((_SETTINGS_DIRECTORY / name).read_text() for name in ("enabled", "hpage_pmd_size"))
    except OSError:
        return False
    return os.geteuid() == 0 and "[never]" not in mode and int(size) == HUGE_PAGE_BYTES


def collapse_memory(pid: int, pidfd: int) -> None:
    """Return at the end of the address space, when the process has ended, or when huge pages stay scarce."""
    failure_count = 0
    with contextlib.suppress(OSError), open(f"/proc/{pid}/pagemap", "rb", buffering=0) as pagemap:
        for start, end in _list_mappings(pid):
            for address, size_bytes in _iterate_dense_ranges(pagemap.fileno(), start, end):
                try:
                    collapse_range(pidfd, address, size_bytes)
                    failure_count = 0
                except OSError as error:
                    if error.errno == errno.EINVAL:  # The mapping forbids it, or the kernel is too old.
                        break
                    if (
                        error.errno == errno.ENOMEM
                        and (failure_count := failure_count + 1) < _MAX_FAILURE_COUNT
                    ):
                        time.sleep(_FAILURE_DELAY_S)
                    elif error.errno != errno.EAGAIN:  # Which means that a page is pinned or locked.
                        raise


def _list_mappings(pid: int) -> list[tuple[int, int]]:
    """Return the aligned part of each mapping that has enough small pages."""
    mappings = []
    for start_text, end_text, total_kib, huge_kib in _MAPPING_PATTERN.findall(read_proc_file(f"{pid}/smaps")):
        start, end = int(start_text, 16), int(end_text, 16)
        small_bytes = 1024 * (int(total_kib) - int(huge_kib))
        if small_bytes >= max(_CALL_BYTES, _MIN_RESIDENT_FRACTION * (end - start)):
            mappings.append((start + -start % HUGE_PAGE_BYTES, end - end % HUGE_PAGE_BYTES))
    return mappings


def _iterate_dense_ranges(pagemap_descriptor: int, start: int, end: int) -> Iterator[tuple[int, int]]:
    """Yield (address, size). Each range is tested just before its use, because the process is running."""
    for address in range(start, end, _CALL_BYTES):
        page_count = min(_CALL_BYTES, end - address) // mmap.PAGESIZE
        entries = os.pread(
            pagemap_descriptor, page_count * _ENTRY_BYTES, address // mmap.PAGESIZE * _ENTRY_BYTES
        )
        if not entries:
            return
        flags = entries[_FLAGS_INDEX::_ENTRY_BYTES]
        is_dense = [
            flags.startswith(_DENSE_FLAGS, index) for index in range(0, len(flags), len(_DENSE_FLAGS))
        ]
        for run in re.finditer(b"\x01+", bytes(is_dense)):
            yield address + run.start() * HUGE_PAGE_BYTES, len(run[0]) * HUGE_PAGE_BYTES
