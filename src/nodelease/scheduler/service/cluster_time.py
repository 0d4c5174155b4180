"""Cluster time: a monotonic clock that the leader writes with each commit and the followers track."""

import asyncio
import contextlib
import math
import time
from collections.abc import Callable
from pathlib import Path

import msgspec

from nodelease.protocol.clock import PeerClock, PeerClockLimit, read_clock_s
from nodelease.protocol.errors import UnavailableError
from nodelease.protocol.node import AgentHello
from nodelease.store.client import StoreClient
from nodelease.store.election import LEADER_KEY, Leadership
from nodelease.store.writer import decode_guard
from nodelease.transport.endpoints import MAX_BACKOFF_S
from nodelease.transport.leader_link import Hello

TRACKING_INTERVAL_S = 0.37  # Not a multiple of the commit interval, so that some readings are fresh.
# How far the tracked estimate may be behind. A heartbeat is stamped before its commit, which may be slow, so
# one observed change bounds its age only loosely. The second change was stamped after the first committed.
MAX_LAG_AFTER_ONE_CHANGE_S = 5.0
MAX_LAG_AFTER_TWO_CHANGES_S = 3 * TRACKING_INTERVAL_S
MAX_ADVANCE_COUNT = 8  # In a heartbeat.


class Heartbeat(msgspec.Struct, array_like=True):
    cluster_time_s: float
    unix_time_s: float
    kernel_boot_id: str
    clock_s: float
    clock_id: int = 0
    term: int = 0
    min_witness_term: int | None = None  # None stands for `clock_id`.
    # (term, seconds) of the latest verified elections that moved time beyond its known lower bound.
    advances: tuple[tuple[int, float], ...] = ()
    uncounted_s: float = 0.0


_decode_heartbeat = msgspec.msgpack.Decoder(Heartbeat).decode


