"""Short queries for the leaders of a cluster that may have none."""

import asyncio
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from nodelease.client.client import Client
from nodelease.config import SiteConfig
from nodelease.protocol.errors import UnavailableError
from nodelease.protocol.resources import Status

QUERY_TIMEOUT_S = 2.0


def read_scheduler_status(client_config_path: Path) -> Status | None:
    """Return the leader's status, or None if no leader answers within `QUERY_TIMEOUT_S`."""
    try:
        with Client(client_config_path, timeout_s=QUERY_TIMEOUT_S) as client:
            return client.get_status()
    except UnavailableError:
        return None


def find_leaders(config: SiteConfig, client_config_path: Path) -> set[str]:
    """Return the names of the scheduler's leader and the store's leader, omitting one that is unknown."""
    with ThreadPoolExecutor() as executor:  # The caller's thread may already run an event loop.
        store_leader = executor.submit(asyncio.run, _find_store_leader(config))
        status = read_scheduler_status(client_config_path) if client_config_path.exists() else None
        return {name for name in (store_leader.result(), status and status.leader) if name}


async def _find_store_leader(config: SiteConfig) -> str | None:
    from nodelease.store.status import get_store_status  # gRPC is slow to import, and only `ps` needs it.

    status = await get_store_status(config, config.store[0].name)
    leaders = [member for member in status.members if member.state == "leader"]
    return max(leaders, key=lambda member: member.raft_term or 0).name if leaders else None
