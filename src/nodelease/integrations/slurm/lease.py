"""Runs a daemon of `slurm exec` only while the job's lease on the state directory can be renewed.

Usage: python -m nodelease.integrations.slurm.lease LEASE_PATH COMMAND...

A later job revokes the lease by deleting the file. The daemon is dead at most `LEASE_S` later, even if this
process is stopped or the file system hangs. Only then does this process end by SIGKILL.
"""

import contextlib
import os
import signal
import subprocess
import sys
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from nodelease import linux
from nodelease.protocol.clock import read_clock_s

LEASE_S = 15.0
RENEWAL_INTERVAL_S = 1.0


def renew_lease(path: Path) -> bool:
    """Return False if it is revoked. It is a write, because a network file system caches lookups."""
    try:
        os.utime(path)
    except OSError:
        return False
    return True


def start_process(argv: Sequence[str], **options: Any) -> subprocess.Popen[bytes]:
    """Start a process that the kernel kills when this one dies."""
    parent_pid = os.getpid()
    return subprocess.Popen(argv, preexec_fn=lambda: linux.bind_to_parent(parent_pid), **options)


def run_under_lease(path: Path, argv: Sequence[str]) -> int:
    timer = linux.KillTimer()

    def extend_timer() -> None:
        renewal_time_s = read_clock_s()
        if not renew_lease(path):
            signal.raise_signal(signal.SIGKILL)
        timer.set_deadline(renewal_time_s + LEASE_S)

    extend_timer()
    process = start_process(argv)
    for signal_number in (signal.SIGTERM, signal.SIGINT):
        signal.signal(signal_number, lambda *_: process.terminate())
    while True:
        with contextlib.suppress(subprocess.TimeoutExpired):
            exit_code = process.wait(RENEWAL_INTERVAL_S)
            return exit_code if exit_code >= 0 else 128 - exit_code
        extend_timer()


if __name__ == "__main__":
    sys.exit(run_under_lease(Path(sys.argv[1]), sys.argv[2:]))
