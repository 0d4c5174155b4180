"""Makes the other members elect a new Raft leader if this one commits nothing, whatever its heartbeats say.

etcd's own transfer cannot do that: it needs a follower that has received every entry. So a process beside
etcd pauses it for a few election timeouts, which ends its heartbeats and loses nothing.
It spares a leader with a slow disk: the others may be as slow, and would then never complete an election.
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
from nodelease.store.disk_metrics import create_metrics_session, fetch_sync_totals
from nodelease.store.sidecars import start_sidecar

PROBE_INTERVAL_S = 0.5
MIN_PROBE_TIMEOUT_S = 1.0
# In election timeouts. A follower campaigns after one to two.
PROBE_TIMEOUT_FACTOR = PAUSE_FACTOR = 4
MAX_SYNC_FACTOR = 0.5  # An election needs the syncs of the candidate and of a voter, one after the other.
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


async def _fetch_own_totals(member: StoreMember, credentials: Credentials) -> tuple[float, float] | None:
    with contextlib.suppress(OSError):  # Which includes TimeoutError.
        async with asyncio.timeout(PROBE_INTERVAL_S), create_metrics_session(credentials) as session:
            return (await fetch_sync_totals(session, [member])).get(member.name)
    return None


async def _needs_pause(
    channel: MemberChannel, credentials: Credentials, timeout_s: float, max_sync_s: float
) -> bool:
    """Two probes in a row must fail, so that no single stall of this machine counts."""
    if not await _is_stalled_leader(channel, timeout_s):
        return False
    first_totals, _ = await asyncio.gather(
        _fetch_own_totals(channel.member, credentials), asyncio.sleep(PROBE_INTERVAL_S)
    )
    if not await _is_stalled_leader(channel, timeout_s):
        return False
    if first_totals is None or (last_totals := await _fetch_own_totals(channel.member, credentials)) is None:
        return True
    duration_s, sync_count = (last - first for first, last in zip(first_totals, last_totals, strict=True))
    return duration_s < sync_count * max_sync_s  # A leader syncs each probe, also one that it cannot commit.


async def _watch_commits(
    pidfd: int, member: StoreMember, credentials: Credentials, election_timeout_s: float
) -> None:
    channel = MemberChannel(member, credentials)
    timeout_s = max(MIN_PROBE_TIMEOUT_S, PROBE_TIMEOUT_FACTOR * election_timeout_s)
    while True:
        if await _needs_pause(channel, credentials, timeout_s, MAX_SYNC_FACTOR * election_timeout_s):
            _logger.warning("pausing the Raft leader, because its commits exceed timeout_s=%g", timeout_s)
            try:
                signal_pidfd(pidfd, signal.SIGSTOP)
                await asyncio.sleep(PAUSE_FACTOR * election_timeout_s)
            finally:
                signal_pidfd(pidfd, signal.SIGCONT)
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
