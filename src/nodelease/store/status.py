"""The state of the store and of each member, for operators."""

import asyncio
from typing import Any, Literal

from msgspec import Struct

from nodelease.config import SiteConfig
from nodelease.protocol.errors import UnavailableError
from nodelease.store.client import StoreClient
from nodelease.store.credentials import find_credentials
from nodelease.store.gate import PeerState
from nodelease.store.integrity import list_differing_members
from nodelease.store.peer_states import fetch_peer_states
from nodelease.store.wal import DiskState
from nodelease.store.writer import GENERATION_KEY, decode_generation

QUORUM_TIMEOUT_S = 2.0
HASH_ERROR = "no majority of the members has the hash of its database"


class MemberStatus(Struct, frozen=True):
    name: str
    address: str
    state: Literal["leader", "follower", "learner", "no_quorum", "waiting", "unreachable"]
    raft_term: int | None = None
    raft_index: int | None = None
    used_bytes: int | None = None
    version: str | None = None
    errors: list[str] = []


class StoreStatus(Struct, frozen=True):
    has_quorum: bool
    generation: int | None
    revision: int | None
    quota_bytes: int
    members: list[MemberStatus]


async def get_store_status(config: SiteConfig, name: str, *, compares_hashes: bool = False) -> StoreStatus:
    """`name` selects the client certificate. With `compares_hashes`, each member reads its whole database."""
    async with StoreClient(config, name) as client:
        peer_states, generation, statuses = await asyncio.gather(
            fetch_peer_states(client, find_credentials(config, name)),
            _get_generation(client),
            asyncio.gather(*(channel.get_status() for channel in client.channels)),
        )
        for channel in await list_differing_members(client) if compares_hashes else ():
            if (status := statuses[client.channels.index(channel)]) is not None:
                status.errors.append(HASH_ERROR)
    members = [
        _describe_member(
            member.name, member.address, peer_states[member.name], status, generation is not None
        )
        for member, status in zip(config.store, statuses, strict=True)
    ]
    revision = None if generation is None else client.revision
    return StoreStatus(generation is not None, generation, revision, config.store_quota_mb << 20, members)


async def _get_generation(client: StoreClient) -> int | None:
    try:
        return decode_generation(await client.get_entry(GENERATION_KEY, QUORUM_TIMEOUT_S))
    except UnavailableError:
        return None


def _describe_member(
    name: str, address: str, peer_state: PeerState, status: Any | None, has_quorum: bool
) -> MemberStatus:
    if isinstance(peer_state, DiskState):
        return MemberStatus(name, address, "waiting", *peer_state.position)
    if status is None:
        return MemberStatus(name, address, "unreachable" if peer_state == "unreachable" else "no_quorum")
    details = (status.raftTerm, status.raftIndex, status.dbSizeInUse, status.version, list(status.errors))
    if not status.leader or not has_quorum:  # A member names its lost leader until an election timeout.
        return MemberStatus(name, address, "no_quorum", *details)
    if status.leader == status.header.member_id:
        return MemberStatus(name, address, "leader", *details)
    return MemberStatus(name, address, "learner" if status.isLearner else "follower", *details)
