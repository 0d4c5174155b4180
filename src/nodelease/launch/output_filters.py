"""Lets a command's filters finish after its main process has exited, and kills whatever else it has left.

A *filter* is an orphan that reads a named pipe, or whose standard input is a pipe, as in `exec > >(tee log)`.
A shell does not wait for it, so it may still hold output that the command has already written. An orphan with
such a descendant is one too, as in `(cat fifo | gzip > log) &`, unless it feeds that pipe itself.
"""

import contextlib
import os
import signal
import stat

from nodelease.linux import (
    STAT_FLAGS,
    get_status_field,
    iterate_descendants,
    read_file_identity,
    read_proc_file,
    read_process_stat,
)
from nodelease.protocol.clock import read_clock_s

FILTER_TIMEOUT_S = 10.0
FAILED_RANK_FILTER_TIMEOUT_S = 0.5  # The other ranks must end within 2 s of the failure.
FILTER_POLL_INTERVAL_S = 0.02
KILLED_FILTER_ERROR = (
    "a process that read from a pipe was still running after the command's end, and was killed"
)

_PF_EXITING = 0x4
_STAT_STATE, _STAT_USER_TICKS, _STAT_SYSTEM_TICKS = 0, 11, 12
_MAX_STARTUP_TICK_COUNT = 2
_DESCENDANT_STARTUP_TIMEOUT_S = 0.5  # A loop in the background starts processes forever.


class FilterWait:
    """`input_pipe` is the command's own standard input as /proc names it, whose readers are no filters."""

    def __init__(self, *, is_failed_rank: bool, input_pipe: str = "") -> None:
        self.is_ended = False
        self.error = ""  # Why output may be missing.
        self._end_at_s = read_clock_s() + (
            FAILED_RANK_FILTER_TIMEOUT_S if is_failed_rank else FILTER_TIMEOUT_S
        )
        self._startup_end_s = read_clock_s() + _DESCENDANT_STARTUP_TIMEOUT_S
        self._input_pipe = input_pipe
        self._filter_pids: set[int] = set()  # One that closes its input stays a filter.

    def check_orphans(self, orphans: list[tuple[int, int]]) -> None:
        """Take (pid, pid in /proc) of each orphan. Once `is_ended`, the caller kills all that remain."""
        self._filter_pids &= {pid for pid, _ in orphans}
        other_pids = []
        for pid, proc_pid in orphans:
            # In this order, no filter is missed that opens its input or exits between two reads.
            is_starting = _is_starting(proc_pid) or (
                read_clock_s() < self._startup_end_s and any(map(_is_starting, iterate_descendants(proc_pid)))
            )
            is_filter = pid in self._filter_pids or self._is_filter(proc_pid)
            if _is_exiting(proc_pid):
                self._filter_pids.discard(pid)
            elif is_filter:
                self._filter_pids.add(pid)
            elif not is_starting:
                other_pids.append(pid)
        if len(other_pids) == len(orphans) or read_clock_s() >= self._end_at_s:
            self.end_wait()
        for pid in () if self.is_ended else other_pids:  # They may keep a filter's pipe open.
            with contextlib.suppress(OSError):
                os.kill(pid, signal.SIGKILL)

    def end_wait(self) -> None:
        self.is_ended, self.error = True, KILLED_FILTER_ERROR if self._filter_pids else ""

    def _is_filter(self, proc_pid: int) -> bool:
        ignored_pipes, own_paths = {self._input_pipe}, _list_descriptor_paths(proc_pid)
        if any(_is_input_pipe(path, ignored_pipes) for path in own_paths):
            return True
        paths = [path for each in iterate_descendants(proc_pid) for path in _list_descriptor_paths(each)]
        for path in (*own_paths, *paths):
            with contextlib.suppress(OSError):
                if _is_writable(path):
                    ignored_pipes.add(os.readlink(path))
        return any(_is_input_pipe(path, ignored_pipes) for path in paths)


def _list_descriptor_paths(proc_pid: int) -> list[str]:
    directory = f"/proc/{proc_pid}/fd"
    with contextlib.suppress(OSError):
        return [f"{directory}/{name}" for name in os.listdir(directory)]
    return []


def _is_writable(path: str) -> bool:
    return bool(os.lstat(path).st_mode & stat.S_IWUSR)  # The link has the descriptor's access mode.


def _is_input_pipe(path: str, ignored_pipes: set[str]) -> bool:
    """Many daemons hold anonymous pipes, so one of those counts only as the standard input."""
    with contextlib.suppress(OSError):
        if _is_writable(path):
            return False
        if (target := os.readlink(path)).startswith("pipe:"):
            return path.endswith("/0") and target not in ignored_pipes
        identity = read_file_identity(descriptor := os.open(path, os.O_PATH))
        os.close(descriptor)
        return identity is not None and identity.file_type == stat.S_IFIFO
    return False


def list_group_orphans(group_id: int) -> list[tuple[int, int]]:
    """Return (pid, pid in /proc) of each member of the process group whose parent is no member."""
    namespace, members = os.readlink("/proc/self/ns/pid"), {}
    for name in filter(str.isdecimal, os.listdir("/proc")):
        with contextlib.suppress(OSError, IndexError):
            status = read_proc_file(f"{name}/status")
            pid, group, parent = (
                int(get_status_field(status, key)[-1]) for key in (b"NSpid", b"NSpgid", b"PPid")
            )
            if group == group_id and os.readlink(f"/proc/{name}/ns/pid") == namespace:
                members[int(name)] = (pid, parent)
    return [(pid, proc_pid) for proc_pid, (pid, parent) in members.items() if parent not in members]


def _is_starting(proc_pid: int) -> bool:
    """Return whether the process has only just started, and so may not have opened its input yet."""
    fields = read_process_stat(str(proc_pid))
    return (
        bool(fields)
        and fields[_STAT_STATE] in (b"R", b"D")
        and int(fields[_STAT_USER_TICKS]) + int(fields[_STAT_SYSTEM_TICKS]) <= _MAX_STARTUP_TICK_COUNT
    )


def _is_exiting(proc_pid: int) -> bool:
    """Its children, which may be filters, become orphans only afterwards."""
    fields = read_process_stat(str(proc_pid))
    return not fields or bool(int(fields[STAT_FLAGS]) & _PF_EXITING)
