"""Taking over from an earlier agent or service host of the same name."""

import asyncio
import contextlib
import fcntl
import logging
import os
import signal
from collections.abc import AsyncIterator
from pathlib import Path

from nodelease.agent.process_tags import has_daemon_tag
from nodelease.linux import open_pidfd, signal_pidfd
from nodelease.protocol.errors import ConflictError, InvalidInputError

LOCK_TIMEOUT_S = 3.0  # A predecessor that was just killed may still hold the lock.
_LOCK_RETRY_INTERVAL_S = 0.02

_logger = logging.getLogger(__name__)


@contextlib.asynccontextmanager
async def lock_run_directory(run_directory: Path) -> AsyncIterator[None]:
    try:
        run_directory.mkdir(parents=True, exist_ok=True)
        # Other accounts open the host file and the checkpoint pipe, also in a temporary directory.
        run_directory.chmod(run_directory.stat().st_mode | 0o011)
        descriptor = os.open(run_directory / "lock", os.O_RDWR | os.O_CREAT, 0o600)
    except OSError as error:
        raise InvalidInputError(f"cannot use run_directory={str(run_directory)!r}: {error}") from None
    try:
        for _ in range(round(LOCK_TIMEOUT_S / _LOCK_RETRY_INTERVAL_S)):
            try:
                fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
                break
            except BlockingIOError:
                await asyncio.sleep(_LOCK_RETRY_INTERVAL_S)
        else:
            raise ConflictError(f"run_directory={str(run_directory)!r} is locked by a running agent")
        yield
    finally:
        os.close(descriptor)


async def kill_predecessor_processes(daemon_tag: int) -> None:
    """Return when every process with `daemon_tag` is dead.

    One pass is a proof: a supervisor has the tag from its start, and exits last in its namespace.
    """
    pids = [int(name) for name in os.listdir("/proc") if name.isdigit()]
    with contextlib.ExitStack() as stack:
        pidfds = []
        for pid in pids:
            if has_daemon_tag(pid, daemon_tag):
                with contextlib.suppress(ProcessLookupError):
                    pidfd = open_pidfd(pid)
                    stack.callback(os.close, pidfd)
                    if has_daemon_tag(pid, daemon_tag):  # The pid may have been reused before pidfd_open.
                        pidfds.append(pidfd)
                        signal_pidfd(pidfd, signal.SIGKILL)
        if pidfds:
            _logger.info("waiting for %d processes of the predecessor to exit", len(pidfds))
        for pidfd in pidfds:
            await wait_until_readable(pidfd)


async def wait_until_readable(*descriptors: int) -> None:
    """Return when one of them is. A pidfd becomes readable when its process has exited."""
    loop, is_readable = asyncio.get_running_loop(), asyncio.Event()
    for descriptor in descriptors:
        loop.add_reader(descriptor, is_readable.set)
    try:
        await is_readable.wait()
    finally:
        for descriptor in descriptors:
            loop.remove_reader(descriptor)
