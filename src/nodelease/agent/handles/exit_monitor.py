"""Watches the killed processes of a containment exit, so that a slow node is not taken for a dead one."""

from typing import NamedTuple

from nodelease.agent.containment.process_table import read_cpu_time_s
from nodelease.linux import iterate_descendants, read_proc_file

# Less CPU time than this is no progress: a process that polls a hung server uses some too.
_MIN_CPU_TIME_S = 0.01
# Forked processes free their shared pages only with the last exit, so a smaller fraction shows no rate.
_MIN_FREED_FRACTION = 0.1


class ExitProgress(NamedTuple):
    estimate_s: float | None  # Until the node is empty.


def read_anonymous_memory_kib() -> int:
    """An exiting process shows no resident set any more, so only the machine's total can be followed."""
    return int(read_proc_file("meminfo").partition(b"\nAnonPages:")[2].partition(b"kB")[0] or 0)


class ExitMonitor:
    """`baseline_kib` is the `read_anonymous_memory_kib` of the empty node."""

    def __init__(self, supervisor_pid: int, baseline_kib: int, now_s: float) -> None:
        self._supervisor_pid = supervisor_pid
        self._baseline_kib = baseline_kib
        self._start_s = now_s
        self._start_kib = read_anonymous_memory_kib()
        self._cpu_times_s = self._read_cpu_times()

    def measure_progress(self, now_s: float) -> ExitProgress | None:
        """Return None unless a process has gone or has used CPU time since the previous progress."""
        previous_times_s, cpu_times_s = self._cpu_times_s, self._read_cpu_times()
        used_s = sum(time_s - previous_times_s.get(pid, time_s) for pid, time_s in cpu_times_s.items())
        if used_s < _MIN_CPU_TIME_S and cpu_times_s.keys() == previous_times_s.keys():
            return None
        self._cpu_times_s = cpu_times_s
        memory_kib = read_anonymous_memory_kib()
        freed_kib, remaining_kib = self._start_kib - memory_kib, memory_kib - self._baseline_kib
        is_rate_known = freed_kib >= _MIN_FREED_FRACTION * (freed_kib + remaining_kib)
        if used_s < _MIN_CPU_TIME_S or remaining_kib <= 0 or not is_rate_known:
            return ExitProgress(None)
        return ExitProgress(remaining_kib / freed_kib * (now_s - self._start_s))

    def _read_cpu_times(self) -> dict[int, float]:
        pids = iterate_descendants(self._supervisor_pid)
        return {pid: time_s for pid in pids if (time_s := read_cpu_time_s(pid))}
