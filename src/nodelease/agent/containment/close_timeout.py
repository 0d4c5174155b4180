"""Decides how long a supervisor may outlast `CLOSE_TIMEOUT_S`.

Only the supervisor can tell which attempts have exited, so one that waits for a core or a disk is spared. Its
commands are stopped meanwhile. After a SIGKILL from outside, it would record a killed task as failed, and a
task whose filter was killed as a success.
"""

import contextlib
import os
import signal
from collections.abc import Iterator

from nodelease.agent.containment.process_table import read_cpu_time_s, read_thread_states
from nodelease.agent.deadlines import CLOSE_BATCH_S, CLOSE_TIMEOUT_S, MAX_CLOSE_EXTENSION_COUNT
from nodelease.agent.process_tags import open_tagged_process
from nodelease.launch.leftovers import is_exiting
from nodelease.linux import get_status_field, iterate_descendants, read_proc_file, signal_pidfd

_MAX_KILL_CPU_TIME_S = 0.5  # A supervisor that uses more before it kills its commands is busy, not starved.


def iterate_extensions(
    supervisor_pid: int, daemon_tag: int, first_cpu_time_s: float, max_count: int = MAX_CLOSE_EXTENSION_COUNT
) -> Iterator[float]:
    """Yield the seconds to wait before the next check. At the end, the caller kills the supervisor."""
    for _ in range(max_count):
        if is_asleep(supervisor_pid):
            cpu_time_s = read_cpu_time_s(supervisor_pid)
            yield 2 * CLOSE_BATCH_S  # A supervisor that has outcomes to write sleeps for less than this.
            # Threads that pass the GIL to each other can all be asleep when their states are read.
            if is_asleep(supervisor_pid) and read_cpu_time_s(supervisor_pid) == cpu_time_s:
                return
        is_busy = read_cpu_time_s(supervisor_pid) - first_cpu_time_s > _MAX_KILL_CPU_TIME_S
        if is_busy and not all(map(is_exiting, iterate_commands(supervisor_pid))):
            return
        stop_commands(supervisor_pid, daemon_tag)
        yield CLOSE_TIMEOUT_S


def iterate_commands(supervisor_pid: int) -> Iterator[int]:
    """Yield the supervisor's descendants without its inits, which are process 1 one namespace below it."""
    init_depth = len(_read_namespace_pids(supervisor_pid)) + 1
    for pid in iterate_descendants(supervisor_pid):
        if _read_namespace_pids(pid)[init_depth - 1 :] != [b"1"]:
            yield pid


def _read_namespace_pids(pid: int) -> list[bytes]:
    return get_status_field(read_proc_file(f"{pid}/status"), b"NSpid")


def stop_commands(supervisor_pid: int, daemon_tag: int) -> None:
    for pid in iterate_commands(
        supervisor_pid
    ):  # A parent comes first, so that it sees no stop of its child.
        if (pidfd := open_tagged_process(pid, daemon_tag)) is not None:
            with contextlib.suppress(OSError):
                signal_pidfd(pidfd, signal.SIGSTOP)
            os.close(pidfd)


def is_asleep(supervisor_pid: int) -> bool:
    """An outcome also waits for the exit of what its task has left, such as a killed daemon."""
    if any(
        is_exiting(pid) and b"R" in read_thread_states(pid) for pid in iterate_descendants(supervisor_pid)
    ):
        return False
    return not read_thread_states(supervisor_pid) & {b"R", b"D"}
