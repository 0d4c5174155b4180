"""The time that the members spend in syncs of their write-ahead logs, from etcd's metrics."""

import asyncio
import contextlib
import re
import ssl
from collections.abc import Iterable

import aiohttp
from aetcd import rpc

from nodelease.config import SiteConfig, StoreMember
from nodelease.protocol.errors import UnavailableError
from nodelease.store.client import StoreClient
from nodelease.store.credentials import Credentials, find_credentials
from nodelease.transport.tls import register_context

CALL_TIMEOUT_S = 3.0
MAX_SYNC_S = 0.01  # What docs/store.md requires of a disk.
MEASUREMENT_S = 1.0
_TOTAL_PATTERN = re.compile(rb"\netcd_disk_wal_fsync_duration_seconds_(?:sum|count) (\S+)")  # In this order.


def create_metrics_session(credentials: Credentials) -> aiohttp.ClientSession:
    def load_context() -> ssl.SSLContext:
        context = ssl.create_default_context(cafile=credentials.authority_path)
        context.load_cert_chain(credentials.certificate_path)
        return context

    return aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(ssl=register_context(load_context)),
        headers={"Accept-Encoding": "identity"},
        timeout=aiohttp.ClientTimeout(CALL_TIMEOUT_S),
    )


async def fetch_sync_totals(
    session: aiohttp.ClientSession, members: Iterable[StoreMember]
) -> dict[str, tuple[float, float]]:
    """Return the total duration and the count of the syncs of each member that responds."""

    async def fetch_totals(member: StoreMember) -> None:
        with contextlib.suppress(aiohttp.ClientError, TimeoutError, ValueError):
            async with session.get(f"https://{member.address}/metrics") as response:
                duration_s, sync_count = map(float, _TOTAL_PATTERN.findall(await response.read()))
            totals[member.name] = duration_s, sync_count

    totals: dict[str, tuple[float, float]] = {}
    await asyncio.gather(*map(fetch_totals, members))
    return totals


async def measure_sync_times(config: SiteConfig, name: str) -> dict[str, float]:
    """Return each member's mean during continuous commits, because a limit of IOPS hides on an idle disk."""
    credentials = find_credentials(config, name)
    async with StoreClient(config, name) as client, create_metrics_session(credentials) as session:
        first_totals = await fetch_sync_totals(session, config.store)
        with contextlib.suppress(TimeoutError, UnavailableError):
            async with asyncio.timeout(MEASUREMENT_S):
                while True:
                    await client.call("kv", "DeleteRange", rpc.DeleteRangeRequest(key=b"store/probe"))
        last_totals = await fetch_sync_totals(session, config.store)
        return {
            member_name: (duration_s - first[0]) / (sync_count - first[1])
            for member_name, (duration_s, sync_count) in last_totals.items()
            if (first := first_totals.get(member_name)) and sync_count > first[1]
        }
