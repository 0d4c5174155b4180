"""Signals for the daemons of a local cluster, and for their child processes."""

import contextlib
import os
import signal
import subprocess
import sys
from pathlib import Path

from support import require_setup, wait_until

from nodelease.linux import open_pidfd, signal_pidfd

TRACER_SCRIPT = """
import ctypes, os, sys
PTRACE_SEIZE, PTRACE_INTERRUPT, WAIT_ALL = 0x4206, 0x4207, 0x40000000
stopped_ids = set()
while thread_ids := set(map(int, os.listdir(f"/proc/{sys.argv[1]}/task"))) - stopped_ids:
    for thread_id in thread_ids:
        for request in (PTRACE_SEIZE, PTRACE_INTERRUPT):
            assert ctypes.CDLL(None).ptrace(request, thread_id, None, None) == 0
    for thread_id in thread_ids:
        os.waitpid(thread_id, WAIT_ALL)
    stopped_ids |= thread_ids
print("attached", flush=True)
try:
    while True:
        os.waitpid(-1, WAIT_ALL)
except ChildProcessError:
    pass
"""


def list_children(pid):
    with contextlib.suppress(OSError):
        paths = Path(f"/proc/{pid}/task").glob("*/children")
        return [int(word) for path in paths for word in path.read_text().split()]
    return []


def find_descendants(pid, text):
    """Return the descendants of `pid` that have `text` in their name or in their arguments."""
    pids = []
    for child in list_children(pid):
        with contextlib.suppress(OSError):
            if any(text in Path(f"/proc/{child}/{name}").read_text() for name in ("comm", "cmdline")):
                pids.append(child)
        pids += find_descendants(child, text)
    return pids


@contextlib.contextmanager
def pause_processes(pids):
    """The signals go through pidfds, because a process may be killed during its pause."""

    def send_signal(signal_number):
        for descriptor in descriptors:
            with contextlib.suppress(ProcessLookupError):
                signal_pidfd(descriptor, signal_number)

    descriptors = [open_pidfd(pid) for pid in pids]
    send_signal(signal.SIGSTOP)
    try:
        yield
    finally:
        send_signal(signal.SIGCONT)
        for descriptor in descriptors:
            os.close(descriptor)


@contextlib.contextmanager
def block_supervisor(agent_pid):
    """Stop each thread of the agent's supervisor with ptrace, because the agent would undo a SIGSTOP."""
    pid = wait_until(
        lambda: next(filter(list_children, find_descendants(agent_pid, "nodelease-super")), None),
        "the supervisor had a containment",
    )
    argv = [sys.executable, "-S", "-c", TRACER_SCRIPT, str(pid)]
    with subprocess.Popen(argv, stdout=subprocess.PIPE) as tracer:
        try:
            require_setup(tracer.stdout.readline(), "ptrace failed")
            yield
        finally:
            tracer.kill()
