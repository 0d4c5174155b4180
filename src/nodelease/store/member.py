"""`nodelease store run`: pass the start gate, then replace this process with etcd."""

import asyncio
import logging
import os
import shutil
import time
from pathlib import Path
from typing import Any

import grpc
from aetcd import rpc

from nodelease.config import SiteConfig, StoreMember
from nodelease.daemon import run_daemon
from nodelease.files import sync_path
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.errors import InvalidInputError, NodeleaseError, UnavailableError
from nodelease.protocol.identifiers import split_address
from nodelease.store.client import MemberChannel, StoreClient
from nodelease.store.credentials import find_credentials
from nodelease.store.gate import PeerState, find_refusal_reason
from nodelease.store.generations import record_member_start
from nodelease.store.integrity import (
    MAX_REPLAYED_ENTRIES,
    fetch_differing_entries,
    find_healthy_member,
    has_corrupt_entry,
)
from nodelease.store.lost_renames import redo_lost_rename
from nodelease.store.peer_sockets import start_backoff_limiter
from nodelease.store.peer_states import fetch_peer_states, publish_disk_state
from nodelease.store.process import (
    create_etcd_command,
    create_etcd_environment,
    find_member,
    get_peer_url,
    get_peer_urls,
    lock_data_directory,
    run_child_etcd,
)
from nodelease.store.versions import (
    check_compatibility,
    check_data_version,
    read_etcd_version,
    record_data_version,
)
from nodelease.store.wal import DiskState, read_disk_state
from nodelease.store.watchdog import start_watchdog

POLL_INTERVAL_S = 0.2
# A loading etcd answers no state query for seconds. So before a start without a quorum, the other members
# get this long to read the disk state, and then load at the same time.
START_DELAY_S = 3 * POLL_INTERVAL_S
CALL_TIMEOUT_S = 3.0
OVERRIDE_FILE_NAME = "gate-override"
LEARNER_MARKER_PATH = "member/learner"  # Exists until the copy has a vote.
COMPARISON_INTERVAL_S = 60.0  # A member applies no write while it computes its hash.

_logger = logging.getLogger(__name__)


def run_member(config: SiteConfig, name: str, data_directory: Path, *, is_new_cluster: bool) -> None:
    """Become etcd, with the same pid. Return only if SIGTERM or SIGINT arrives in the gate."""
    member = find_member(config, name)
    command: list[str] = []

    async def pass_gate() -> None:
        command.extend(await StartGate(config, member, data_directory, is_new_cluster).wait_for_command())

    with lock_data_directory(data_directory) as lock_descriptor:
        record_member_start(data_directory, name, len(config.store))
        run_daemon(pass_gate)
        if command:
            if len(config.store) > 1:
                start_backoff_limiter(split_address(member.peer_address)[1])
                start_watchdog(
                    member, find_credentials(config, name), config.timeouts.store_election_timeout_s
                )
            os.set_inheritable(lock_descriptor, True)
            os.execve(command[0], command, create_etcd_environment())


def override_gate(data_directory: Path) -> DiskState:
    """Record the operator's statement that the data is current. It holds for one start at this position."""
    disk = _read_voter_state(data_directory)
    if disk.is_empty:
        raise InvalidInputError(
            f"data_directory={data_directory} contains no store data; use `nodelease store restore`"
        )
    (data_directory / OVERRIDE_FILE_NAME).write_text(repr(disk.position))
    return disk


def _read_voter_state(data_directory: Path) -> DiskState:
    """A learner's copy counts as empty: it cannot be part of a quorum, however recent its log is."""
    return DiskState() if (data_directory / LEARNER_MARKER_PATH).exists() else read_disk_state(data_directory)


