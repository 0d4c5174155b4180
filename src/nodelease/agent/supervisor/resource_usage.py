"""The CPU time and the peak memory of an attempt.

The supervisor gets those of the main process when it reaps it. The kernel reaps the orphans and discards
their figures, so those are sampled from /proc.
"""

import os
import resource
from collections.abc import Iterable

from msgspec import Struct, field

from nodelease.linux import get_status_field, iterate_descendants, read_proc_file, read_process_stat

_STAT_CPU_TIMES = slice(11, 15)  # Of a process and of the children for which it has waited, in clock ticks.
_RESIDENT_SET_ERROR_KIB = 1024  # The kernel's counters are approximate.


class ResourceUsage(Struct):
    main_cpu_time_s: float | None = None
    orphan_ticks: dict[int, int] = field(default_factory=dict)  # By pid.
    peak_kib: int = 0
    is_peak_complete: bool = True  # False if processes may have been killed without a sample.

    @property
    def cpu_time_s(self) -> float | None:
        if self.main_cpu_time_s is None or not self.orphan_ticks:
            return self.main_cpu_time_s
        return self.main_cpu_time_s + sum(self.orphan_ticks.values()) / os.sysconf("SC_CLK_TCK")

    def add_main_process(self, usage: resource.struct_rusage) -> None:
        """`usage` includes the descendants for which the process has waited."""
        self.main_cpu_time_s = usage.ru_utime + usage.ru_stime
        self.peak_kib = max(self.peak_kib, usage.ru_maxrss)

    def sample_orphans(self, proc_pids: Iterable[int]) -> None:
        for proc_pid in proc_pids:
            if fields := read_process_stat(str(proc_pid)):
                self.orphan_ticks[proc_pid] = sum(map(int, fields[_STAT_CPU_TIMES]))
                self.sample_peaks(proc_pid)

    def sample_peaks(self, root_proc_pid: int) -> None:
        for proc_pid in (root_proc_pid, *iterate_descendants(root_proc_pid)):
            if peak := get_status_field(read_proc_file(f"{proc_pid}/status"), b"VmHWM"):
                self.peak_kib = max(self.peak_kib, int(peak[0]))

    def get_peak_bytes(self) -> int | None:
        """Return None if it is unknown. The kernel counts the supervisor's resident set as a new child's."""
        if not self.is_peak_complete:
            return None
        own_peak_kib = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss + _RESIDENT_SET_ERROR_KIB
        return 1024 * self.peak_kib if self.peak_kib > own_peak_kib else None
