"""Reads the sync latency of the store's members, and moves Raft's leadership away from a slow disk."""

import asyncio
import logging
import math
from collections.abc import Callable

import grpc
from aetcd import rpc

from nodelease.config import SiteConfig
from nodelease.protocol.clock import read_clock_s
from nodelease.scheduler.leadership.disks import MIN_SLOW_SYNC_S, DiskComparison, SyncTotals
from nodelease.store.client import StoreClient
from nodelease.store.credentials import find_credentials
from nodelease.store.disk_metrics import create_metrics_session, fetch_sync_totals

SAMPLE_INTERVAL_S = 0.5  # While commits are slow.
IDLE_SAMPLE_INTERVAL_S = 5.0
CALL_TIMEOUT_S = 3.0

_logger = logging.getLogger(__name__)


class DiskMonitor:
    def __init__(self, config: SiteConfig, name: str, client: StoreClient) -> None:
        self.comparison = DiskComparison()
        self._config, self._name, self._client = config, name, client

    def apply_config(self, config: SiteConfig) -> None:
        self._config = config

    async def run(self, is_leader: Callable[[], bool], get_commit_s: Callable[[], float]) -> None:
        """Only the leader samples. `get_commit_s` returns the duration of its latest commit."""
        if len(self._config.store) == 1:
            return
        async with create_metrics_session(find_credentials(self._config, self._name)) as session:
            sampled_at_s = -math.inf
            while True:
                await asyncio.sleep(SAMPLE_INTERVAL_S)
                is_due = read_clock_s() > sampled_at_s + IDLE_SAMPLE_INTERVAL_S
                if not is_leader():
                    if is_due:
                        self.comparison.record_totals({})
                elif is_due or get_commit_s() > MIN_SLOW_SYNC_S:
                    sampled_at_s = read_clock_s()
                    totals = await fetch_sync_totals(session, self._config.store)
                    self.comparison.record_totals({name: SyncTotals(*each) for name, each in totals.items()})
                    if self.comparison.list_slow_members():
                        await self._move_leadership()

    async def _move_leadership(self) -> None:
        """Every member must be a running voter: one that rejoins selects the leader itself."""
        channels = {channel.member.name: channel for channel in self._client.channels}
        responses = await asyncio.gather(*(channel.get_status() for channel in channels.values()))
        statuses = {
            n: s for n, s in zip(channels, responses, strict=True) if s and s.leader and not s.isLearner
        }
        leader = next((name for name, s in statuses.items() if s.leader == s.header.member_id), None)
        if len(statuses) < len(channels) or leader is None:
            return
        if (successor := self.comparison.select_successor(leader, read_clock_s())) is None:
            return
        _logger.warning(
            "a sync takes %.3f s on store member %s and %.3f s on %s, so Raft's leadership moves there",
            *(self.comparison.latencies_s[leader], leader, self.comparison.latencies_s[successor], successor),
        )
        self.comparison.record_move(read_clock_s())  # Also a failed move blocks commits for a moment.
        request = rpc.MoveLeaderRequest(targetID=statuses[successor].header.member_id)
        try:
            await channels[leader].maintenance.MoveLeader(request, timeout=CALL_TIMEOUT_S)  # Only it accepts.
        except grpc.RpcError as error:
            _logger.warning("cannot move Raft's leadership to %s: %s", successor, error.details())
