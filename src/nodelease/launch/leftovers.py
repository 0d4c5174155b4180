"""Ends the processes that a command has left when its main process exits.

Those in its process group get `GROUP_TIMEOUT_S` to finish. *Readers* of a pipe, such as the `tee` of
`exec > >(tee log)`, may hold output of the command. They get `READER_TIMEOUT_S` more, in which they see the
end of their input, and only the kill of a reader fails the command. A kill that cuts the wait short leaves no
success. See journal/leftover-processes.md.

Only *orphans* are killed, so a process is never killed before its parent, which could act on that.
"""

import contextlib
import functools
import os
import resource
import signal
from collections.abc import Iterable, Iterator
from typing import NamedTuple

from nodelease.launch.descriptors import GONE_ERRORS, list_pipe_ends
from nodelease.linux import (
    PF_FORKNOEXEC,
    STAT_FLAGS,
    get_status_field,
    list_proc_directory,
    read_proc_file,
    read_process_stat,
)
from nodelease.protocol.clock import read_clock_s

REMOTE_SHELL_NAME = "nodelease-rsh"  # As /proc shows it.
GROUP_TIMEOUT_S = 10.0
READER_TIMEOUT_S = 2.0
FAILED_RANK_READER_TIMEOUT_S = 0.5  # The other ranks must end within 2 s of the failure.
KILLED_READER_ERROR = (
    "a process that read from a pipe was still running after the command's end, and was killed"
)
UNFINISHED_READER_ERROR = (
    "a process that read from a pipe was killed after the command's end, so its files may be incomplete; "
    "make the command wait for it or kill it"
)

_MIN_CHECK_INTERVAL_S, _MAX_CHECK_INTERVAL_S = 0.005, 0.25
_MAX_NAME_COUNT = 4
_RLIMIT_LOCKS = 10
_PF_EXITING, _PF_SIGNALED = 0x4, 0x400
_STAT_STATE, _STAT_PENDING_SIGNALS = 0, 28


class Orphan(NamedTuple):
    pid: int
    proc_pid: int  # As /proc shows it.


