"""Reaps the agent's children without blocking its event loop."""

import asyncio
import contextlib
import os

from nodelease.linux import P_PIDFD

_RETRY_INTERVAL_S = 0.5


def reap_child(pidfd: int) -> None:
    """Reap the process of the readable `pidfd`, and close that. A tracer can delay both for any time."""
    loop = asyncio.get_running_loop()
    loop.remove_reader(pidfd)
    with contextlib.suppress(ChildProcessError):
        if os.waitid(P_PIDFD, pidfd, os.WEXITED | os.WNOHANG) is None:
            loop.call_later(_RETRY_INTERVAL_S, reap_child, pidfd)
            return
    os.close(pidfd)