class ClusterClock:
    def __init__(
        self,
        kernel_boot_id: str | None = None,
        read_clock_s: Callable[[], float] = read_clock_s,
        read_unix_time_s: Callable[[], float] = time.time,
    ) -> None:
        """The defaults are this machine's. The fault simulator passes those of a virtual one."""
        self._kernel_boot_id = kernel_boot_id or Path("/proc/sys/kernel/random/boot_id").read_text().strip()
        self.read_clock_s, self._read_unix_time_s = read_clock_s, read_unix_time_s
        self._tracked_payload, self._tracked_at_s = b"", 0.0
        self._estimate = PeerClock()
        self._max_lag_s = math.inf  # Of `_estimate`.
        self._was_live = False
        self.offset_s = 0.0  # Cluster time minus `read_clock_s`, during a term.
        # The latest term that began after an outage of unverified duration.
        self.clock_id = 0
        self.uncounted_s = 0.0  # The sum of the downtimes that only a wall clock has shown.
        self.previous_time_s = math.inf  # Of the last commit before this replica's term, if there was one.
        # The latest such term that may have moved time ahead, so that earlier witnesses verify nothing.
        self._min_witness_term = 0
        self._term = 0  # Of the latest heartbeat.
        self._followed_term = 0  # The latest one of which `_estimate` has a fresh reading.
        self._advances: tuple[tuple[int, float], ...] = ()
        self._term_confirmed_at_s = -math.inf  # No later term was claimed before this time.
        self._witness_term, self._witness_estimate = 0, PeerClock()
        self._witness_limit = PeerClockLimit()  # Of the cluster time of `_witness_term`.
        self._first_agent_hello_at_s = math.inf

    @property
    def needs_witness(self) -> bool:
        """Whether no two clocks agree on the downtime, and a peer that knows better may still connect."""
        now_s = self.read_clock_s()
        if self._max_lag_s < math.inf or now_s >= self._first_agent_hello_at_s + MAX_BACKOFF_S:
            return False
        return not self.is_verified  # The first witness may be far behind, if its announcement was delayed.

    @property
    def is_verified(self) -> bool:
        """Whether a term that began now would keep `clock_id`, and with it the open requests."""
        if self._max_lag_s <= MAX_LAG_AFTER_TWO_CHANGES_S:
            return True
        if not self._tracked_payload:
            return False
        now_s = self.read_clock_s()
        second_estimate_s = self._select_second_estimate(_decode_heartbeat(self._tracked_payload), now_s)
        return self._is_confirmed_by_witness(second_estimate_s, now_s)

    def _select_second_estimate(self, heartbeat: Heartbeat, now_s: float) -> float:
        """Return the time by the wall clock, or the witnesses' upper bound if only that is confirmed."""
        wall_estimate_s = heartbeat.cluster_time_s + self._read_unix_time_s() - heartbeat.unix_time_s
        limit_s = self._witness_limit.convert_time(now_s) + self._sum_advances_after(self._witness_term)
        uses_limit = (
            self._max_lag_s > MAX_LAG_AFTER_TWO_CHANGES_S
            and self._witness_term >= self.clock_id
            and not self._is_confirmed_by_witness(wall_estimate_s, now_s)
            and self._is_confirmed_by_witness(limit_s, now_s)
        )
        return limit_s if uses_limit else wall_estimate_s

    def _sum_advances_after(self, known_term: int) -> float:
        return sum(advance_s for term, advance_s in self._advances if term > known_term)

    def _is_confirmed_by_witness(self, second_estimate_s: float, now_s: float) -> bool:
        if self._witness_term < self._min_witness_term:
            return False
        witness_time_s = self._witness_estimate.convert_time(now_s)
        lower_bound_s = max(self._estimate.convert_time(now_s), witness_time_s)
        tolerance_s = MAX_LAG_AFTER_TWO_CHANGES_S
        return lower_bound_s - tolerance_s <= second_estimate_s <= witness_time_s + tolerance_s

    def record_hello(self, hello: Hello, connected_at_s: float) -> None:
        """The peer has composed `hello` after `connected_at_s`."""
        now_s, witness = self.read_clock_s(), hello.witness
        if isinstance(hello, AgentHello):
            self._first_agent_hello_at_s = min(self._first_agent_hello_at_s, now_s)
        if witness is not None:
            self._record_witness(witness.term, witness.cluster_time_s, now_s)
            if witness.term == self._witness_term and witness.max_cluster_time_s is not None:
                self._witness_limit.record_limit(witness.max_cluster_time_s, connected_at_s)

    def _record_witness(self, term: int, cluster_time_s: float, now_s: float) -> None:
        if term > self._witness_term:
            self._witness_term, self._witness_estimate = term, PeerClock()
            self._witness_limit = PeerClockLimit()
        if term == self._witness_term:
            self._witness_estimate.record_reading(cluster_time_s, now_s)

    def read_time_s(self) -> float:
        """Return the cluster time. It is valid from `start_term` on."""
        return self.read_clock_s() + self.offset_s

    def encode_heartbeat(self) -> bytes:
        now_s = self.read_clock_s()
        self._estimate.record_reading(now_s + self.offset_s, now_s)
        times = (now_s + self.offset_s, self._read_unix_time_s(), self._kernel_boot_id, now_s)
        return msgspec.msgpack.encode(
            Heartbeat(
                *times, self.clock_id, self._term, self._min_witness_term, self._advances, self.uncounted_s
            )
        )

    async def track_leader(self, client: StoreClient) -> None:
        """Follow the leader's heartbeats, so that a store outage before a failover loses no time."""
        while True:
            with contextlib.suppress(UnavailableError):
                sent_at_s = self.read_clock_s()
                entry = await client.get_entry(LEADER_KEY)
                if entry and (guard := decode_guard(entry.value)).payload:
                    self.track_heartbeat(guard.payload, sent_at_s if guard.sequence else None)
            await asyncio.sleep(TRACKING_INTERVAL_S)

    def track_heartbeat(self, payload: bytes, sent_at_s: float | None = None) -> None:
        """Apply the heartbeat that was just read from the store.

        `sent_at_s` is the start of that read, if it showed that no later term has claimed the guard.
        """
        now_s, clock_id = self.read_clock_s(), self.clock_id
        is_live = payload != self._tracked_payload and now_s - self._tracked_at_s < 3 * TRACKING_INTERVAL_S
        is_live &= bool(self._tracked_payload)
        self._record_heartbeat(payload, now_s, is_live=is_live)
        if is_live and self._was_live and clock_id == self.clock_id:
            self._max_lag_s = MAX_LAG_AFTER_TWO_CHANGES_S
        if sent_at_s is not None:
            self._term_confirmed_at_s = sent_at_s
        self._tracked_payload, self._tracked_at_s, self._was_live = payload, now_s, is_live

    def start_term(self, leadership: Leadership) -> None:
        now_s = self.read_clock_s()
        if not leadership.previous_payload:
            self._estimate.record_reading(self._read_unix_time_s(), now_s)
        else:
            heartbeat = self._record_heartbeat(
                leadership.previous_payload, leadership.observed_at_s, is_live=leadership.is_observed_live
            )
            self._term, self.previous_time_s = leadership.writer.term, heartbeat.cluster_time_s
            self._apply_downtime(self._select_second_estimate(heartbeat, now_s), now_s)
            self._followed_term = self._term
        self.offset_s = self._estimate.convert_time(now_s) - now_s
        self._max_lag_s = MAX_LAG_AFTER_TWO_CHANGES_S

    def _apply_downtime(self, second_estimate_s: float, now_s: float) -> None:
        """Move the estimate on by its lag, and start a new `clock_id` unless the result is verified.

        `second_estimate_s` supplies the lag unless the heartbeats or the witnesses rule its value out. The
        witnesses' lower bound verifies the result only if `second_estimate_s` agrees with it. If neither
        bounds the lag, the downtime counts as 0, because a wrong wall clock would end work early.
        """
        is_warm = self._max_lag_s <= MAX_LAG_AFTER_TWO_CHANGES_S
        is_verified = is_warm or self._is_confirmed_by_witness(second_estimate_s, now_s)
        has_witness = not is_warm and self._witness_term > 0
        if has_witness:
            self._estimate.record_reading(self._witness_estimate.convert_time(now_s), now_s)
        max_lag_s = MAX_LAG_AFTER_TWO_CHANGES_S if has_witness else self._max_lag_s
        may_be_ahead = has_witness and self._witness_term < self._min_witness_term
        lower_bound_s = self._estimate.convert_time(now_s)
        if max_lag_s == math.inf:
            self.uncounted_s += max(0.0, second_estimate_s - lower_bound_s)
        elif 0 < second_estimate_s - lower_bound_s <= max_lag_s:
            self._estimate.record_reading(second_estimate_s, now_s)
            may_be_ahead = True
        if is_verified:
            self._repeat_missed_advances(
                lower_bound_s, self._followed_term if is_warm else self._witness_term, now_s
            )
        else:
            self.clock_id, self._advances = self._term, ()
            self._min_witness_term = self._term if may_be_ahead else self._min_witness_term

    def _repeat_missed_advances(self, lower_bound_s: float, known_term: int, now_s: float) -> None:
        """Deadlines from terms after `known_term` include advances that `lower_bound_s` may lack."""
        self._estimate.record_reading(lower_bound_s + self._sum_advances_after(known_term), now_s)
        if (advance_s := self._estimate.convert_time(now_s) - lower_bound_s) > 0:
            self._advances = (*self._advances, (self._term, advance_s))[-MAX_ADVANCE_COUNT:]

    def _record_heartbeat(self, payload: bytes, received_at_s: float, *, is_live: bool) -> Heartbeat:
        heartbeat = _decode_heartbeat(payload)
        min_witness_term, self._advances = heartbeat.min_witness_term, heartbeat.advances
        self.uncounted_s = heartbeat.uncounted_s
        if is_live or heartbeat.kernel_boot_id == self._kernel_boot_id:
            self._followed_term = heartbeat.term
        self._min_witness_term = heartbeat.clock_id if min_witness_term is None else min_witness_term
        if heartbeat.clock_id != self.clock_id:  # Its writer's time may be behind the earlier heartbeats.
            if self._max_lag_s < math.inf:
                # Connected peers send no new hello, so this replica's own estimate is the witness.
                is_valid = self.clock_id >= self._min_witness_term
                term = (heartbeat.clock_id if is_valid else self._min_witness_term) - 1
                self._record_witness(term, self._estimate.convert_time(received_at_s), received_at_s)
            self.clock_id, self._estimate, self._max_lag_s = heartbeat.clock_id, PeerClock(), math.inf
        if heartbeat.kernel_boot_id == self._kernel_boot_id:
            received_at_s, self._max_lag_s = heartbeat.clock_s, 0.0  # The writer read our own clock.
        elif is_live:
            self._max_lag_s = min(self._max_lag_s, MAX_LAG_AFTER_ONE_CHANGE_S)
        if heartbeat.term > self._term:  # It was stamped after that term's claim.
            self._term = heartbeat.term
            if received_at_s - self._term_confirmed_at_s <= MAX_LAG_AFTER_TWO_CHANGES_S:
                self._max_lag_s = min(self._max_lag_s, MAX_LAG_AFTER_TWO_CHANGES_S)
                self._followed_term = heartbeat.term
        self._estimate.record_reading(heartbeat.cluster_time_s, received_at_s)
        return heartbeat
