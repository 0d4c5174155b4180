"""An init's view of the processes in its PID namespace."""

import contextlib
import os
import signal

_READ_BYTES = 2**14


def send_signal(pid: int, signal_number: int) -> None:
    with contextlib.suppress(OSError):
        os.kill(pid, signal_number)


class ProcessTable:
    """Create it after /proc is mounted. That fails on a kernel without CONFIG_PROC_CHILDREN."""

    def __init__(self) -> None:
        self._children_descriptor = os.open("/proc/thread-self/children", os.O_RDONLY)
        self._is_proc_private = os.readlink("/proc/self") == "1"

    def list_unknown_children(self, known_pids: set[int]) -> list[tuple[int, int]]:
        """Return (pid in this namespace, pid in /proc) of each child besides the unreaped `known_pids`."""
        listing = b""
        while data := os.pread(self._children_descriptor, _READ_BYTES, len(listing)):
            listing += data
        if len(proc_pids := listing.split()) <= len(known_pids):
            return []
        pids = ((pid if self._is_proc_private else _read_local_pid(pid), pid) for pid in map(int, proc_pids))
        return [(pid, proc_pid) for pid, proc_pid in pids if pid not in known_pids]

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


def _list_other_pids() -> set[int]:
    return {int(name) for name in os.listdir("/proc") if name.isdecimal()} - {1}


def _read_local_pid(proc_pid: int) -> int:
    with open(f"/proc/{proc_pid}/status", "rb") as file:
        return int(file.read().partition(b"\nNSpid:")[2].partition(b"\n")[0].split()[-1])
