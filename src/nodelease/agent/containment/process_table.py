"""An init's view of the processes in its PID namespace. A `proc_pid` is a pid as /proc shows it."""

import contextlib
import os
import signal
import threading
import time

from msgspec import Struct

from nodelease.agent.process_tags import (
    MAX_DAEMON_TAG_OFFSET,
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
    list_thread_ids,
    read_proc_file,
    read_process_stat,
)

_READ_BYTES = 2**14
_STAT_CHILD_FAULTS, _STAT_VIRTUAL_SIZE, _STAT_EXIT_CODE = 8, 20, 49  # Among the fields after the name.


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
        return time.clock_gettime(~pid << 3 | 2)  # As clock_getcpuclockid(3) computes it.
    return 0.0


def may_succeed(proc_pid: int) -> bool:
    """Return whether the process exists, and /proc shows no nonzero exit status for it."""
    return read_process_stat(str(proc_pid))[_STAT_EXIT_CODE : _STAT_EXIT_CODE + 1] == [b"0"]


def has_executed(proc_pid: int) -> bool:
    """Return whether the process has completed an execve since its fork."""
    fields = read_process_stat(str(proc_pid))
    return bool(fields) and not int(fields[STAT_FLAGS]) & PF_FORKNOEXEC


def has_reaped_child(proc_pid: int) -> bool:
    """The kernel adds a reaped child's page faults to its parent's record, and every program has some."""
    return read_process_stat(str(proc_pid))[_STAT_CHILD_FAULTS : _STAT_CHILD_FAULTS + 1] != [b"0"]


def read_exit_code(proc_pid: int) -> int | None:
    """Return the exit code of a process that has ended but cannot be reaped yet, if /proc shows it."""
    try:
        os.readlink(f"/proc/{proc_pid}/ns/user")  # Without this permission, every exit code reads as 0.
    except OSError:
        return None
    if not has_ended(proc_pid):
        return None
    threads = [read_process_stat(f"{proc_pid}/task/{thread_id}") for thread_id in list_thread_ids(proc_pid)]
    if not threads or not all(fields and fields[_STAT_VIRTUAL_SIZE] == b"0" for fields in threads):
        return None
    return os.waitstatus_to_exitcode(max(int(fields[_STAT_EXIT_CODE]) for fields in threads))


class Process(Struct, frozen=True):
    pid: int
    proc_pid: int
    group_id: int


class ProcessTable:
    """Create it after /proc is mounted. That fails on a kernel without CONFIG_PROC_CHILDREN."""

    def __init__(self) -> None:
        # The main thread's comes last, because it adopts the children of a thread that exits.
        self._children_descriptors = [os.open("/proc/thread-self/children", os.O_RDONLY)]
        self._thread_descriptors = {threading.get_ident(): self._children_descriptors[0]}
        self._own_proc_pid = int(os.readlink("/proc/self"))
        self._is_proc_private = self._own_proc_pid == 1
        self._depth = len(get_status_field(read_proc_file("self/status"), b"NSpid")) - 1
        self._attempt_tags: dict[int, int] = {}  # By the hard value of the attempt's RLIMIT_LOCKS.
        self._start_count = 0

    def tag_children(self, tag: int) -> None:
        """Give the attempt tag `tag` to the children that are started from now on."""
        set_attempt_tag(tag)
        self._start_count += 1
        if self._start_count < MAX_DAEMON_TAG_OFFSET:
            self._attempt_tags[lower_hard_tag()] = tag
        elif self._start_count == MAX_DAEMON_TAG_OFFSET:
            lower_hard_tag()  # All further attempts share this value.

    def get_attempt_tag(self, proc_pid: int) -> int | None:
        """Return the tag with which the process's attempt started, even if its soft limit has changed."""
        return None if (tags := read_tags(proc_pid)) is None else self._attempt_tags.get(tags[1], tags[0])

    def read_child_tag(self, proc_pid: int) -> int | None:
        """Like `get_attempt_tag` for an unreaped child, but it raises OSError if /proc cannot be read."""
        if (tag := self.get_attempt_tag(proc_pid)) is None:
            with contextlib.suppress(FileNotFoundError, PermissionError):
                os.close(os.open(f"/proc/{proc_pid}/limits", os.O_RDONLY))
            return self.get_attempt_tag(proc_pid)
        return tag

    def remove_unused_tags(self, used_tags: set[int]) -> None:
        self._attempt_tags = {limit: tag for limit, tag in self._attempt_tags.items() if tag in used_tags}

    def add_current_thread(self) -> None:
        """A thread must call it before it starts a process. It may raise OSError."""
        if (thread_id := threading.get_ident()) not in self._thread_descriptors:
            self._thread_descriptors[thread_id] = os.open("/proc/thread-self/children", os.O_RDONLY)
            self._children_descriptors.insert(0, self._thread_descriptors[thread_id])

    def list_unknown_children(self, known_pids: set[int]) -> list[tuple[int, int]]:
        """Return (pid, proc_pid) of each child besides `known_pids`."""
        if self._is_proc_private:
            listing = b"".join(map(_read_listing, self._children_descriptors))
            return [(pid, pid) for pid in set(map(int, listing.split())) - known_pids]
        return [child for child in self._list_children() if child[0] not in known_pids]

    def find_child(self, thread_id: int, tag: int) -> int:
        """Return the pid of the thread's child that has the attempt tag `tag`, or 0."""
        # The child precedes its descendants, which the main thread may have adopted and which have its tag.
        for pid, proc_pid in self._read_children(self._thread_descriptors[thread_id]):
            if read_attempt_tag(proc_pid) == tag:
                return pid
        return 0

    def get_proc_pid(self, child_pid: int) -> int:
        """Return 0 if the child has been reaped."""
        return child_pid if self._is_proc_private else dict(self._list_children()).get(child_pid, 0)

    def list_processes(self) -> list[Process]:
        """Return the other processes of this namespace."""
        proc_pids = _list_other_pids() if self._is_proc_private else iterate_descendants(self._own_proc_pid)
        return [process for process in map(self._read_process, proc_pids) if process is not None]

    def kill_all_processes(self) -> None:
        """Send SIGKILL to every other process of this namespace.

        kill(-1) scans all processes of the machine under a lock that blocks each fork and exit, so it is used
        only when processes fork during the listing. See journal/handoff-latency.md.
        """
        with contextlib.suppress(OSError):
            if self._is_proc_private:
                pids = _list_other_pids()
                for pid in pids:
                    send_signal(pid, signal.SIGKILL)
                if _list_other_pids() <= pids:
                    return
        send_signal(-1, signal.SIGKILL)

    def _list_children(self) -> list[tuple[int, int]]:
        return [child for each in self._children_descriptors for child in self._read_children(each)]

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


def _list_other_pids() -> set[int]:
    return set(map(int, filter(bytes.isdigit, os.listdir(b"/proc")))) - {1}
