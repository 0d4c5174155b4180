"""Signals for the daemons of a local cluster, and for their child processes."""

import contextlib
import os
import signal
from pathlib import Path

from nodelease.linux import open_pidfd, signal_pidfd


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
