"""The kernel's proof that a PID namespace is empty for good, before its init has exited.

Freeing an init's address space takes as long as the exits of all its commands. An init without children
therefore enters seccomp's strict mode, in which it can only read, write and exit, and is killed after the
handoff. The agent relies on /proc, and not on the init's message. See journal/handoff-latency.md.
"""

import contextlib
import os
import time

from nodelease import linux
from nodelease.agent.containment.channel import Channel, StrictModeEntered

_READ_BYTES = 2**14
_SINGLE_THREAD_LINK_COUNT = 3
_THREAD_POLL_INTERVAL_S = 0.0001


def wait_in_strict_mode(channel: Channel) -> None:
    """Send the unsent messages and block until SIGKILL. Return if the init must exit instead."""
    with contextlib.suppress(ChildProcessError):
        os.waitpid(-1, os.WNOHANG)
        return
    while os.stat("/proc/self/task").st_nlink > _SINGLE_THREAD_LINK_COUNT:  # The others were told to exit.
        time.sleep(_THREAD_POLL_INTERVAL_S)
    reader, _ = os.pipe()
    channel.socket.setblocking(True)
    data = channel.copy_unsent(StrictModeEntered())
    try:
        linux.set_process_option(linux.PR_SET_SECCOMP, linux.SECCOMP_MODE_STRICT)
    except OSError:  # A container runtime or systemd has installed a seccomp filter.
        channel.socket.setblocking(False)
        return
    with contextlib.suppress(OSError):
        while data:
            data = data[os.write(channel.socket.fileno(), data) :]
    os.read(reader, 1)


def is_namespace_empty(init_pid: int) -> bool:
    """Return whether the unreaped init cannot start a process, and is the only one of its namespace."""
    try:
        status = _read_file(f"/proc/{init_pid}/status")
        return (
            b"\nSeccomp:\t%d\n" % linux.SECCOMP_MODE_STRICT in status
            and b"\nThreads:\t1\n" in status
            # No fork evades this list: the kernel makes each orphan of the namespace a child of the init.
            and not _read_file(f"/proc/{init_pid}/task/{init_pid}/children")
            # A process that entered with setns is no descendant.
            and [name for name in os.listdir(f"/proc/{init_pid}/root/proc") if name.isdecimal()] == ["1"]
        )
    except OSError:
        return False


def _read_file(path: str) -> bytes:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        return os.read(descriptor, _READ_BYTES)
    finally:
        os.close(descriptor)
