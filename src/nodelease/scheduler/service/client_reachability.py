"""Lets a leader resign whose `http_address` neither a client nor that client's follower reaches.

The follower says so through the store. A leader that gets any call stays, so an overload deposes none. The
key decides only when a leader resigns, never what is safe.
"""

import asyncio
import contextlib
import math
import os

from nodelease.config import SiteConfig
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.errors import NodeleaseError
from nodelease.scheduler.service.driver import LeaderDriver
from nodelease.store.client import StoreClient
from nodelease.transport.endpoints import is_connection_accepted

REPORT_KEY = "unreachable_leader"  # The leader's name, a space, and a nonce.
POLL_INTERVAL_S = 1.0
PROBE_DURATION_S = 10.0  # After a client's latest call for a relay.
REQUIRED_REPORT_COUNT = 3  # Without a call in between.


class ClientReachability:
    def __init__(self, config: SiteConfig, name: str, client: StoreClient) -> None:
        self.call_count = 0  # Of all calls to this replica.
        self._addresses = {replica.name: replica.http_address for replica in config.scheduler}
        self._name, self._client = name, client
        self._relayed_name, self._probe_end_s = "", -math.inf

    def record_relay(self, leader_name: str) -> None:
        self._relayed_name, self._probe_end_s = leader_name, read_clock_s() + PROBE_DURATION_S

    async def report_unreachable_leader(self) -> None:
        """Run it while this replica follows."""
        while True:
            await asyncio.sleep(POLL_INTERVAL_S / 2)
            name = self._relayed_name
            if read_clock_s() < self._probe_end_s and not await is_connection_accepted(
                self._addresses[name], POLL_INTERVAL_S
            ):
                with contextlib.suppress(NodeleaseError):
                    await self._client.put(REPORT_KEY, f"{name} {os.urandom(8).hex()}".encode())

    async def resign_if_unreachable(self, leader: LeaderDriver) -> None:
        reports: set[bytes] = set()  # Since the latest call. The first may be from any earlier time.
        while len(reports) <= REQUIRED_REPORT_COUNT:
            call_count = self.call_count
            await asyncio.sleep(POLL_INTERVAL_S)
            report = await self._read_report() if self.call_count == call_count else b""
            if self.call_count != call_count or report.rpartition(b" ")[0] != self._name.encode():
                reports.clear()
            else:
                reports.add(report)
        leader.resign(f"no client or follower reaches http_address={self._addresses[self._name]!r}")

    async def _read_report(self) -> bytes:
        with contextlib.suppress(NodeleaseError):
            if (entry := await self._client.get_entry(REPORT_KEY.encode())) is not None:
                return bytes(entry.value)
        return b""