class StartGate:
    def __init__(
        self, config: SiteConfig, member: StoreMember, data_directory: Path, is_new_cluster: bool
    ) -> None:
        self._config = config
        self._member = member
        self._data_directory = data_directory
        self._is_new_cluster = is_new_cluster
        self._credentials = find_credentials(config, member.name)
        self._version = read_etcd_version()
        self._last_refusal_reason = ""
        self._next_comparison_s = 0.0

    async def wait_for_command(self) -> list[str]:
        """Return etcd's command line once it is safe to run."""
        peers = [member for member in self._config.store if member != self._member]
        disk = _read_voter_state(self._data_directory)
        if not disk.is_empty:
            check_data_version(self._version, self._data_directory)
            redo_lost_rename(self._data_directory)
        if not peers:
            if disk.is_empty and not self._is_new_cluster:
                raise InvalidInputError(
                    f"data_directory={self._data_directory} is empty and the store has no other member; "
                    "pass --new-cluster, or use `nodelease store restore`"
                )
            return self._create_command(is_new_cluster=disk.is_empty)
        async with StoreClient(self._config, self._member.name, peers) as client:
            if self._is_new_cluster and disk.is_empty and not await self._has_cluster_history(client):
                return self._create_command(is_new_cluster=True)
            while True:
                try:
                    async with publish_disk_state(self._member, self._credentials, disk):
                        leader = await self._wait_for_peers(client, disk)
                    if leader is not None:
                        await self._prepare_rejoin(client, leader, disk)
                    return self._create_command()
                except grpc.RpcError as error:
                    self._log_refusal_reason(f"the other members rejected a request: {error.details()}")
                except UnavailableError as error:
                    self._log_refusal_reason(str(error))
                await asyncio.sleep(POLL_INTERVAL_S)
                disk = _read_voter_state(self._data_directory)

    def _create_command(self, **options: Any) -> list[str]:
        record_data_version(self._version, self._data_directory)
        return create_etcd_command(self._config, self._member, self._data_directory, **options)

    async def _has_cluster_history(self, client: StoreClient) -> bool:
        """Detect `is_new_cluster` on a member that has run before and has lost its data."""
        states = await fetch_peer_states(client, self._credentials)
        for channel in client.channels:
            state = states[channel.member.name]
            if isinstance(state, DiskState):
                if not state.is_empty:
                    return True
            elif state != "unreachable":
                try:
                    response = await channel.cluster.MemberList(rpc.MemberListRequest(), timeout=0.5)
                except grpc.RpcError:
                    continue  # It has not been part of a quorum since its start.
                entry = self._find_own_entry(response.members)
                if entry is None or entry.clientURLs or entry.isLearner:
                    return True
        return False

    async def _wait_for_peers(self, client: StoreClient, disk: DiskState) -> MemberChannel | None:
        """Return the leader that committed a write without this member, or None to start without one."""
        while True:
            states = await fetch_peer_states(client, self._credentials)
            reason = find_refusal_reason(self._member.name, disk, states)
            is_overridden = self._consume_override(disk)
            if leader := await self._commit_through_peers(client, states):
                if read_clock_s() >= self._next_comparison_s:
                    return leader
                await asyncio.sleep(CALL_TIMEOUT_S)
                continue
            self._next_comparison_s = 0.0
            if reason is None or is_overridden:
                _logger.info("starting without a quorum, at log position %s", disk.position)
                await asyncio.sleep(START_DELAY_S)
                return None
            if "unreachable" in states.values() and not disk.is_empty:
                reason += (
                    "; if a member is permanently lost and this data directory is current, run "
                    f"`nodelease store recover --data-dir {self._data_directory}`"
                )
            self._log_refusal_reason(reason)
            await asyncio.sleep(POLL_INTERVAL_S)

    async def _commit_through_peers(
        self, client: StoreClient, states: dict[str, PeerState]
    ) -> MemberChannel | None:
        for channel in client.channels:
            if states[channel.member.name] != "with_leader":
                continue
            status = await channel.get_status()
            if status is not None and status.leader == status.header.member_id:
                # A deletion passes through the Raft log like any write, but also when the quota is full.
                request = rpc.DeleteRangeRequest(key=b"store/gate")
                await channel.kv.DeleteRange(request, timeout=CALL_TIMEOUT_S)
                return channel
        return None

    def _consume_override(self, disk: DiskState) -> bool:
        path = self._data_directory / OVERRIDE_FILE_NAME
        if not path.exists() or not (position := path.read_text()):
            return False
        path.unlink()
        return position == repr(disk.position)

    async def _prepare_rejoin(self, client: StoreClient, leader: MemberChannel, disk: DiskState) -> None:
        """Return when etcd may start on the data directory, which a new membership replaces if it must."""
        response = await leader.cluster.MemberList(rpc.MemberListRequest(), timeout=CALL_TIMEOUT_S)
        for channel in client.channels:
            if (status := await channel.get_status()) is not None:
                check_compatibility(self._version, status.version, f"member {channel.member.name}")
        entry = self._find_own_entry(response.members)
        if not disk.is_empty and disk.cluster_id != response.header.cluster_id:
            raise InvalidInputError(
                f"data_directory={self._data_directory} is from another cluster, backup or generation "
                "than the running members; move it away to join them with an empty directory"
            )
        if entry is None and not disk.is_empty:
            entry = await self._update_peer_url(leader, response.members, disk)
        is_voter = entry is not None and disk.member_id == entry.ID and not entry.isLearner
        if entry is None:
            entry = await self._find_retired_entry(response.members, disk)
        if follower := await _find_follower(client, leader, response.members):
            healthy = await self._compare_databases(leader, follower, disk if is_voter else None)
            # A leader assumes that a follower keeps what it acknowledged, and a follower with an old disk
            # panics at that leader's first heartbeat. A new leader probes each follower's log instead.
            if is_voter or healthy is follower:
                await _transfer_leadership(leader, follower)
                leader, follower = follower, leader
            if healthy is follower:
                await _transfer_leadership(leader, follower)
                leader = follower
        if is_voter:
            return
        if entry is not None:
            await leader.cluster.MemberRemove(rpc.MemberRemoveRequest(ID=entry.ID), timeout=CALL_TIMEOUT_S)
        # This process has held the lock of the directory since the copy began, so the copy cannot be old.
        # A second pass through the gate would block if another member failed meanwhile.
        await self._join_as_learner(client, leader)
        for path in sorted(self._data_directory.glob("replaced-*"))[:-1]:  # Each has the size of the store.
            shutil.rmtree(path)

    async def _compare_databases(
        self, leader: MemberChannel, follower: MemberChannel, voter_disk: DiskState | None
    ) -> MemberChannel | None:
        """Return the member that must lead because the other is corrupt, or None if either may.

        A leader can replace this member's database with its own, and two copies outvote a healthy member.
        """
        async with StoreClient(self._config, self._member.name, [leader.member]) as leader_client:
            entries = await fetch_differing_entries(leader_client, follower)
        if not entries:
            return None
        reason = f"the databases of {leader.member.name} and {follower.member.name} differ"
        database_path = self._data_directory / "member/snap/db"
        if name := await asyncio.to_thread(find_healthy_member, entries, database_path):
            _logger.error("%s, and this member's database agrees with %s", reason, name)
            return leader if name == leader.member.name else follower
        intact_channels = []
        for channel in (leader, follower):
            async with StoreClient(self._config, self._member.name, [channel.member]) as member_client:
                if not await has_corrupt_entry(member_client, entries):
                    intact_channels.append(channel)
        if len(intact_channels) == 1:
            _logger.error(
                "%s, and only that of %s matches its checksums", reason, intact_channels[0].member.name
            )
            return intact_channels[0]
        status = await leader.maintenance.Status(rpc.StatusRequest(), timeout=CALL_TIMEOUT_S)
        if voter_disk is not None:
            term, index = voter_disk.position
            if status.raftTerm == term and status.raftIndex - index < MAX_REPLAYED_ENTRIES:
                return None  # It replays the Raft log, which has checksums, and then decides the majority.
        self._next_comparison_s = read_clock_s() + COMPARISON_INTERVAL_S
        keys = sorted({entry.key for each in entries.values() for entry in each})[:3]
        remedy = "restore a backup, or from the data directory of the healthy one"
        if voter_disk is not None:
            remedy = f"empty the data directory of the corrupt one and start it, or {remedy}"
        raise UnavailableError(
            f"{reason} in {keys=}, and this member's data does not show which is corrupt; {remedy}"
        )

    def _find_own_entry(self, entries: Any) -> Any | None:
        return next((entry for entry in entries if get_peer_url(self._member) in entry.peerURLs), None)

    async def _update_peer_url(self, leader: MemberChannel, entries: Any, disk: DiskState) -> Any | None:
        """Return the entry of this member if only its address has changed. It then has the new one."""
        entry = next((e for e in entries if (e.ID, e.name) == (disk.member_id, self._member.name)), None)
        if entry is None or await self._is_running(entry):
            return None
        request = rpc.MemberUpdateRequest(ID=entry.ID, peerURLs=[get_peer_url(self._member)])
        await leader.cluster.MemberUpdate(request, timeout=CALL_TIMEOUT_S)
        _logger.info("changed this member's peer URL from %s to %s", entry.peerURLs[0], request.peerURLs[0])
        return entry

    async def _find_retired_entry(self, entries: Any, disk: DiskState) -> Any | None:
        """Return the member that this one replaces: the only one that the configuration does not list."""
        peer_urls = get_peer_urls(self._config).values()
        retired_entries = [entry for entry in entries if entry.peerURLs[0] not in peer_urls]
        if not retired_entries:
            return None
        entry = retired_entries[0]
        if len(retired_entries) > 1 or not disk.is_empty or await self._is_running(entry):
            raise InvalidInputError(
                "the configuration omits members of the running store: "
                f"{', '.join(entry.peerURLs[0] for entry in retired_entries)}; update it, or, to replace "
                "a member, stop that one and start its successor with an empty data directory"
            )
        return entry

    async def _is_running(self, entry: Any) -> bool:
        if not entry.clientURLs:
            return False
        member = StoreMember(entry.name, entry.clientURLs[0].removeprefix("https://"), "")
        async with StoreClient(self._config, self._member.name, [member]) as client:
            return await client.preferred_channel.get_status(CALL_TIMEOUT_S) is not None

    async def _join_as_learner(self, client: StoreClient, leader: MemberChannel) -> None:
        """Copy the data as a non-voting member with a new id, and get a vote once it has caught up."""
        request = rpc.MemberAddRequest(peerURLs=[get_peer_url(self._member)], isLearner=True)
        response = await leader.cluster.MemberAdd(request, timeout=CALL_TIMEOUT_S)
        marker_path = self._data_directory / LEARNER_MARKER_PATH
        if (old_directory := marker_path.parent).exists():
            new_path = old_directory.rename(self._data_directory / f"replaced-{time.time_ns()}")
            _logger.warning("moved the data of a former membership to %s", new_path)
        marker_path.parent.mkdir(0o700)
        marker_path.touch()
        sync_path(marker_path.parent)
        names = {url: name for name, url in get_peer_urls(self._config).items()}
        peer_urls = {
            names.get(entry.peerURLs[0], entry.name): entry.peerURLs[0] for entry in response.members
        }
        _logger.info("copying the store from the other members")
        promotion = rpc.MemberPromoteRequest(ID=response.member.ID)
        with run_child_etcd(self._create_command(peer_urls=peer_urls)) as process:
            async with StoreClient(self._config, self._member.name, [self._member]) as own_client:
                while process.poll() is None:
                    await asyncio.sleep(POLL_INTERVAL_S)
                    status = await own_client.channels[0].get_status()
                    if status is not None and not status.isLearner:
                        marker_path.unlink()
                        sync_path(marker_path.parent)
                        return
                    await self._require_no_blocked_peer(client)
                    if status is None:
                        continue
                    try:
                        await client.call("cluster", "MemberPromote", promotion, timeout_s=POLL_INTERVAL_S)
                    except UnavailableError as error:
                        _logger.debug("the learner is not promoted yet: %s", error)
        raise NodeleaseError(f"etcd exited with code {process.returncode} while it copied the store")

    async def _require_no_blocked_peer(self, client: StoreClient) -> None:
        """Without a quorum, a voter passes its gate only if this member waits in its own, as empty."""
        states = await fetch_peer_states(client, self._credentials)
        for name, state in states.items():
            if isinstance(state, DiskState) and not state.is_empty and "with_leader" not in states.values():
                raise UnavailableError(f"{name} has restarted during the copy, and there is no quorum")

    def _log_refusal_reason(self, reason: str) -> None:
        if reason != self._last_refusal_reason:
            self._last_refusal_reason = reason
            _logger.warning("store member %s waits: %s", self._member.name, reason)


async def _find_follower(client: StoreClient, leader: MemberChannel, entries: Any) -> MemberChannel | None:
    """Return a voter that follows `leader`, or None if `client` has no other voter."""
    voter_urls = {entry.peerURLs[0] for entry in entries if not entry.isLearner}
    channels = [c for c in client.channels if c is not leader and get_peer_url(c.member) in voter_urls]
    for channel in channels:
        if (status := await channel.get_status()) is not None and status.leader:
            return channel
    if channels:
        raise UnavailableError(f"no follower of {leader.member.name} responds")
    return None


async def _transfer_leadership(leader: MemberChannel, follower: MemberChannel) -> None:
    status = await follower.maintenance.Status(rpc.StatusRequest(), timeout=CALL_TIMEOUT_S)
    request = rpc.MoveLeaderRequest(targetID=status.header.member_id)
    await leader.maintenance.MoveLeader(request, timeout=CALL_TIMEOUT_S)
