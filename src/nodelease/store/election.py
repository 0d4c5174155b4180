"""Leader election by heartbeat: a follower claims the guard key once the leader stops rewriting it."""

import asyncio
import logging
import math
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import NamedTuple

from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.errors import UnavailableError
from nodelease.store.client import StoreClient, compare_revision
from nodelease.store.maintenance import clear_space_alarms
from nodelease.store.writer import FencedError, FencedWriter, Guard, claim_guard, decode_guard

LEADER_KEY = b"store/leader"
POLLS_PER_TIMEOUT = 20
OVERDUE_FRACTION = 0.15  # Of `leader_timeout_s`: one and a half heartbeats.
CALL_TIMEOUT_S = 3.0

_logger = logging.getLogger(__name__)


class Leadership(NamedTuple):
    writer: FencedWriter
    previous_payload: bytes  # Empty in the first election.
    observed_at_s: float  # When `previous_payload` was first read.
    is_observed_live: bool  # It was written at most `leader_timeout_s` before `observed_at_s`.


@dataclass
class FailureDetector:
    """Measures the leader's silence, counting only time in which the store served this follower."""

    leader_timeout_s: float
    revision: int | None = None
    silence_s: float = 0.0
    observed_at_s: float = 0.0
    is_observed_live: bool = False
    last_sent_at_s: float = -math.inf
    last_received_at_s: float = -math.inf
    has_leader_exited: bool = False  # Since it wrote `revision`.

    def record_read(self, revision: int, sent_at_s: float, now_s: float) -> None:
        if revision != self.revision:
            self.revision, self.silence_s, self.observed_at_s = revision, 0.0, now_s
            self.has_leader_exited = False
            self.is_observed_live = now_s - self.last_sent_at_s <= self.leader_timeout_s
        else:  # A longer gap is a store outage or a pause of this process, and says nothing of the leader.
            max_gap_s = 2 * self.leader_timeout_s / POLLS_PER_TIMEOUT
            self.silence_s += min(now_s - self.last_received_at_s, max_gap_s)
        self.last_sent_at_s, self.last_received_at_s = sent_at_s, now_s

    @property
    def is_overdue(self) -> bool:
        return self.silence_s >= OVERDUE_FRACTION * self.leader_timeout_s

    @property
    def is_vacant(self) -> bool:
        return self.revision == 0 or self.has_leader_exited or self.silence_s >= self.leader_timeout_s


class Election:
    def __init__(
        self,
        client: StoreClient,
        name: str,
        leader_timeout_s: float,
        get_min_silence_s: Callable[[], float] = lambda: 0.0,
        has_exited: Callable[[str, float], Awaitable[bool]] | None = None,
    ) -> None:
        """For `get_min_silence_s`, this replica lets the others claim a silent leader's key first.

        `has_exited` gets an overdue leader's name and a timeout. True saves the rest of `leader_timeout_s`.
        """
        self._get_min_silence_s = get_min_silence_s
        self._has_exited = has_exited
        self._poll_interval_s = leader_timeout_s / POLLS_PER_TIMEOUT
        self.leader_name: str | None = None  # This replica's own name only after it has won.
        self._client = client
        self._name = name
        self._leader_timeout_s = leader_timeout_s

    async def campaign(self) -> Leadership:
        """Follow the leader, through any store outage, until this replica has replaced it."""
        self.leader_name = None
        detector = FailureDetector(self._leader_timeout_s)
        while True:
            try:
                if leadership := await self._poll_leader(detector):
                    self.leader_name = self._name
                    return leadership
            except FencedError:
                continue  # Another replica won, or the leader wrote again.
            except UnavailableError as error:
                self.leader_name = None
                _logger.warning("cannot take part in the election: %s", error)
            await asyncio.sleep(self._poll_interval_s)

    async def _poll_leader(self, detector: FailureDetector) -> Leadership | None:
        sent_at_s = read_clock_s()
        entry = await self._client.get_entry(LEADER_KEY, CALL_TIMEOUT_S)
        revision, guard = (entry.mod_revision, decode_guard(entry.value)) if entry else (0, Guard(0))
        detector.record_read(revision, sent_at_s, read_clock_s())
        if self._has_exited is not None and detector.is_overdue and not detector.is_vacant:
            detector.has_leader_exited = await self._has_exited(guard.writer_name, self._poll_interval_s / 2)
        is_deferring = detector.silence_s < self._get_min_silence_s()
        if not detector.is_vacant or (is_deferring and revision != 0):
            self.leader_name = None if guard.writer_name == self._name else guard.writer_name
            return None
        self.leader_name = None
        # The claim keeps the payload, in case this replica fails before its first commit.
        claim = Guard(guard.incarnation + 1, writer_name=self._name, payload=guard.payload)
        condition = compare_revision(LEADER_KEY, revision)
        try:
            writer = await claim_guard(self._client, LEADER_KEY, claim, condition, CALL_TIMEOUT_S)
        except FencedError:
            raise
        except UnavailableError:
            await clear_space_alarms(self._client)  # A full store has no leader to do this.
            raise
        is_live = detector.is_observed_live and guard.sequence > 0  # At 0 the payload is an inherited one.
        return Leadership(writer, guard.payload, detector.observed_at_s, is_live)
