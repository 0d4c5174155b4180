"""Comparing the members' hashes, and removing a member whose database differs from the majority's.

etcd has no checksum on its database. Its own check raises an alarm that stops the healthy members too.
"""

import logging
from collections import Counter
from typing import Any

import grpc
from aetcd import rpc

from nodelease.store.client import CALL_TIMEOUT_S, MemberChannel, StoreClient

HASH_TIMEOUT_S = 60.0

_logger = logging.getLogger(__name__)


async def list_differing_members(client: StoreClient, revision: int | None = None) -> list[MemberChannel]:
    """Return the members whose hash no majority shares. Without two comparable hashes, return none.

    The default is the latest revision, for which each member reads its whole database and meanwhile applies
    no write. From 3.5 on, the hash at the revision of a compaction is already computed.
    """
    statuses = {channel: await channel.get_status() for channel in client.channels}
    voters = {channel: status for channel, status in statuses.items() if status and not status.isLearner}
    if len(voters) < 2:
        return []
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
    hashes = max(groups.values(), key=len, default={})
    counts = Counter(hashes.values())
    if len(counts) < 2:
        return []
    return [channel for channel, value in hashes.items() if 2 * counts[value] <= len(client.channels)]


async def remove_corrupt_member(client: StoreClient, revision: int | None = None) -> None:
    """A removed member exits. At its next start it moves its data aside, and copies that of the others."""
    channels = await list_differing_members(client, revision)
    if channels:  # A second comparison, so that no passing state of a compaction removes a member.
        channels = [channel for channel in await list_differing_members(client) if channel in channels]
    if len(channels) > 1:
        names = ", ".join(channel.member.name for channel in channels)
        _logger.error("the databases of the store members %s differ, and no majority agrees", names)
    elif channels:
        name = channels[0].member.name
        _logger.error(
            "the database of store member %s differs from the majority's; removing the member", name
        )
        try:
            await _remove_member(client, channels[0])
        except grpc.RpcError as error:
            _logger.warning("cannot remove store member %s yet: %s", name, error.details())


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
