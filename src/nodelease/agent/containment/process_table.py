"""The supervisor's view of a containment's processes.

A `pid` is one of the supervisor's PID namespace, and a `proc_pid` is a pid as its /proc shows it.
"""

import contextlib
import errno
import os
import threading
import time
from collections.abc import Iterable, Iterator

from msgspec import Struct

from nodelease.agent.process_tags import (
    MAX_DAEMON_TAG_OFFSET,
    count_lowerings,
    lower_hard_tag,
    read_attempt_tag,
    read_tags,
    set_attempt_tag,
)
from nodelease.linux import (
    PF_FORKNOEXEC,
    STAT_FLAGS,
    get_status_field,
    iterate_descendants,
    list_proc_directory,
    list_thread_ids,
    open_proc_path,
    read_proc_file,
    read_proc_link,
    read_process_stat,
)

_READ_BYTES = 2**14
_MAX_SWEEP_ROUND_COUNT = 100
# Among the fields after the name.
_STAT_PARENT, _STAT_CHILD_FAULTS, _STAT_VIRTUAL_SIZE, _STAT_EXIT_CODE = 1, 8, 20, 49


def send_signal(pid: int, signal_number: int) -> None:
    try:  # noqa: SIM105 (`contextlib.suppress` costs more than the call.)
        os.kill(pid, signal_number)
    except OSError:
        pass


def has_ended(proc_pid: int) -> bool:
    """Return whether each thread has left user space for good. Freeing the memory may take much longer."""
    if b"\nVmSize:" in read_proc_file(f"{proc_pid}/status"):
        return False
    paths = (f"{proc_pid}/task/{thread_id}/status" for thread_id in list_thread_ids(proc_pid))
    return not any(b"\nVmSize:" in read_proc_file(path) for path in paths)


def is_stopped(proc_pid: int) -> bool:
    return get_status_field(read_proc_file(f"{proc_pid}/status"), b"State")[:1] == [b"T"]


def read_thread_states(proc_pid: int) -> set[bytes]:
    """A thread in state R runs or waits for a core. One in state D waits for a disk or a lock."""
    paths = (f"{proc_pid}/task/{thread_id}" for thread_id in list_thread_ids(proc_pid))
    return {state for path in paths for state in read_process_stat(path)[:1]}


def read_cpu_time_s(pid: int) -> float:
    """Return the exact sum over the process's present and former threads, or 0 if it does not exist."""
    with contextlib.suppress(OSError):
        if pid:  # To the kernel, 0 is the caller.
            return time.clock_gettime(~pid << 3 | 2)  # As clock_getcpuclockid(3) computes it.
    return 0.0


def may_succeed(proc_pid: int) -> bool:
    """Return whether the process exists, and /proc shows no nonzero exit status for it."""
    return read_process_stat(str(proc_pid))[_STAT_EXIT_CODE : _STAT_EXIT_CODE + 1] == [b"0"]


def has_executed(proc_pid: int) -> bool:
    """Return whether the process has completed an execve since its fork."""
    fields = read_process_stat(str(proc_pid))
    return bool(fields) and not int(fields[STAT_FLAGS]) & PF_FORKNOEXEC


def read_child_faults(proc_pid: int) -> bytes:
    """The kernel adds a reaped child's page faults to its parent's record, and every program has some."""
    return b"".join(read_process_stat(str(proc_pid))[_STAT_CHILD_FAULTS : _STAT_CHILD_FAULTS + 1])


def read_last_child() -> int:
    """Return the `proc_pid` of the calling thread's youngest child, or raise OSError."""
    if not (proc_pids := read_proc_file("thread-self/children", ignored_errors=()).split()):
        raise ProcessLookupError("the child has exited")
    return int(proc_pids[-1])


