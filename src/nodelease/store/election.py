"""Leader election by heartbeat: a follower claims the guard key once the leader stops rewriting it."""

import asyncio
import contextlib
import logging
import math
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import NamedTuple, Protocol

from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.errors import UnavailableError
from nodelease.store.checksums import LEADER_KEY as LEADER_KEY
from nodelease.store.client import StoreClient, compare_revision
from nodelease.store.maintenance import clear_space_alarms
from nodelease.store.writer import FencedError, FencedWriter, Guard, claim_guard, decode_guard

POLLS_PER_TIMEOUT = 20
OVERDUE_FRACTION = 0.15  # Of `leader_timeout_s`: one and a half heartbeats.
COMPUTING_TIMEOUT_COUNT = 3  # A leader in a long step has `authority_timeout_s`, and the step's allowance.
SUSPICION_FRACTION = 0.5  # From this fraction of a heartbeat's timeout on, the guard is read more often.
SUSPICION_POLL_FACTOR = 5
SECOND_CANDIDATE_DELAY_S = 0.03
CALL_TIMEOUT_S = 3.0

_logger = logging.getLogger(__name__)


class Leadership(NamedTuple):
    writer: FencedWriter
    previous_payload: bytes  # Empty in the first election.
    observed_at_s: float  # When `previous_payload` was first read.
    is_observed_live: bool  # It was written at most `leader_timeout_s` before `observed_at_s`.


class Monitor(Protocol):
    """Evidence about the other replicas that does not come from the store."""

    def is_computing(self, name: str, now_s: float) -> bool: ...

    def get_silence_fraction(self, name: str, alive_at_s: float) -> float: ...


@dataclass
class FailureDetector:
    """Measures the leader's silence, counting only time in which the store served this follower."""

    leader_timeout_s: float
    monitor: Monitor | None = None
    get_step_allowance_s: Callable[[], float] = lambda: 0.0
    leader_name: str | None = None  # Empty after a resignation.
    alive_at_s: float = 0.0  # The leader wrote after this time, or the first read was sent then.
    revision: int | None = None
    silence_s: float = 0.0
    observed_at_s: float = 0.0
    is_observed_live: bool = False
    last_sent_at_s: float = -math.inf
    last_received_at_s: float = -math.inf
    has_leader_exited: bool = False  # Since it wrote `revision`.

    def record_read(
        self, revision: int, sent_at_s: float, now_s: float, leader_name: str | None = None
    ) -> None:
        if revision != self.revision:
            self.leader_name = leader_name
            self.alive_at_s = sent_at_s if self.revision is None else self.last_sent_at_s
            self.revision, self.silence_s, self.observed_at_s = revision, 0.0, now_s
            self.has_leader_exited = False
            self.is_observed_live = now_s - self.last_sent_at_s <= self.leader_timeout_s
        else:  # A longer gap is a store outage or a pause of this process, and says nothing of the leader.
            max_gap_s = 2 * self.leader_timeout_s / POLLS_PER_TIMEOUT
            is_computing = self.monitor and leader_name and self.monitor.is_computing(leader_name, now_s)
            timeout_count = COMPUTING_TIMEOUT_COUNT + self.get_step_allowance_s() / self.leader_timeout_s
            fraction = 1 / timeout_count if is_computing else 1.0
            self.silence_s += fraction * min(now_s - self.last_received_at_s, max_gap_s)
        self.last_sent_at_s, self.last_received_at_s = sent_at_s, now_s

    @property
    def is_overdue(self) -> bool:
        return self.silence_s >= OVERDUE_FRACTION * self.leader_timeout_s

    @property
    def heartbeat_silence_fraction(self) -> float:
        """At 1 the leader counts as lost. Unlike `silence_s`, it grows during an election of the store."""
        if self.monitor is None or not self.leader_name:
            return 0.0
        return self.monitor.get_silence_fraction(self.leader_name, self.alive_at_s)

    @property
    def is_vacant(self) -> bool:
        is_lost = self.has_leader_exited or self.heartbeat_silence_fraction >= 1
        return (
            self.revision == 0 or self.leader_name == "" or is_lost or self.silence_s >= self.leader_timeout_s
        )


