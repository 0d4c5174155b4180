"""The steps of one term, on any event loop: run the state machine, commit its output, and only then send it.

`Leader` runs them on asyncio, and the fault simulator on virtual time.
"""

import contextlib
import logging
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterator, Mapping

from nodelease.config import SiteConfig
from nodelease.protocol.errors import NodeleaseError, UnavailableError
from nodelease.scheduler.core import Output, Scheduler
from nodelease.scheduler.records import FORMAT_VERSION, NODE_SET_VERSION, ShareRecord
from nodelease.scheduler.service.batch_log import BatchLog
from nodelease.scheduler.service.calendar_shift import shift_calendar
from nodelease.scheduler.service.cluster_time import ClusterClock
from nodelease.scheduler.service.ledger_codec import LedgerCodec
from nodelease.scheduler.service.standby import Standby

HEARTBEATS_PER_TIMEOUT = 10
MIN_STEP_DELAY_S = 0.001
BACKLOG_READ_S = 0.01
LARGE_COMMIT_BYTES = 2 * 2**20  # About 30,000 nodes.
MIN_LOGGED_STEP_S = 0.25

_logger = logging.getLogger(__name__)


class ResignationError(UnavailableError):
    """The leader reaches the store, but another replica would serve better."""


class LeaderDriver(ABC):
    scheduler: Scheduler  # Set by `_load_ledger`.

    def __init__(self, config: SiteConfig, clock: ClusterClock, read_clock_s: Callable[[], float]) -> None:
        self.clock = clock
        self.codec, self.batch_log = LedgerCodec(), BatchLog()
        self._config = config
        self._read_clock_s = read_clock_s
        self._heartbeat_interval_s = config.timeouts.leader_timeout_s / HEARTBEATS_PER_TIMEOUT
        self._confirmed_at_s = read_clock_s()  # The start of the latest successful commit.
        self._has_ended, self._step_allowance_s = False, 0.0
        self._resignation_cause: str | None = None
        self.is_ledger_discarded = False
        # A `ShareRecord` tells each later leader that all replicas are upgraded, even if one is down then.
        self._has_share_record = self.are_replicas_upgraded = False
        self.successor = ""  # After a resignation.
        self._commit_callbacks: list[Callable[[], None]] = []

    @abstractmethod
    def request_step(self) -> None: ...

    @abstractmethod
    async def _wait_for_request(self, timeout_s: float) -> None:
        """Return once `request_step` was called since the previous return, or after `timeout_s`."""

    @abstractmethod
    async def _write_changes(
        self, puts: dict[str, bytes], deleted_keys: list[str], heartbeat: bytes, timeout_s: float
    ) -> None:
        """Commit under the leader's guard, or raise `UnavailableError`."""

    @property
    def has_authority(self) -> bool:
        """False once this leader has gone without a commit for longer than any step can explain.

        After `authority_end_s` no table renews a lease, and the output of a step waits for a commit.
        """
        self._has_ended |= self._read_clock_s() > self.authority_end_s + self._step_allowance_s
        return not self._has_ended

    @property
    def authority_end_s(self) -> float:
        """Until when a lease renewal is safe unless a commit follows, on this machine's clock."""
        return self._confirmed_at_s + self._config.timeouts.authority_timeout_s

    def resign(self, cause: str, successor: str) -> None:
        """End the term now, so that another replica takes over."""
        self._has_ended, self._resignation_cause, self.successor = True, cause, successor
        self.request_step()

    def discard_ledger(self, error: Exception) -> None:
        """End the term without another step, because `error` may have left the ledger half changed."""
        self._has_ended = self.is_ledger_discarded = True
        _logger.error("a change of the ledger raised %s", type(error).__name__, exc_info=error)
        self.request_step()

    @contextlib.contextmanager
    def guard_changes(self) -> Iterator[None]:
        """A `NodeleaseError` rejects a call before it changes anything."""
        try:
            yield
        except NodeleaseError:
            raise
        except Exception as error:
            self.discard_ledger(error)
            raise

    def apply_format_versions(self, versions: Mapping[str, int]) -> None:
        """Use each format from now on if `versions` shows that all other replicas read it."""
        is_complete = len(versions) >= len(self._config.scheduler) - 1
        min_version = min(versions.values(), default=FORMAT_VERSION) if is_complete else 1
        self.are_replicas_upgraded |= min_version >= FORMAT_VERSION
        self.codec.node_sets.is_enabled |= self.are_replicas_upgraded or min_version >= NODE_SET_VERSION

    def call_after_commit(self, callback: Callable[[], None]) -> None:
        """Call `callback` once the present state is durable, and never if the term ends first."""
        self._commit_callbacks.append(callback)
        self.request_step()

    def _load_ledger(self, term: int, standby: Standby) -> None:
        self.batch_log, self.codec.node_sets = standby.batch_log, standby.node_sets
        records, clock = standby.list_records(self.codec), self.clock
        standby.batch_log.start_term(term)
        standby.node_sets.start_term(term)
        self._has_share_record = ShareRecord in map(type, records)
        self.are_replicas_upgraded = self._has_share_record or not (records or standby.node_index.nodes)
        self.apply_format_versions({})
        shifted_records = shift_calendar(records, clock.uncounted_s)
        self.scheduler = Scheduler(
            self._config,
            term,
            records,
            clock.read_time_s(),
            clock.clock_id,
            standby.node_index,
            clock.previous_time_s,
        )
        for record in shifted_records:
            self.scheduler.ledger.save(record)

    async def _run_steps(self, deliver: Callable[[Output], None]) -> None:
        """Lead until the term ends, which raises `UnavailableError`."""
        try:
            while self.has_authority:
                started_at_s = self._read_clock_s()
                node_count = len(self.scheduler.ledger.nodes)
                self._step_allowance_s = self._config.timeouts.compute_step_allowance_s(node_count)
                callbacks, self._commit_callbacks = self._commit_callbacks, []
                self._store_upgrade()
                output = self.scheduler.run_step(self.clock.read_time_s())
                needs_commit = bool(callbacks) or self._get_heartbeat_delay_s() <= 0
                computed_at_s = self._read_clock_s()
                await self._publish_output(output, deliver, needs_commit=needs_commit)
                if (duration_s := self._read_clock_s() - started_at_s) >= MIN_LOGGED_STEP_S:
                    details = duration_s, computed_at_s - started_at_s, len(output.nodes)
                    _logger.info(
                        "a step took %.3f s, of which %.3f s preceded its commit of %d nodes", *details
                    )
                for callback in callbacks:
                    callback()
                timer_delay_s = self.scheduler.get_next_step_time() - self.clock.read_time_s()
                delay_s = min(timer_delay_s, self._get_heartbeat_delay_s())
                await self._wait_for_request(max(delay_s, MIN_STEP_DELAY_S))
                if self._read_clock_s() - started_at_s > self._config.timeouts.leader_timeout_s / 2:
                    await self._read_backlog()
            if self._resignation_cause is not None:
                raise ResignationError(
                    f"{self._resignation_cause}, so this replica resigns for {self.successor}"
                )
            if self.is_ledger_discarded:
                raise UnavailableError("an unexpected exception may have left the ledger half changed")
            raise UnavailableError(f"no commit for {self._config.timeouts.authority_timeout_s} s")
        finally:
            self._has_ended = True

    def _store_upgrade(self) -> None:
        ledger = self.scheduler.ledger
        ledger.accounting.can_store_shares = self.are_replicas_upgraded
        if self.are_replicas_upgraded and not self._has_share_record:
            ledger.save(ledger.accounting.shares)
            self._has_share_record = True

    async def _read_backlog(self) -> None:
        """Let waiting messages precede the timers, so that a pause of this process is no peer's silence."""
        end_s = self._read_clock_s() + BACKLOG_READ_S
        while self._read_clock_s() < end_s:
            await self._wait_for_request(BACKLOG_READ_S)

    def _get_heartbeat_delay_s(self) -> float:
        return self._confirmed_at_s + self._heartbeat_interval_s - self._read_clock_s()

    async def _publish_output(
        self, output: Output, deliver: Callable[[Output], None], *, needs_commit: bool
    ) -> None:
        """Heartbeats enclose a large commit, so that it shares no `authority_timeout_s` with a long step."""
        is_large = False
        if output.records or output.nodes or output.deleted_keys or needs_commit:
            changes = self.codec.encode_changes(output.records, output.deleted_keys, output.nodes)
            if probes := output.take_probes():
                deliver(probes)
            puts, deleted_keys = self.batch_log.encode_changes(*changes)
            if is_large := sum(map(len, puts.values())) >= LARGE_COMMIT_BYTES:
                await self._commit({}, [])
            await self._commit(puts, deleted_keys)
        deliver(output)
        if is_large:
            await self._commit({}, [])

    async def _commit(self, puts: dict[str, bytes], deleted_keys: list[str]) -> None:
        started_at_s, timeout_s = self._read_clock_s(), self._config.timeouts.authority_timeout_s
        await self._write_changes(puts, deleted_keys, self.clock.encode_heartbeat(), timeout_s)
        self._confirmed_at_s = started_at_s