class LeftoverWait:
    """`input_pipe` is the command's own standard input as /proc names it, which makes no process a reader.

    The methods that take orphans raise OSError if /proc cannot be read. The caller then repeats the call, or
    calls `handle_error`.
    """

    def __init__(
        self, group_id: int, *, is_failed_rank: bool = False, is_signalled: bool = False, input_pipe: str = ""
    ) -> None:
        self.is_ended = False  # The caller then kills whatever remains.
        self.is_cut_short = False  # It has ended before its timeout, while an awaited process ran.
        self.has_killed_reader = False
        self.check_at_s = self._started_at_s = read_clock_s()
        self._group_id, self._input_pipe = group_id, input_pipe
        self._group_end_s = self._started_at_s + (0.0 if is_failed_rank or is_signalled else GROUP_TIMEOUT_S)
        self._reader_timeout_s = GROUP_TIMEOUT_S if is_signalled else READER_TIMEOUT_S
        if is_failed_rank:
            self._reader_timeout_s = FAILED_RANK_READER_TIMEOUT_S
        self._reader_end_s: float | None = None  # It counts from the first check after `_group_end_s`.
        self.checked_orphans: set[Orphan] | None = None  # Of the latest check.
        self._readers: set[int] = set()  # Pids in /proc. One that closes its input stays a reader.
        self._killed_names: set[str] = set()
        self._inspection_error = ""

    @property
    def reason(self) -> str:
        if self._inspection_error:
            return f"background processes were killed without an inspection: {self._inspection_error}"
        names = ", ".join(map(repr, sorted(self._killed_names)[:_MAX_NAME_COUNT]))
        return names and f"background processes were killed after its exit: {names}"

    def list_step_orphans(self, rank_tag: int, *, is_remote_shell: bool) -> set[Orphan]:
        """Outside the group of a step's rank, only readers count, and daemons stay alive.

        The rank leads a session. A process that has left it is recognized by `rank_tag`; see `set_rank_tag`.
        A remote shell's daemon must be a reader itself, because an MPI launcher's has ranks that read pipes.
        """
        orphans = set()
        for orphan, session_id in _list_adopted_processes():
            proc_pid = orphan.proc_pid
            if session_id == self._group_id:
                is_awaited = _get_group_id(orphan.pid) == self._group_id or self._has_reader(proc_pid)
            else:  # A busy daemon can resemble a shell's new child, which `_readers` does not record.
                tree = [proc_pid] if is_remote_shell else _iterate_tree(proc_pid)
                is_awaited = _read_rank_tag(proc_pid) == b"%d" % rank_tag and not self._readers.isdisjoint(
                    [each for each in tree if self._is_reader(each)]
                )
            if is_awaited:
                orphans.add(orphan)
        return orphans

    def check_orphans(self, orphans: set[Orphan]) -> None:
        """Call it at `check_at_s`, and whenever a process may have exited."""
        now_s = read_clock_s()
        if orphans == self.checked_orphans and now_s < self.check_at_s:
            return
        if not orphans or (self._reader_end_s is not None and now_s >= self._reader_end_s):
            self.end_wait(orphans)
            return
        if self.checked_orphans is None:
            for orphan in orphans:
                self._has_reader(orphan.proc_pid)
        for orphan in orphans:
            if now_s >= self._group_end_s:
                is_spared = self._is_reader(orphan.proc_pid)
            else:
                is_spared = _get_group_id(orphan.pid) == self._group_id or self._has_reader(orphan.proc_pid)
            if not is_spared:
                self._record_name(orphan)
                with contextlib.suppress(OSError):
                    os.kill(orphan.pid, signal.SIGKILL)
        self.checked_orphans = orphans
        self._schedule_check(now_s)

    def end_wait(self, orphans: Iterable[Orphan]) -> None:
        for orphan in orphans:
            self.has_killed_reader |= self._has_reader(orphan.proc_pid)
            self._record_name(orphan)
        self.is_ended = True

    def cut_short(self, orphans: set[Orphan]) -> None:
        """The caller is about to kill every process."""
        proc_pids = (proc_pid for orphan in orphans for proc_pid in _iterate_tree(orphan.proc_pid))
        self.is_cut_short |= any(
            self._is_group_member(proc_pid) or self._is_reader(proc_pid) for proc_pid in proc_pids
        )
        self.end_wait(orphans)

    def handle_error(self, error: OSError, *, is_final: bool = False) -> None:
        """Nothing is killed while the inspection fails. At the end, any process may be a reader."""
        now_s = read_clock_s()
        if is_final or (self._reader_end_s is not None and now_s >= self._reader_end_s):
            self.is_ended = self.has_killed_reader = True
            self.is_cut_short = is_final
            self._inspection_error = error.strerror or str(error)
        self._schedule_check(now_s)

    def _schedule_check(self, now_s: float) -> None:
        if self._reader_end_s is None and now_s >= self._group_end_s:
            self._started_at_s, self._reader_end_s = now_s, now_s + self._reader_timeout_s
        interval_s = min(max((now_s - self._started_at_s) / 4, _MIN_CHECK_INTERVAL_S), _MAX_CHECK_INTERVAL_S)
        self.check_at_s = min(now_s + interval_s, self._reader_end_s or self._group_end_s)

    def _record_name(self, orphan: Orphan) -> None:
        """Open MPI starts each remote shell in a new process group, and does not wait for its exit."""
        name, fields = _read_stat(orphan.proc_pid)
        is_launcher_shell = name == REMOTE_SHELL_NAME and _get_group_id(orphan.pid) != self._group_id
        if not _is_exiting(fields) and not is_launcher_shell:
            self._killed_names.add(name)

    def _is_group_member(self, proc_pid: int) -> bool:
        """A process counts until all of its threads are exiting."""
        group_ids = get_status_field(_read_file(f"{proc_pid}/status"), b"NSpgid")[_read_namespace_index() :]
        return group_ids[:1] == [b"%d" % self._group_id] and not all(
            _is_exiting(_read_stat(path)[1]) for path in _list_thread_paths(proc_pid)
        )

    def _has_reader(self, proc_pid: int) -> bool:
        """Examine the process and each of its descendants."""
        return sum(map(self._is_reader, _iterate_tree(proc_pid))) > 0

    def _is_reader(self, proc_pid: int) -> bool:
        """Daemons hold many anonymous pipes, so one of those counts only as the standard input."""
        _, fields = _read_stat(proc_pid)
        if _is_exiting(fields):
            return False
        if proc_pid in self._readers:
            return True
        try:
            ends = [end for end in list_pipe_ends(proc_pid) if not end.is_writable]
        except PermissionError:  # A program such as `sudo` or `ssh-agent`, or one that has just exited.
            return self._is_group_member(proc_pid)
        ends = [end for end in ends if end.name != self._input_pipe]
        if any(end.descriptor == 0 or end.is_named for end in ends):
            self._readers.add(proc_pid)
            return True
        # A shell's child holds its input on another descriptor until it has had a core.
        return bool(ends and fields[_STAT_STATE] in (b"R", b"D") and int(fields[STAT_FLAGS]) & PF_FORKNOEXEC)


