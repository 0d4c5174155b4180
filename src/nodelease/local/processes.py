"""Identification and termination of processes through /proc."""

import contextlib
import os
import re
import signal
import time
from collections import defaultdict
from collections.abc import Collection
from pathlib import Path
from typing import NamedTuple

from msgspec import Struct

from nodelease.protocol.clock import read_kernel_boot_id
from nodelease.protocol.errors import NodeleaseError

KILL_TIMEOUT_S = 120.0
POLL_INTERVAL_S = 0.05

_SHARED_PENDING_PATTERN = re.compile(rb"^ShdPnd:\s*(\w+)", re.MULTILINE)


class ProcessId(Struct, frozen=True):
    """Identifies one process even if its pid is reused or the machine reboots."""

    pid: int
    start_ticks: int
    boot_id: str


class ProcessStatus(NamedTuple):
    id: ProcessId
    parent_pid: int


def read_status(pid: int) -> ProcessStatus | None:
    """Return the status of `pid`, or None if it has exited. A stopped process has not exited."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()
    except (FileNotFoundError, ProcessLookupError, PermissionError):
        return None
    # Indexes are the field numbers of proc(5) minus 3. A zombie with threads still holds its files.
    state, parent_pid, thread_count, start_ticks = (fields[index] for index in (0, 1, 17, 19))
    if state in (b"Z", b"X") and int(thread_count) <= 1:
        return None
    return ProcessStatus(ProcessId(pid, int(start_ticks), read_kernel_boot_id()), int(parent_pid))


def find_status(process_id: ProcessId) -> ProcessStatus | None:
    status = read_status(process_id.pid)
    return status if status is not None and status.id == process_id else None


def is_running(process_id: ProcessId) -> bool:
    """Return False from the moment at which `kill -9` returns, although the exit takes longer."""
    try:
        match = _SHARED_PENDING_PATTERN.search(Path(f"/proc/{process_id.pid}/status").read_bytes())
    except (FileNotFoundError, ProcessLookupError, PermissionError):
        return False
    is_killed = match is not None and int(match[1], 16) & (1 << (signal.SIGKILL - 1))
    return not is_killed and find_status(process_id) is not None


def kill_process_trees(roots: Collection[ProcessId], environment_entry: str) -> int:
    """Kill `roots`, every process with `environment_entry` ("NAME=value"), and all their descendants.

    Return the number of killed processes once all have exited.
    """
    killed: set[ProcessId] = set()
    deadline_s = time.monotonic() + KILL_TIMEOUT_S
    while remaining := _find_process_trees({*roots, *killed}, os.fsencode(environment_entry)):
        if time.monotonic() > deadline_s:
            pids = [process_id.pid for process_id in remaining[:20]]
            raise NodeleaseError(f"processes {pids} have not exited {KILL_TIMEOUT_S:g} s after SIGKILL")
        for process_id in remaining:
            if process_id not in killed and find_status(process_id):
                with contextlib.suppress(ProcessLookupError, PermissionError):
                    os.kill(process_id.pid, signal.SIGKILL)
        killed.update(remaining)
        time.sleep(POLL_INTERVAL_S)
    return len(killed)


def _find_process_trees(roots: set[ProcessId], environment_entry: bytes) -> list[ProcessId]:
    """List parents before their children, so that no agent records our SIGKILL as a task's result."""
    pids = (int(name) for name in os.listdir("/proc") if name.isdecimal())
    statuses = [status for pid in pids if pid != os.getpid() and (status := read_status(pid))]
    children = defaultdict(list)
    for status in statuses:
        children[status.parent_pid].append(status.id)
    matches = {
        status.id.pid: status
        for status in statuses
        if status.id in roots or environment_entry in _read_environment(status.id.pid)
    }
    ordered = [status.id for status in matches.values() if status.parent_pid not in matches]
    for process_id in ordered:  # Breadth first: the list grows during the iteration.
        ordered.extend(children.pop(process_id.pid, ()))
    return list(reversed(dict.fromkeys(reversed(ordered))))  # Keep the deepest occurrence of each.


def read_variable(pid: int, name: str) -> str | None:
    """Return the value with which `pid` has started."""
    return dict(os.fsdecode(entry).partition("=")[::2] for entry in _read_environment(pid)).get(name)


def _read_environment(pid: int) -> list[bytes]:
    try:
        return Path(f"/proc/{pid}/environ").read_bytes().split(b"\0")
    except OSError:
        return []
