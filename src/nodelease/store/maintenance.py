"""Compaction of the store's history, defragmentation, recovery from a full quota, and the check of hashes."""

import asyncio
import contextlib
import itertools
import logging
from collections import deque
from typing import Any

import grpc
from aetcd import rpc

from nodelease.config import SiteConfig
from nodelease.protocol.errors import UnavailableError
from nodelease.store.client import CompactedError, MemberChannel, StoreClient
from nodelease.store.integrity import remove_corrupt_member

MAINTENANCE_INTERVAL_S = 5.0
RETAINED_INTERVAL_COUNT = 12  # A paged read must complete within this many intervals.
FULL_HASH_INTERVAL_COUNT = 12  # Between comparisons of hashes that the members must first compute.
HIGH_USAGE_FRACTION = 0.5  # Above it, only the history of one interval is retained.
DEFRAGMENT_TIMEOUT_S = 300.0
MIN_DEFRAGMENT_FREE_BYTES = 256 << 20
MAX_DEFRAGMENT_USED_BYTES = 128 << 20  # The member serves nothing while it copies these.
# A lagging member may be sent a snapshot, which corrupts a defragmentation before etcd 3.4.38 and 3.5.23.
MAX_DEFRAGMENT_LAG_ENTRIES = 1000

_logger = logging.getLogger(__name__)


def get_backend_quota_bytes(config: SiteConfig) -> int:
    """Return etcd's own limit, at which all writes fail. The excess is a reserve for the ledger."""
    return (config.store_quota_mb * 5 // 4 + 64) << 20


async def run_maintenance(client: StoreClient, config: SiteConfig) -> None:
    """Compact the history, shrink files, clear space alarms and remove a corrupt member until cancelled."""
    revisions: deque[int] = deque(maxlen=RETAINED_INTERVAL_COUNT)
    compacted_revision = 0
    applied_indexes: dict[str, int] = {}
    for tick in itertools.count():
        revisions.append(client.revision)
        await asyncio.sleep(MAINTENANCE_INTERVAL_S)
        try:
            await clear_space_alarms(client)
            for channel, status in (await _fetch_connected_statuses(client)).items():
                applied_indexes[channel.member.name] = status.raftAppliedIndex
            if compacted_revision and await _are_compactions_hashed(client):
                await remove_corrupt_member(client, applied_indexes, compacted_revision)
            elif tick % FULL_HASH_INTERVAL_COUNT == 0:
                await remove_corrupt_member(client, applied_indexes)
            usage_fraction = await client.get_usage_fraction()
            if usage_fraction > HIGH_USAGE_FRACTION or len(revisions) == RETAINED_INTERVAL_COUNT:
                compacted_revision = revisions[-1 if usage_fraction > HIGH_USAGE_FRACTION else 0]
                await compact_history(client, compacted_revision)
            await shrink_one_member(client)
            if usage_fraction > 1:
                _logger.warning("the store exceeds store_quota_mb=%d", config.store_quota_mb)
        except UnavailableError as error:
            _logger.warning("store maintenance failed: %s", error)


async def _are_compactions_hashed(client: StoreClient) -> bool:
    status = await client.call("maintenance", "Status", rpc.StatusRequest())
    return not status.version.startswith("3.4.")


async def compact_history(client: StoreClient, revision: int, *, is_physical: bool = False) -> None:
    """Discard the history before `revision`. With `is_physical`, wait until its pages are free."""
    request = rpc.CompactionRequest(revision=revision, physical=is_physical)
    with contextlib.suppress(CompactedError):
        await client.call("kv", "Compact", request, timeout_s=60.0, hedge_delay_s=4.0)


async def shrink_one_member(client: StoreClient) -> None:
    """Defragment a member whose file is mostly free, as after a large purge, if the others cover for it.

    etcd reuses free pages, so a steady load never needs this.
    """
    statuses = await _fetch_connected_statuses(client)
    if len(statuses) < max(3, len(client.channels)) or _has_lagging_member(statuses):
        return
    for channel, status in statuses.items():
        if _is_mostly_free(status.dbSize, status.dbSizeInUse):
            _logger.info("defragmenting %s", channel.member.name)
            await _defragment_member(channel)
            return


async def _fetch_connected_statuses(client: StoreClient) -> dict[MemberChannel, Any]:
    """Return the status of each member that responds and has a Raft leader."""
    statuses = await asyncio.gather(*(channel.get_status() for channel in client.channels))
    pairs = zip(client.channels, statuses, strict=True)
    return {channel: status for channel, status in pairs if status is not None and status.leader}


def _has_lagging_member(statuses: dict[MemberChannel, Any]) -> bool:
    indexes = [status.raftAppliedIndex for status in statuses.values()]
    return bool(indexes) and max(indexes) - min(indexes) > MAX_DEFRAGMENT_LAG_ENTRIES


def _is_mostly_free(byte_count: int, used_byte_count: int) -> bool:
    return (
        used_byte_count <= MAX_DEFRAGMENT_USED_BYTES
        and byte_count - used_byte_count >= MIN_DEFRAGMENT_FREE_BYTES
    )


async def _defragment_member(channel: MemberChannel) -> None:
    try:
        await channel.maintenance.Defragment(rpc.DefragmentRequest(), timeout=DEFRAGMENT_TIMEOUT_S)
    except grpc.RpcError as error:
        _logger.warning("cannot defragment %s: %s", channel.member.name, error.details())


async def clear_space_alarms(client: StoreClient) -> None:
    """If etcd has stopped writes for lack of space, free the history and let it accept writes again."""
    response = await client.call("maintenance", "Alarm", rpc.AlarmRequest(action=rpc.AlarmRequest.GET))
    alarms = [alarm for alarm in response.alarms if alarm.alarm == rpc.NOSPACE]
    if not alarms:
        return
    _logger.error("the store is full; compacting and defragmenting it")
    status = await client.call("maintenance", "Status", rpc.StatusRequest())  # An alarm has no revision.
    await compact_history(client, status.header.revision, is_physical=True)
    for channel in client.channels:  # One at a time, because a member serves nothing meanwhile.
        statuses = await _fetch_connected_statuses(client)
        if _has_lagging_member(statuses):
            raise UnavailableError(
                f"a member lags by more than {MAX_DEFRAGMENT_LAG_ENTRIES} entries, so none is defragmented"
            )
        if channel in statuses:
            await _defragment_member(channel)
    for alarm in alarms:
        request = rpc.AlarmRequest(
            action=rpc.AlarmRequest.DEACTIVATE, memberID=alarm.memberID, alarm=rpc.NOSPACE
        )
        await client.call("maintenance", "Alarm", request)