class Election:
    def __init__(
        self,
        client: StoreClient,
        name: str,
        leader_timeout_s: float,
        get_min_silence_s: Callable[[], float] = lambda: 0.0,
        has_exited: Callable[[str, float], Awaitable[bool]] | None = None,
        monitor: Monitor | None = None,
        on_change: Callable[[], None] = lambda: None,
        predecessor_name: str | None = None,
        get_step_allowance_s: Callable[[], float] = lambda: 0.0,
    ) -> None:
        """For `get_min_silence_s`, this replica lets the others claim a silent leader's key first.

        `has_exited` gets an overdue leader's name and a timeout. True saves the rest of `leader_timeout_s`.
        `on_change` follows each change of `leader_name`. If a machine is lost, this replica claims first only
        if the leader was `predecessor_name`, so that clients know where to connect meanwhile.
        """
        self._get_min_silence_s, self._get_step_allowance_s = get_min_silence_s, get_step_allowance_s
        self._has_exited, self._monitor, self._on_change = has_exited, monitor, on_change
        self._predecessor_name = predecessor_name
        self._yielded_revision = 0
        self._incarnation = 0  # Of this replica's latest claim.
        self._sent_incarnation: int | None = None  # Of its latest claim, even one without a response.
        self._poll_interval_s = leader_timeout_s / POLLS_PER_TIMEOUT
        self.leader_name: str | None = None  # This replica's own name only after it has won.
        self.is_successor = False  # The previous leader has passed the guard to this replica.
        self._client = client
        self._name = name
        self._leader_timeout_s = leader_timeout_s

    async def campaign(self) -> Leadership:
        """Follow the leader, through any store outage, until this replica has replaced it."""
        self._set_leader_name(None)
        detector = FailureDetector(self._leader_timeout_s, self._monitor, self._get_step_allowance_s)
        suspicion_fraction = 0.0  # The highest since the leader was last heard.
        while True:
            leader_name = detector.leader_name
            try:
                if leadership := await self._poll_leader(detector):
                    self._set_leader_name(self._name)
                    return leadership
            except FencedError:
                continue  # Another replica won, or the leader wrote again.
            except UnavailableError as error:
                self._set_leader_name(None)
                _logger.warning("cannot take part in the election: %s", error)
            if is_suspicious := detector.heartbeat_silence_fraction >= SUSPICION_FRACTION:
                suspicion_fraction = max(suspicion_fraction, detector.heartbeat_silence_fraction)
            elif leader_name != detector.leader_name:  # Another follower has replaced it.
                suspicion_fraction = 0.0
            elif suspicion_fraction:
                _logger.info("the leader was silent for %.2f of replica_timeout_s", suspicion_fraction)
                suspicion_fraction = 0.0
            await asyncio.sleep(self._poll_interval_s / (SUSPICION_POLL_FACTOR if is_suspicious else 1))

    async def resign(self, successor: str = "") -> None:
        """After its term, pass this replica's guard to `successor`, or mark it as vacant.

        No follower then waits for a timeout, unless `successor` fails too.
        """
        self._set_leader_name(None)
        self._sent_incarnation = None  # If the resignation fails, this replica still does not claim first.
        with contextlib.suppress(UnavailableError):
            entry = await self._client.get_entry(LEADER_KEY, CALL_TIMEOUT_S)
            if entry and (guard := decode_guard(entry.value)).incarnation == self._incarnation:
                await self._claim_guard(guard, entry.mod_revision, successor)

    def _set_leader_name(self, name: str | None) -> None:
        if name != self.leader_name:
            self.leader_name = name
            self._on_change()

    async def _claim_guard(self, guard: Guard, revision: int, name: str) -> FencedWriter:
        """The claim keeps the payload, in case this replica fails before its first commit."""
        claim = Guard(guard.incarnation + 1, guard.writer_id, writer_name=name, payload=guard.payload)
        condition = compare_revision(LEADER_KEY, revision)
        self._sent_incarnation = claim.incarnation
        writer = await claim_guard(self._client, LEADER_KEY, claim, condition, CALL_TIMEOUT_S)
        self._incarnation = claim.incarnation
        return writer

    async def _poll_leader(self, detector: FailureDetector) -> Leadership | None:
        sent_at_s = read_clock_s()
        entry = await self._client.get_entry(LEADER_KEY, CALL_TIMEOUT_S)
        revision, guard = (entry.mod_revision, decode_guard(entry.value)) if entry else (0, Guard(0))
        detector.record_read(revision, sent_at_s, read_clock_s(), guard.writer_name)
        # This replica's own term has ended. On a slow store, the silence would take ten reads to measure.
        if (guard.writer_name, guard.incarnation) == (self._name, self._sent_incarnation):
            detector.has_leader_exited = True
        is_own_claim = guard.incarnation in (self._incarnation, self._sent_incarnation)
        self.is_successor = guard.writer_name == self._name and guard.sequence == 0 and not is_own_claim
        detector.has_leader_exited |= self.is_successor
        if self._has_exited is not None and detector.is_overdue and not detector.is_vacant:
            detector.has_leader_exited = await self._has_exited(guard.writer_name, self._poll_interval_s / 2)
        is_deferring = detector.silence_s < self._get_min_silence_s()
        if not detector.is_vacant or (is_deferring and revision != 0):
            self._set_leader_name(None if guard.writer_name in ("", self._name) else guard.writer_name)
            return None
        self._set_leader_name(None)
        is_second = detector.heartbeat_silence_fraction >= 1 and guard.writer_name != self._predecessor_name
        if is_second and self._yielded_revision != revision:
            self._yielded_revision = revision
            await asyncio.sleep(SECOND_CANDIDATE_DELAY_S)
            return None
        evidence = (detector.leader_name, detector.silence_s, detector.heartbeat_silence_fraction)
        try:
            writer = await self._claim_guard(guard, revision, self._name)
        except FencedError:
            raise
        except UnavailableError:
            await clear_space_alarms(self._client)  # A full store has no leader to do this.
            raise
        _logger.info(
            "replaced the leader %r after %.2f s without a commit and %.2f of replica_timeout_s", *evidence
        )
        is_live = detector.is_observed_live and guard.sequence > 0  # At 0 the payload is an inherited one.
        return Leadership(writer, guard.payload, detector.observed_at_s, is_live)
