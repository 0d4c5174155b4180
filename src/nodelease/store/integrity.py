"""Comparing the members' hashes, and removing a member whose database differs from the majority's.

etcd has no checksum on its database. Its own check raises an alarm that stops the healthy members too.
"""

import logging
import mmap
from collections import Counter
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

import grpc
from aetcd import rpc

from nodelease.store.checksums import get_checked_key
from nodelease.store.client import CALL_TIMEOUT_S, MemberChannel, StoreClient, get_prefix_range

HASH_TIMEOUT_S = 60.0
MAX_REPLAYED_ENTRIES = 2500  # Half of the entries that a running etcd keeps for a member that lags.

_logger = logging.getLogger(__name__)


async def list_differing_members(client: StoreClient, revision: int | None = None) -> list[MemberChannel]:
    """Return the members whose hash no majority shares. Without two comparable hashes, return none.

    The default is the latest revision, for which each member reads its whole database and meanwhile applies
    no write. From 3.5 on, the hash at the revision of a compaction is already computed.
    """
    hashes = await _fetch_hashes(client.channels, revision)
    counts = Counter(hashes.values())
    if len(counts) < 2:
        return []
    return [channel for channel, value in hashes.items() if 2 * counts[value] <= len(client.channels)]


async def _fetch_hashes(channels: Sequence[MemberChannel], revision: int | None) -> dict[MemberChannel, int]:
    """Return the largest group of comparable hashes: those of one minor release and one compaction."""
    statuses = {channel: await channel.get_status() for channel in channels}
    # The others may have compacted the revision of a member that is cut off from them.
    voters = {channel: s for channel, s in statuses.items() if s and s.leader and not s.isLearner}
    if len(voters) < 2:
        return {}
    request = rpc.HashKVRequest(
        revision=revision or min(status.header.revision for status in voters.values())
    )
    groups: dict[tuple[str, int], dict[MemberChannel, int]] = {}
    for channel, status in voters.items():  # One at a time, so that the others keep a quorum.
        try:
            response = await channel.maintenance.HashKV(request, timeout=HASH_TIMEOUT_S)
        except grpc.RpcError as error:
            _logger.debug("%s has no hash at %d: %s", channel.member.name, request.revision, error.details())
            continue
        minor_version = status.version.rpartition(".")[0]
        groups.setdefault((minor_version, response.compact_revision), {})[channel] = response.hash
    return max(groups.values(), key=len, default={})


async def fetch_differing_entries(client: StoreClient, other: MemberChannel) -> dict[str, list[Any]]:
    """Compare the only member of `client` with `other`, and return {} if their current keys are equal.

    Otherwise return, by member name, the entries of the first differing page that only this member has.
    """
    (channel,) = client.channels
    hashes = await _fetch_hashes([channel, other], None)
    if len(hashes) == 2 and hashes[channel] == hashes[other]:
        return {}
    # A compaction would interrupt a long read of one revision.
    async for request, page in client.iterate_pages(*get_prefix_range(""), is_one_revision=False):
        copy_request = rpc.RangeRequest(revision=page.header.revision)
        copy_request.MergeFrom(request)
        copy = await other.kv.Range(copy_request, timeout=CALL_TIMEOUT_S)
        if (copy.more, copy.kvs) != (page.more, page.kvs):
            return {
                channel.member.name: [entry for entry in page.kvs if entry not in copy.kvs],
                other.member.name: [entry for entry in copy.kvs if entry not in page.kvs],
            }
    return {}


async def has_corrupt_entry(client: StoreClient, differing_entries: Mapping[str, list[Any]]) -> bool:
    """Return whether the only member of `client` contradicts its own checksum of a differing key."""
    for key in sorted({get_checked_key(e.key) for entries in differing_entries.values() for e in entries}):
        response = await client.call("kv", "Range", rpc.RangeRequest(key=key))
        if (
            await client.find_corrupt_entry(key, b"", list(response.kvs), response.header.revision)
            is not None
        ):
            return True
    return False


def find_healthy_member(differing_entries: Mapping[str, list[Any]], database_path: Path) -> str | None:
    """Return the one of two members whose version of a write is also in a third member's database file.

    etcd stores each entry as its serialized message. Only entries with the same `mod_revision` count,
    because a member that has lost a write agrees with an older database too.
    """
    if not database_path.exists() or not database_path.stat().st_size:
        return None
    revisions = set.intersection(*({e.mod_revision for e in each} for each in differing_entries.values()))
    with database_path.open("rb") as file, mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as database:
        names = [
            name
            for name, entries in differing_entries.items()
            if any(e.mod_revision in revisions and database.find(e.SerializeToString()) >= 0 for e in entries)
        ]
    return names[0] if len(names) == 1 else None


async def remove_corrupt_member(
    client: StoreClient, applied_indexes: Mapping[str, int], revision: int | None = None
) -> None:
    """A removed member exits. At its next start it moves its data aside, and copies that of the others.

    `applied_indexes` has the last known Raft index of each member, by name.
    """
    channels = await list_differing_members(client, revision)
    if channels:  # A second comparison, so that no passing state of a compaction removes a member.
        channels = [channel for channel in await list_differing_members(client) if channel in channels]
    if len(channels) > 1:
        names = ", ".join(channel.member.name for channel in channels)
        _logger.error("the databases of the store members %s differ, and no majority agrees", names)
        await _remove_lagging_member(client, channels, applied_indexes)
    elif channels:
        name = channels[0].member.name
        _logger.error(
            "the database of store member %s differs from the majority's; removing the member", name
        )
        try:
            await _remove_member(client, channels[0])
        except grpc.RpcError as error:
            _logger.warning("cannot remove store member %s yet: %s", name, error.details())


async def _remove_lagging_member(
    client: StoreClient, differing_channels: list[MemberChannel], applied_indexes: Mapping[str, int]
) -> None:
    """Make a member pass its start gate, if its return would otherwise get it a possibly corrupt snapshot."""
    min_index = max(applied_indexes.values(), default=0) - MAX_REPLAYED_ENTRIES
    statuses = {c.member.name: await c.get_status() for c in client.channels if c not in differing_channels}
    names = {name for name, status in statuses.items() if status is None or not status.leader}
    for entry in (await client.call("cluster", "MemberList", rpc.MemberListRequest())).members:
        if entry.name in names and not entry.isLearner and applied_indexes.get(entry.name, 0) < min_index:
            _logger.error("removing store member %s, so that it copies no corrupt database", entry.name)
            await client.call("cluster", "MemberRemove", rpc.MemberRemoveRequest(ID=entry.ID))
            return


async def _remove_member(client: StoreClient, corrupt_channel: MemberChannel) -> None:
    async def read_status(channel: MemberChannel) -> Any:
        return await channel.maintenance.Status(rpc.StatusRequest(), timeout=CALL_TIMEOUT_S)

    healthy_channel = next(channel for channel in client.channels if channel is not corrupt_channel)
    status, healthy_status = await read_status(corrupt_channel), await read_status(healthy_channel)
    if status.leader == status.header.member_id:
        transfer = rpc.MoveLeaderRequest(targetID=healthy_status.header.member_id)
        await corrupt_channel.maintenance.MoveLeader(transfer, timeout=CALL_TIMEOUT_S)
    removal = rpc.MemberRemoveRequest(ID=status.header.member_id)
    await healthy_channel.cluster.MemberRemove(removal, timeout=CALL_TIMEOUT_S)
