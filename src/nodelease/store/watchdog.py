"""Makes the other members elect a new Raft leader if this one commits nothing, whatever its heartbeats say.

etcd's own transfer cannot do that: it needs a follower that has received every entry. So a process beside
etcd pauses it for a few election timeouts, which ends its heartbeats and loses nothing.
"""

import asyncio
import contextlib
import logging
import os
import signal
import sys
from pathlib import Path

import grpc
from aetcd import rpc

from nodelease.config import StoreMember
from nodelease.linux import open_pidfd, signal_pidfd
from nodelease.store.client import MemberChannel
from nodelease.store.credentials import Credentials
from nodelease.store.sidecars import start_sidecar

PROBE_INTERVAL_S = 0.5
MIN_PROBE_TIMEOUT_S = 1.0
MAX_FAILED_PROBE_COUNT = 2  # In a row, so that no single stall of this machine counts.
# In election timeouts. A follower campaigns after one to two.
PROBE_TIMEOUT_FACTOR = PAUSE_FACTOR = 4
HOLD_DOWN_S = 10.0  # After a pause.

_logger = logging.getLogger(__name__)


def start_watchdog(member: StoreMember, credentials: Credentials, election_timeout_s: float) -> None:
    start_sidecar(__name__, member.address, *credentials, election_timeout_s)


async def _is_stalled_leader(channel: MemberChannel, timeout_s: float) -> bool:
    status = await channel.get_status()
    if status is None or status.leader != status.header.member_id:
        return False
    try:  # A deletion passes through the Raft log, also when the quota is full, and changes no revision.
        await channel.kv.DeleteRange(rpc.DeleteRangeRequest(key=b"store/probe"), timeout=timeout_s)
    except grpc.RpcError:
        later_status = await channel.get_status()
        return later_status is not None and later_status.leader == status.leader
    return False


async def _watch_commits(
    pidfd: int, member: StoreMember, credentials: Credentials, election_timeout_s: float
) -> None:
    channel, failed_count = MemberChannel(member, credentials), 0
    timeout_s = max(MIN_PROBE_TIMEOUT_S, PROBE_TIMEOUT_FACTOR * election_timeout_s)
    while True:
        failed_count = failed_count + 1 if await _is_stalled_leader(channel, timeout_s) else 0
        if failed_count == MAX_FAILED_PROBE_COUNT:
            _logger.warning("pausing the Raft leader, because its commits exceed timeout_s=%g", timeout_s)
            try:
                signal_pidfd(pidfd, signal.SIGSTOP)
                await asyncio.sleep(PAUSE_FACTOR * election_timeout_s)
            finally:
                signal_pidfd(pidfd, signal.SIGCONT)
            failed_count = 0
            await asyncio.sleep(HOLD_DOWN_S)
        await asyncio.sleep(PROBE_INTERVAL_S)
        with contextlib.suppress(OSError):
            channel.connect(member, credentials)  # The certificates may have been renewed.


async def _run_watchdog(pid: str, address: str, authority: str, certificate: str, timeout_s: str) -> None:
    pidfd, loop = open_pidfd(int(pid)), asyncio.get_running_loop()
    member, credentials = StoreMember("", address, ""), Credentials(Path(authority), Path(certificate))
    task = asyncio.create_task(_watch_commits(pidfd, member, credentials, float(timeout_s)))
    loop.add_reader(pidfd, os._exit, 0)  # etcd has exited.
    loop.add_signal_handler(signal.SIGTERM, task.cancel)
    await task


if __name__ == "__main__":
    with contextlib.suppress(ProcessLookupError, asyncio.CancelledError, KeyboardInterrupt):
        asyncio.run(_run_watchdog(*sys.argv[1:]))
