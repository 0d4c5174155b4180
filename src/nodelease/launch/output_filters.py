"""Lets a command's filters finish after its main process has exited, and kills whatever else it has left.

A *filter* is an orphan that reads a named pipe, or whose standard input is a pipe, as in `exec > >(tee log)`.
A shell does not wait for it, so it may still hold output that the command has already written. An orphan with
such a descendant is one too, as in `(cat fifo | gzip > log) &`, unless it feeds that pipe itself.
One that keeps repeating that pipeline is a *loop*. It gets the same time, but its kill fails no command.
"""

import contextlib
import os
import signal
import stat
from collections.abc import Iterable

from nodelease.linux import (
    STAT_FLAGS,
    get_status_field,
    iterate_descendants,
    list_children,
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
UNFINISHED_FILTER_ERROR = (
    f"a process that read from a pipe was killed {FILTER_TIMEOUT_S:g} s after the command's end, so "
    "its files may be incomplete; make the command wait for it or kill it"
)

_PF_EXITING, _PF_SIGNALED = 0x4, 0x400
_STAT_STATE, _STAT_USER_TICKS, _STAT_SYSTEM_TICKS, _STAT_PENDING_SIGNALS = 0, 11, 12, 28
_MAX_STARTUP_TICK_COUNT = 2
_DESCENDANT_STARTUP_TIMEOUT_S = 0.5  # A loop in the background starts processes forever.
_LOOP_PIPELINE_COUNT = 3  # An orphan that runs its first pipeline this often is a loop.


class FilterWait:
    """`input_pipe` is the command's own standard input as /proc names it, whose readers are no filters.

    `unreaped_pid` is that of a main process that is certain to exit, and is passed as an orphan.
    """

    def __init__(self, *, is_failed_rank: bool, input_pipe: str = "", unreaped_pid: int = 0) -> None:
        self.is_ended = False
        self.killed_names: set[str] = set()  # Of the orphans that are killed as no filters.
        self.error = ""  # Why output may be missing.
        self.has_timed_out = False  # A process that reads a pipe has outlasted the timeout.
        self.has_unfinished_file = False  # Such a process has a regular file open for writing.
        self._end_at_s = read_clock_s() + (
            FAILED_RANK_FILTER_TIMEOUT_S if is_failed_rank else FILTER_TIMEOUT_S
        )
        self._startup_end_s = read_clock_s() + _DESCENDANT_STARTUP_TIMEOUT_S
        self._input_pipe = input_pipe
        self._unreaped_pid = unreaped_pid
        self._loops: dict[int, int] = {}  # The pid in /proc by pid.
        self._filter_pids: set[int] = set()  # One that closes its input stays a filter.
        self._reader_pids: set[int] = set()  # Filters whose input is known to come from elsewhere.
        # By orphan, the pipes and the readers' command lines of each of its pipelines.
        self._pipelines: dict[int, list[tuple[set[str], set[bytes]]]] = {}
        self._has_pending_filter = False  # One that has yet to become an orphan or to redirect its input.

    @property
    def has_filter(self) -> bool:
        """Whether the last `check_orphans` has found one."""
        return bool(self._filter_pids) or self._has_pending_filter

    def check_orphans(self, orphans: list[tuple[int, int]], *, may_kill: bool = True) -> None:
        """Take (pid, pid in /proc) of each orphan. Once `is_ended`, the caller kills all that remain."""
        self._filter_pids &= {pid for pid, _ in orphans}
        self._reader_pids &= self._filter_pids
        self._has_pending_filter = False
        self._loops.clear()
        other_orphans = {}
        for pid, proc_pid in orphans:
            # In this order, no filter is missed that opens its input or exits between two reads.
            is_starting = _is_starting(proc_pid) or (
                read_clock_s() < self._startup_end_s and any(map(_is_starting, iterate_descendants(proc_pid)))
            )
            is_filter = self._is_filter(pid, proc_pid)
            self._filter_pids.discard(pid)
            if pid == self._unreaped_pid or is_exiting(proc_pid):
                self._has_pending_filter |= self._has_filter_child(proc_pid)
            elif is_filter:
                self._filter_pids.add(pid)
            elif self._is_loop(pid):
                self._loops[pid] = proc_pid
            elif is_starting:
                self._has_pending_filter |= self._is_starting_reader(proc_pid)
            else:
                other_orphans[pid] = proc_pid
        if self.has_filter:
            other_orphans |= self._loops
        self._record_names(other_orphans.values())
        if len(other_orphans) == len(orphans) or read_clock_s() >= self._end_at_s:
            self.end_wait()
            self._examine_remaining_filters(orphans)
        elif may_kill:
            for pid in other_orphans:  # They may keep a filter's pipe open.
                with contextlib.suppress(OSError):
                    os.kill(pid, signal.SIGKILL)

    def end_wait(self) -> None:
        self.is_ended, self.error = True, KILLED_FILTER_ERROR if self.has_filter else ""
        self._record_names(self._loops.values())

    def _record_names(self, proc_pids: Iterable[int]) -> None:
        names = (read_proc_file(f"{proc_pid}/comm").strip() for proc_pid in proc_pids)
        self.killed_names.update(name.decode(errors="replace") for name in names if name)

    def _examine_remaining_filters(self, orphans: list[tuple[int, int]]) -> None:
        for pid, proc_pid in orphans:
            if pid not in self._filter_pids or self._has_only_own_input(proc_pid):
                continue
            # A subshell without a pipeline may be a loop between two iterations.
            if pid in self._reader_pids or self._read_inputs(proc_pid)[1]:
                self.has_timed_out = True
                for each in (proc_pid, *iterate_descendants(proc_pid)):
                    self.has_unfinished_file |= any(map(_is_output_file, list_descriptor_paths(each)))

    def _has_only_own_input(self, proc_pid: int) -> bool:
        """Return whether its input is a descendant's output, and not the command's output."""
        own_pipes = find_input_pipes(list_descriptor_paths(proc_pid)) - {self._input_pipe}
        paths = _list_descendant_descriptor_paths(proc_pid)
        pipes = own_pipes | (find_input_pipes(paths) - {self._input_pipe})
        if not own_pipes or _has_named_pipe(pipes):
            return False
        return pipes <= find_written_targets(paths)

    def _is_filter(self, pid: int, proc_pid: int) -> bool:
        if pid in self._reader_pids:
            return True
        is_reader, pipes, fed_pipes = self._read_inputs(proc_pid)
        if is_reader:
            self._reader_pids.add(pid)
            return True
        # Once its first process has exited, `cat fifo | gzip` looks like one iteration of a loop.
        pipelines = self._pipelines.setdefault(pid, [])
        if pipes:
            if not pipelines or not pipes & pipelines[-1][0]:
                pipelines.append((set(), set()))
            pipelines[-1][0].update(pipes)
            pipelines[-1][1].update(_read_reader_commands(proc_pid, pipes))
        return not self._is_loop(pid) and (pid in self._filter_pids or not pipes <= fed_pipes)

    def _is_loop(self, pid: int) -> bool:
        # The readers of the first pipeline may have exited before their command lines were read.
        known_commands = [commands for _, commands in self._pipelines[pid] if commands]
        return sum(bool(commands & known_commands[0]) for commands in known_commands) >= _LOOP_PIPELINE_COUNT

    def _has_filter_child(self, proc_pid: int) -> bool:
        for child in list_children(proc_pid):
            is_starting_reader = self._is_starting_reader(child)
            is_reader, pipes, fed_pipes = self._read_inputs(child)
            if is_exiting(child):
                if self._has_filter_child(child):
                    return True
            elif is_starting_reader or is_reader or not pipes <= fed_pipes:
                return True
        return False

    def _is_starting_reader(self, proc_pid: int) -> bool:
        """A shell's child holds its input on another descriptor until it has redirected it."""
        paths = list_descriptor_paths(proc_pid) if _is_starting(proc_pid) else []
        return bool(find_input_pipes(paths, is_any_descriptor=True) - {self._input_pipe})

    def _read_inputs(self, proc_pid: int) -> tuple[bool, set[str], set[str]]:
        """Return whether the process has an input pipe or a descendant has a named one, the input pipes of
        the descendants, and the targets that any of them writes to."""
        own_paths = list_descriptor_paths(proc_pid)
        if find_input_pipes(own_paths) - {self._input_pipe}:
            return True, set(), set()
        paths = _list_descendant_descriptor_paths(proc_pid)
        pipes = find_input_pipes(paths) - {self._input_pipe}
        return _has_named_pipe(pipes), pipes, find_written_targets(own_paths + paths)


def _has_named_pipe(pipes: set[str]) -> bool:
    return any(not pipe.startswith("pipe:") for pipe in pipes)


def _read_reader_commands(proc_pid: int, pipes: set[str]) -> set[bytes]:
    """Return the command lines of the descendants whose standard input is one of `pipes`."""
    pids = (
        each for each in iterate_descendants(proc_pid) if find_input_pipes([f"/proc/{each}/fd/0"]) & pipes
    )
    return {read_proc_file(f"{each}/cmdline") for each in pids} - {b""}


def find_written_targets(paths: list[str]) -> set[str]:
    targets = set()
    for path in paths:
        with contextlib.suppress(OSError):
            if _is_writable(path):
                targets.add(os.readlink(path))
    return targets


def _list_descendant_descriptor_paths(proc_pid: int) -> list[str]:
    return [path for each in iterate_descendants(proc_pid) for path in list_descriptor_paths(each)]


def list_descriptor_paths(proc_pid: int) -> list[str]:
    directory = f"/proc/{proc_pid}/fd"
    with contextlib.suppress(OSError):
        return [f"{directory}/{name}" for name in os.listdir(directory)]
    return []


def _is_writable(path: str) -> bool:
    return bool(os.lstat(path).st_mode & stat.S_IWUSR)  # The link has the descriptor's access mode.


def _has_file_type(path: str, file_type: int) -> bool:
    identity = read_file_identity(descriptor := os.open(path, os.O_PATH))
    os.close(descriptor)
    return identity is not None and identity.file_type == file_type


def _is_output_file(path: str) -> bool:
    with contextlib.suppress(OSError):
        return _is_writable(path) and _has_file_type(path, stat.S_IFREG)
    return False


def find_input_pipes(paths: list[str], *, is_any_descriptor: bool = False) -> set[str]:
    """Many daemons hold anonymous pipes, so by default one of those counts only as the standard input."""
    pipes = set()
    for path in paths:
        with contextlib.suppress(OSError):
            if _is_writable(path):
                continue
            if (target := os.readlink(path)).startswith("pipe:"):
                if is_any_descriptor or path.endswith("/0"):
                    pipes.add(target)
                continue
            if _has_file_type(path, stat.S_IFIFO):
                pipes.add(target)
    return pipes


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


def is_exiting(proc_pid: int) -> bool:
    """Its children, which may be filters, become orphans only afterwards."""
    fields = read_process_stat(str(proc_pid))
    return not fields or bool(int(fields[STAT_FLAGS]) & _PF_EXITING) or _has_fatal_signal(fields)


def is_killed(proc_pid: int) -> bool:
    """Return whether a signal, or the exit of another thread, is ending the process's first thread."""
    return bool(fields := read_process_stat(str(proc_pid))) and _has_fatal_signal(fields)


def _has_fatal_signal(fields: list[bytes]) -> bool:
    is_pending = int(fields[_STAT_PENDING_SIGNALS]) >> (signal.SIGKILL - 1) & 1
    return bool(is_pending or int(fields[STAT_FLAGS]) & _PF_SIGNALED)