def set_rank_tag(tag: int) -> None:
    """Tag this process and its descendants by the soft RLIMIT_LOCKS. The supervisor uses the hard one."""
    resource.setrlimit(_RLIMIT_LOCKS, (tag, resource.getrlimit(_RLIMIT_LOCKS)[1]))


def _read_rank_tag(proc_pid: int) -> bytes:
    return b"".join(_read_file(f"{proc_pid}/limits").partition(b"Max file locks")[2].split()[:1])


@functools.cache
def _read_namespace_index() -> int:
    """Return the index of the caller's PID namespace in the fields `NSpid` and `NSpgid` of /proc."""
    return len(get_status_field(_read_file("self/status"), b"NSpid")) - 1


def _list_adopted_processes() -> Iterator[tuple[Orphan, int]]:
    """Yield each child of the caller's init with its session id. /proc may be an outer namespace's."""
    index, init_pids = _read_namespace_index(), [1]
    if index:  # The caller's parent is the supervisor, whose other inits have no children.
        siblings = _list_children(int(get_status_field(_read_file("self/status"), b"PPid")[0]))
        init_pids = [each for each in siblings if _read_namespace_pids(each)[index:] == [b"1"]]
    for proc_pid in [child for init_pid in init_pids for child in _list_children(init_pid)]:
        pids = _read_namespace_pids(proc_pid) if index else [b"%d" % proc_pid]
        with contextlib.suppress(ProcessLookupError):
            if pids:
                yield Orphan(pid := int(pids[index]), proc_pid), os.getsid(pid)


def _read_namespace_pids(proc_pid: int) -> list[bytes]:
    return get_status_field(_read_file(f"{proc_pid}/status"), b"NSpid")


def is_exiting(proc_pid: int) -> bool:
    """Its children become orphans only afterwards."""
    return _is_exiting(read_process_stat(str(proc_pid)))


def is_killed(proc_pid: int) -> bool:
    """Return whether a signal, or the exit of another thread, is ending the process's first thread."""
    return bool(fields := read_process_stat(str(proc_pid))) and _has_fatal_signal(fields)


def _is_exiting(fields: list[bytes]) -> bool:
    return not fields or bool(int(fields[STAT_FLAGS]) & _PF_EXITING) or _has_fatal_signal(fields)


def _has_fatal_signal(fields: list[bytes]) -> bool:
    is_pending = int(fields[_STAT_PENDING_SIGNALS]) >> (signal.SIGKILL - 1) & 1
    return bool(is_pending or int(fields[STAT_FLAGS]) & _PF_SIGNALED)


def _get_group_id(pid: int) -> int:
    with contextlib.suppress(ProcessLookupError):
        return os.getpgid(pid)
    return 0


def _iterate_tree(proc_pid: int) -> Iterator[int]:
    proc_pids = [proc_pid]
    while proc_pids:
        yield (parent := proc_pids.pop())
        proc_pids += _list_children(parent)


def _list_thread_paths(proc_pid: int) -> list[str]:
    with contextlib.suppress(*GONE_ERRORS):
        return [f"{proc_pid}/task/{name}" for name in list_proc_directory(f"{proc_pid}/task")]
    return []


def _list_children(proc_pid: int) -> list[int]:
    listings = (_read_file(f"{path}/children") for path in _list_thread_paths(proc_pid))
    return [int(child) for listing in listings for child in listing.split()]


def _read_stat(proc_pid: int | str) -> tuple[str, list[bytes]]:
    """Return the process's name, and the fields after it."""
    head, _, tail = _read_file(f"{proc_pid}/stat").rpartition(b")")
    return head.partition(b"(")[2].decode(errors="replace"), tail.split()


def _read_file(path: str) -> bytes:
    """A lack of descriptors or memory is not taken for a process's exit."""
    return read_proc_file(path, GONE_ERRORS)