def read_exit_code(proc_pid: int) -> int | None:
    """Return the exit code of a process that has ended but cannot be reaped yet, if /proc shows it."""
    try:
        read_proc_link(f"{proc_pid}/ns/user")  # Without this permission, every exit code reads as 0.
    except OSError:
        return None
    if not has_ended(proc_pid):
        return None
    threads = [read_process_stat(f"{proc_pid}/task/{thread_id}") for thread_id in list_thread_ids(proc_pid)]
    if not threads or not all(fields and fields[_STAT_VIRTUAL_SIZE] == b"0" for fields in threads):
        return None
    return os.waitstatus_to_exitcode(max(int(fields[_STAT_EXIT_CODE]) for fields in threads))


def read_parent(proc_pid: int) -> int:
    """Return its `proc_pid`, or 0 if the process has gone."""
    return int(b"".join(read_process_stat(str(proc_pid))[_STAT_PARENT : _STAT_PARENT + 1]) or 0)


def _read_last_pid() -> int:
    return int(read_proc_file("loadavg", ignored_errors=()).split()[-1])


class Process(Struct, frozen=True):
    pid: int
    proc_pid: int
    group_id: int


class ProcessTable:
    """Create it in the thread that has started the init. That fails without CONFIG_PROC_CHILDREN."""

    def __init__(self, init_proc_pid: int, daemon_tag: int, resources: contextlib.ExitStack) -> None:
        self._init_proc_pid, self._resources = init_proc_pid, resources
        self._thread_descriptors: dict[int, int] = {}  # Of each thread's list of children, by thread id.
        self.add_current_thread()
        self._adopted_descriptor = self._open_listing(f"{init_proc_pid}/task/{init_proc_pid}")
        self._own_proc_pid = int(read_proc_link("self"))
        self._is_proc_private, self._depth = self._own_proc_pid == 1, 0
        if not self._is_proc_private:
            self._depth = len(get_status_field(read_proc_file("self/status"), b"NSpid")) - 1
        self._attempt_tags: dict[int, int] = {}  # By the hard value of the attempt's RLIMIT_LOCKS.
        self._daemon_tag = daemon_tag

    @property
    def has_tags_for_next_grant(self) -> bool:
        return count_lowerings(self._daemon_tag) < MAX_DAEMON_TAG_OFFSET // 2

    def tag_children(self, tag: int) -> None:
        """Give the attempt tag `tag` to the children that are started from now on."""
        set_attempt_tag(tag)
        if (start_count := count_lowerings(self._daemon_tag) + 1) < MAX_DAEMON_TAG_OFFSET:
            self._attempt_tags[lower_hard_tag()] = tag
        elif start_count == MAX_DAEMON_TAG_OFFSET:
            lower_hard_tag()  # All further attempts share this value.

    def get_attempt_tag(self, proc_pid: int) -> int | None:
        """Return the tag with which the process's attempt started, even if its soft limit has changed."""
        return None if (tags := read_tags(proc_pid)) is None else self._attempt_tags.get(tags[1], tags[0])

    def read_orphan_tag(self, proc_pid: int) -> int | None:
        """Like `get_attempt_tag`, but it raises OSError if /proc cannot be read."""
        if (tag := self.get_attempt_tag(proc_pid)) is None:
            with contextlib.suppress(FileNotFoundError, PermissionError, ProcessLookupError):
                os.close(open_proc_path(f"{proc_pid}/limits"))
            return self.get_attempt_tag(proc_pid)
        return tag

    def remove_unused_tags(self, used_tags: set[int]) -> None:
        self._attempt_tags = {limit: tag for limit, tag in self._attempt_tags.items() if tag in used_tags}

    def add_current_thread(self) -> None:
        """A thread must call it before it starts a process. It may raise OSError."""
        if (thread_id := threading.get_ident()) not in self._thread_descriptors:
            self._thread_descriptors[thread_id] = self._open_listing("thread-self")

    def list_adopted(self) -> set[int]:
        """Return the `proc_pid` of the init's children.

        The kernel reaps them at any time, and the listing can then skip others. So it is complete only if all
        of its processes still exist afterwards.
        """
        return set(map(int, _read_listing(self._adopted_descriptor).split()))

    def list_orphans(self, adopted_proc_pids: set[int], known_pids: set[int]) -> list[tuple[int, int]]:
        """Return (pid, proc_pid) of those, and of the children besides `known_pids`, as from CLONE_PARENT."""
        if self._is_proc_private:
            listing = b"".join(map(_read_listing, self._thread_descriptors.values()))
            return [(pid, pid) for pid in set(map(int, listing.split())) - known_pids | adopted_proc_pids]
        adopted = filter(None, map(self._read_process, adopted_proc_pids))
        children = [child for child in self._list_children() if child[0] not in known_pids]
        return children + [(each.pid, each.proc_pid) for each in adopted]

    def find_child(self, thread_id: int, tag: int) -> int:
        """Return the pid of the thread's child that has the attempt tag `tag`, or 0."""
        for pid, proc_pid in self._read_children(self._thread_descriptors[thread_id]):
            if proc_pid != self._init_proc_pid and read_attempt_tag(proc_pid) == tag:
                return pid
        return 0

    def get_proc_pid(self, child_pid: int) -> int:
        """Return 0 if the child has been reaped."""
        return child_pid if self._is_proc_private else dict(self._list_children()).get(child_pid, 0)

    def get_proc_pids(self, child_pids: Iterable[int]) -> dict[int, int]:
        return {pid: pid for pid in child_pids} if self._is_proc_private else dict(self._list_children())

    def list_processes(self) -> list[Process]:
        """Return those of the commands. The supervisor and its inits have the keeper's group, 0."""
        proc_pids: Iterable[int] = iterate_descendants(self._own_proc_pid)
        with contextlib.suppress(OSError):
            if self._is_proc_private:
                proc_pids = map(int, filter(str.isdecimal, list_proc_directory("")))
        return [process for process in map(self._read_process, proc_pids) if process and process.group_id]

    def sweep_processes(self) -> Iterator[tuple[int, int]]:
        """Yield (pid, proc_pid) of the commands' processes, and then of each new one, or raise OSError.

        Exits cannot hide a process: each that exists at the end has been yielded, or its parent has been. The
        same holds for those that still exist when the caller examines them, before it takes the next.
        """
        if self._is_proc_private:
            last_pid = _read_last_pid()
            pids: Iterable[int] = map(int, filter(str.isdecimal, list_proc_directory("")))
            for _ in range(_MAX_SWEEP_ROUND_COUNT):
                yield from (
                    (each.pid, each.pid) for each in map(self._read_process, pids) if each and each.group_id
                )
                first_pid, last_pid = last_pid + 1, _read_last_pid()
                if last_pid + 1 < first_pid:  # The counter has wrapped around.
                    break
                if not (pids := range(first_pid, last_pid + 1)):
                    return
        raise OSError(errno.EAGAIN, "processes have exited during each listing")

    def _open_listing(self, thread_path: str) -> int:
        self._resources.callback(os.close, descriptor := open_proc_path(f"{thread_path}/children"))
        return descriptor

    def _list_children(self) -> list[tuple[int, int]]:
        return [child for each in self._thread_descriptors.values() for child in self._read_children(each)]

    def _read_children(self, descriptor: int) -> list[tuple[int, int]]:
        proc_pids = map(int, _read_listing(descriptor).split())
        return [(each.pid, each.proc_pid) for each in map(self._read_process, proc_pids) if each is not None]

    def _read_process(self, proc_pid: int) -> Process | None:
        if self._is_proc_private:
            try:
                return Process(proc_pid, proc_pid, os.getpgid(proc_pid))
            except ProcessLookupError:
                return None
        status = read_proc_file(f"{proc_pid}/status")
        pids, group_ids = get_status_field(status, b"NSpid"), get_status_field(status, b"NSpgid")
        if len(pids) <= self._depth or not int(pids[self._depth]):
            return None
        return Process(int(pids[self._depth]), proc_pid, int(group_ids[self._depth]))


def _read_listing(descriptor: int) -> bytes:
    listing = b""
    try:
        while data := os.pread(descriptor, _READ_BYTES, len(listing)):
            listing += data
    except ProcessLookupError:  # The thread has exited.
        pass
    return listing
