"""Cluster time: a monotonic clock that the leader writes with each commit and the followers track."""

import asyncio
import contextlib
import time
from pathlib import Path

import msgspec

from nodelease.protocol.clock import PeerClock, read_clock_s
from nodelease.protocol.errors import UnavailableError
from nodelease.store.client import StoreClient
from nodelease.store.election import LEADER_KEY, Leadership
from nodelease.store.writer import decode_guard

TRACKING_INTERVAL_S = 0.37  # Not a multiple of the commit interval, so that some readings are fresh.


class Heartbeat(msgspec.Struct, array_like=True):
    cluster_time_s: float
    unix_time_s: float
    kernel_boot_id: str
    clock_s: float


class ClusterClock:
    def __init__(self) -> None:
        self._kernel_boot_id = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
        self._estimate = PeerClock()
        self._has_live_reading = False
        self._offset_s = 0.0

    def read_time_s(self) -> float:
        """Return the cluster time. It is valid from `start_term` on."""
        return read_clock_s() + self._offset_s

    def encode_heartbeat(self) -> bytes:
        now_s = read_clock_s()
        self._estimate.record_reading(now_s + self._offset_s, now_s)
        return msgspec.msgpack.encode(
            Heartbeat(now_s + self._offset_s, time.time(), self._kernel_boot_id, now_s)
        )

    async def track_leader(self, client: StoreClient) -> None:
        """Follow the leader's heartbeats, so that a store outage before a failover loses no time."""
        previous_payload, previous_at_s = b"", 0.0
        while True:
            with contextlib.suppress(UnavailableError):
                if (entry := await client.get_entry(LEADER_KEY)) and (
                    payload := decode_guard(entry.value).payload
                ):
                    now_s = read_clock_s()
                    is_live = payload != previous_payload and now_s - previous_at_s < 3 * TRACKING_INTERVAL_S
                    self._record_heartbeat(payload, now_s, is_live=is_live and bool(previous_payload))
                    previous_payload, previous_at_s = payload, now_s
            await asyncio.sleep(TRACKING_INTERVAL_S)

    def start_term(self, leadership: Leadership) -> None:
        now_s = read_clock_s()
        if not leadership.previous_payload:
            self._estimate.record_reading(time.time(), now_s)
        else:
            heartbeat = self._record_heartbeat(
                leadership.previous_payload, leadership.observed_at_s, is_live=leadership.is_observed_live
            )
            if not self._has_live_reading:
                # Every replica was down. Only the wall clock knows for how long; a step back counts as 0.
                downtime_s = max(0.0, time.time() - heartbeat.unix_time_s)
                self._estimate.record_reading(heartbeat.cluster_time_s + downtime_s, now_s)
        self._offset_s = self._estimate.convert_time(now_s) - now_s
        self._has_live_reading = True

    def _record_heartbeat(self, payload: bytes, received_at_s: float, *, is_live: bool) -> Heartbeat:
        heartbeat = msgspec.msgpack.decode(payload, type=Heartbeat)
        if heartbeat.kernel_boot_id == self._kernel_boot_id:
            received_at_s, is_live = heartbeat.clock_s, True  # The writer read our own clock.
        self._estimate.record_reading(heartbeat.cluster_time_s, received_at_s)
        self._has_live_reading |= is_live
        return heartbeat
