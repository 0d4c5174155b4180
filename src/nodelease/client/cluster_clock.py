"""The reading of cluster time that precedes an urgent request. The requests of a burst share one."""

import math
from typing import NamedTuple

from nodelease.client.session import Session
from nodelease.protocol.clock import PeerClock, read_clock_s
from nodelease.protocol.resources import ClockReading

# From the start of a read. Its delay in transit shortens a deadline, so a later call does not share it.
MAX_READING_AGE_S = 0.25
POLL_INTERVAL_S, SLOW_POLL_INTERVAL_S = 0.004, 0.05  # Within `MAX_READING_AGE_S` of a call, and afterwards.


class ClusterClock(NamedTuple):
    clock: PeerClock
    id: int | None
    expires_at_s: float
    has_script_bridge: bool = True


class ClockReader:
    """Threads that race each make their own read."""

    def __init__(self, session: Session) -> None:
        self._session = session
        self._latest = ClusterClock(PeerClock(), None, -math.inf)
        self._pending_until_s = -math.inf  # The expiry of the read in progress.

    async def read_clock(self, deadline_s: float, response_timeout_s: float) -> ClusterClock:
        """Slow reads get one more in each `MAX_READING_AGE_S`, because each needs a TLS handshake."""
        called_at_s = read_clock_s()
        halfway_s = (called_at_s + deadline_s) / 2
        wait_end_s = halfway_s if halfway_s < self._pending_until_s else deadline_s
        while called_at_s >= (latest := self._latest).expires_at_s:
            if (now_s := read_clock_s()) >= min(wait_end_s, self._pending_until_s):
                return await self._send_read(deadline_s, response_timeout_s)
            interval_s = POLL_INTERVAL_S if now_s < called_at_s + MAX_READING_AGE_S else SLOW_POLL_INTERVAL_S
            # All waiters resume at once, so that their requests share a batch.
            await self._session.sleep_until(min(now_s + interval_s - now_s % interval_s, wait_end_s))
        return latest

    async def _send_read(self, deadline_s: float, response_timeout_s: float) -> ClusterClock:
        clock = PeerClock()
        self._pending_until_s = expires_at_s = read_clock_s() + MAX_READING_AGE_S
        try:
            reading = await self._session.request(
                "GET",
                "/v1/clock",
                ClockReading,
                deadline_s=deadline_s,
                response_timeout_s=response_timeout_s,
                watches_leader=True,
            )
        finally:
            self._pending_until_s = -math.inf
        clock.record_reading(reading.cluster_time_s, read_clock_s())
        cluster_clock = ClusterClock(clock, reading.clock_id, expires_at_s, reading.has_script_bridge)
        self._latest = max(self._latest, cluster_clock, key=lambda each: each.expires_at_s)
        return cluster_clock
