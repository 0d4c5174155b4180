"""Which processes of a containment hold much memory, and which of them to move into huge pages next."""

import math
import mmap
import os
from collections.abc import Container, Mapping
from dataclasses import dataclass

from nodelease.linux import read_proc_file

MIN_PROCESS_BYTES = 2**26  # A smaller process exits within about 10 ms.
# On average, the machine's memory is copied at most once in this time, which takes under 1% of its cores.
COLLAPSE_PERIOD_S = 300.0

_EXIT_BYTES_PER_MS = 2**24  # In small pages, on several cores.
_MIN_PREDICTED_MS = 64
_MIN_CHANGE_FRACTION = 1 / 8  # Of a process's size, between two passes over it.


def read_machine_bytes() -> int:
    return os.sysconf("SC_PHYS_PAGES") * mmap.PAGESIZE


def read_small_page_bytes() -> int:
    """Return the machine's anonymous memory outside of huge pages."""
    meminfo = read_proc_file("meminfo")
    total_kib, huge_kib = (
        int(meminfo.partition(name)[2].partition(b"kB")[0] or 0)
        for name in (b"\nAnonPages:", b"\nAnonHugePages:")
    )
    return 1024 * (total_kib - huge_kib)


def read_anonymous_bytes(pid: int) -> int:
    """Return 0 for a process that is exiting or has gone. It takes none of the process's locks."""
    fields = read_proc_file(f"{pid}/statm").split()
    return (int(fields[1]) - int(fields[2])) * mmap.PAGESIZE if fields else 0


@dataclass(slots=True)
class LargeProcess:
    size_bytes: int
    is_steady: bool = False  # A process that is still allocating would wait for the locks of each copy.
    collapsed_bytes: int = 0  # Its size at the start of the latest pass.

    @property
    def is_collapse_due(self) -> bool:
        min_change_bytes = max(MIN_PROCESS_BYTES, _MIN_CHANGE_FRACTION * self.size_bytes)
        return self.is_steady and self.size_bytes - self.collapsed_bytes >= min_change_bytes


class MemoryTable:
    def __init__(self, machine_bytes: int, now_s: float) -> None:
        self.processes: dict[int, LargeProcess] = {}
        self._machine_bytes = machine_bytes
        self._budget_bytes = float(machine_bytes)
        self._sampled_at_s = now_s

    def record_sample(self, sizes_bytes: Mapping[int, int], now_s: float) -> None:
        """`sizes_bytes` has the anonymous memory of each process, by pid."""
        refill_bytes = self._machine_bytes * (now_s - self._sampled_at_s) / COLLAPSE_PERIOD_S
        self._budget_bytes, self._sampled_at_s = (
            min(self._budget_bytes + refill_bytes, self._machine_bytes),
            now_s,
        )
        previous_processes, self.processes = self.processes, {}
        for pid, size_bytes in sizes_bytes.items():
            if size_bytes >= MIN_PROCESS_BYTES:
                process = self.processes[pid] = LargeProcess(size_bytes)
                if (previous := previous_processes.get(pid)) is not None:
                    process.is_steady = size_bytes - previous.size_bytes < MIN_PROCESS_BYTES
                    process.collapsed_bytes = min(previous.collapsed_bytes, size_bytes)

    def predict_teardown_ms(self, small_page_bytes: int) -> int:
        """Return 0 or a power of two, so that most heartbeats stay equal. Huge pages count as free."""
        total_bytes = sum(process.size_bytes for process in self.processes.values())
        duration_ms = min(total_bytes, small_page_bytes) / _EXIT_BYTES_PER_MS
        return 1 << round(math.log2(duration_ms)) if duration_ms >= _MIN_PREDICTED_MS else 0

    def take_next_collapse(self, pids: Container[int]) -> int | None:
        """Return the one of `pids` with the most new memory, and charge that to the budget."""
        due = {pid: each for pid, each in self.processes.items() if each.is_collapse_due and pid in pids}
        if not due or self._budget_bytes <= 0:
            return None
        pid = max(due, key=lambda pid: due[pid].size_bytes - due[pid].collapsed_bytes)
        self._budget_bytes -= due[pid].size_bytes - due[pid].collapsed_bytes
        due[pid].collapsed_bytes = due[pid].size_bytes
        return pid
