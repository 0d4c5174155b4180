"""The CPU time and the peak memory of an attempt, from the processes that its init has reaped."""

import resource

from msgspec import Struct

_RESIDENT_SET_ERROR_KIB = 1024  # The kernel's counters are approximate.


class ResourceUsage(Struct):
    cpu_time_s: float | None = None
    peak_kib: int = 0
    # A process that may belong to the attempt, and is not counted, may have had a resident set of this size.
    uncounted_peak_kib: float = 0

    def add_process(self, usage: resource.struct_rusage) -> None:
        """`usage` includes the descendants for which the process has waited."""
        self.cpu_time_s = (self.cpu_time_s or 0.0) + usage.ru_utime + usage.ru_stime
        self.peak_kib = max(self.peak_kib, usage.ru_maxrss)

    def get_peak_bytes(self) -> int | None:
        """Return None if it is unknown. The kernel counts the init's resident set as that of a new child."""
        init_peak_kib = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss + _RESIDENT_SET_ERROR_KIB
        return 1024 * self.peak_kib if self.peak_kib > max(init_peak_kib, self.uncounted_peak_kib) else None
