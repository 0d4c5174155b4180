"""`PilotDriver` on asyncio, with the scheduler link, the agents' connections and the site's store."""

import asyncio
import contextlib
import itertools
import logging
import time
from collections.abc import Callable, Coroutine, Iterator
from typing import Any, Literal

from nodelease.config import SiteConfig
from nodelease.file_calls import start_file_call
from nodelease.lease_permits import LeasePermits
from nodelease.pilot.agent_links import AgentLinks
from nodelease.pilot.audit import MERGE_INTERVAL_S, QueueAudit
from nodelease.pilot.core import TICK_INTERVAL_S
from nodelease.pilot.dispatch.dispatcher import Connect, Send
from nodelease.pilot.dispatch.node_health import NodeHealth
from nodelease.pilot.driver import PilotDriver
from nodelease.pilot.log.queue_log import QueueLog
from nodelease.pilot.log.storage import SiteStorage, retry_call
from nodelease.pilot.publisher import Publisher
from nodelease.pilot.queue.records import Record
from nodelease.pilot.queue.task_queue import TaskQueue
from nodelease.pilot.space_reservations import SpaceReservations
from nodelease.pilot.store_usage import StoreUsage
from nodelease.pilot.waiters import Waiters
from nodelease.protocol.allocation import (
    LeaseRenewed,
    PilotHello,
    PilotToScheduler,
    Release,
    SchedulerToPilot,
)
from nodelease.protocol.attempts import AgentToPilot, AttemptId, OutputChunk, ReadOutput
from nodelease.protocol.clock import measure_offset_s, read_clock_s
from nodelease.protocol.errors import NodeleaseError, UnavailableError
from nodelease.protocol.identifiers import get_generation_base
from nodelease.protocol.quota import LAUNCH_USAGE_INTERVAL_S
from nodelease.protocol.revocations import (
    CERTIFICATE_REVOCATION_PREFIX,
    compute_validity_limits,
    decode_revocations,
)
from nodelease.results.publisher_process import PublisherPool
from nodelease.store.client import StoreClient
from nodelease.store.writer import GENERATION_KEY, FencedError
from nodelease.transport.connection import revoke_certificates
from nodelease.transport.leader_link import LeaderLink
from nodelease.transport.tls import Identity, create_context

OUTPUT_TIMEOUT_S = 10.0
CLIENT_IDLE_S = 60.0
REVOCATION_INTERVAL_S = 10.0
RECOVERY_ERROR_DURATION_S = 2.0  # A process that cannot recover its queue answers with the cause, then exits.
# After a longer `_advance`, as with thousands of shapes, calls and commits get as much time before the next.
LONG_ADVANCE_S = 0.05
PERMIT_RESTORATION_INTERVAL_S = 10.0

_logger = logging.getLogger(__name__)


class PilotService(PilotDriver):
    _leader: LeaderLink  # Set by `run`.
    publisher: Publisher  # Set before the dispatcher, as are the next two.
    audit: QueueAudit
    reservations: SpaceReservations

    def __init__(
        self, config: SiteConfig, identity: Identity, name: str, incarnation: int, store_client: StoreClient
    ) -> None:
        super().__init__(config, name, incarnation, read_clock_s)
        self.renewal: LeaseRenewed | None = None  # The latest.
        self.recovery_error = ""
        self._config = config
        self._incarnation = incarnation
        self._store_client = store_client
        self.store_usage = StoreUsage(config.store_quota_mb << 20, has_archive=bool(config.archive_directory))
        self._waiters = Waiters()
        self._context = create_context(config.tls_directory, identity, is_server=False)
        self._task_group = asyncio.TaskGroup()
        self._agents = AgentLinks(
            self._task_group, self._context, self._handle_agent_connection, self._handle_agent_message
        )
        self._next_advance_s = 0.0
        self._call_count = 0
        self._revoked_grants: set[tuple[str, int]] = set()  # (node, epoch)
        self._permit_error = ""  # The latest, which is logged once.
        self._called_at_s = read_clock_s()
        self._output_request_ids = itertools.count()
        self._output_requests: dict[int, asyncio.Future[bytes | None]] = {}

    async def run(self, endpoint: str) -> None:
        """Serve until this incarnation is fenced."""
        hello = PilotHello(self.name, self._incarnation, endpoint)
        self._leader = LeaderLink(hello, SchedulerToPilot, self._handle_scheduler_message)
        try:
            async with self._task_group:
                self._start_task(self._leader.run(self._config.scheduler, self._context))
                self._start_task(self._recover_and_serve_queue())
                self._start_task(self._monitor_store_access())
                self._start_task(self._track_revocations())
                while not self.core.negotiator.is_fenced:
                    idle_s = 0.0 if self._call_count else read_clock_s() - self._called_at_s
                    self.core.negotiator.is_idle = idle_s > CLIENT_IDLE_S
                    if self.core.dispatcher is not None:
                        # Only a running process lets a lease expire.
                        self.core.negotiator.is_idle &= not self.core.dispatcher.queue.leased_ranges
                        self.core.negotiator.is_idle &= self.audit.is_settled
                        self.core.dispatcher.has_queued_handshakes = self._agents.handshakes.is_backlogged
                    self._advance()
                    await asyncio.sleep(TICK_INTERVAL_S)
                raise FencedError("the scheduler has ended this incarnation")
        except* FencedError as errors:
            _logger.info("exiting: %s", errors.exceptions[0])
        finally:
            self._has_exited = True

    def apply_config(self, config: SiteConfig) -> None:
        self._config = config
        self.core.set_policy(config.policy)
        if hasattr(self, "_leader"):
            self._leader.dialer.set_replicas(config.scheduler)

    @contextlib.contextmanager
    def track_call(self) -> Iterator[None]:
        """Keep the process of an ended pilot alive during a client's call."""
        self._call_count += 1
        try:
            yield
        finally:
            self._call_count -= 1
            self._called_at_s = read_clock_s()

    async def read_running_output(
        self, node: str, attempt_id: AttemptId, stream: Literal["stdout", "stderr"], offset: int
    ) -> bytes | None:
        """Return None if the attempt no longer runs on `node`."""
        request_id = next(self._output_request_ids)
        answer: asyncio.Future[bytes | None] = asyncio.get_running_loop().create_future()
        self._output_requests[request_id] = answer
        queue_id = self.get_allocation().queue_id
        generation_base = get_generation_base(self._incarnation)
        self._agents.send(node, ReadOutput(request_id, queue_id, attempt_id, stream, offset, generation_base))
        try:
            return await asyncio.wait_for(answer, OUTPUT_TIMEOUT_S)
        except TimeoutError:
            raise UnavailableError(f"{node=} has not sent the output in {OUTPUT_TIMEOUT_S} s") from None
        finally:
            del self._output_requests[request_id]

    async def wait_until(self, condition: Callable[[], bool], timeout_s: float | None = None) -> bool:
        return await self._waiters.wait_until(condition, timeout_s)

    def _advance(self) -> None:
        if self.core.dispatcher is not None:
            self.core.dispatcher.unix_offset_s = measure_offset_s(time.time, read_clock_s)
        started_at_s = read_clock_s()
        super()._advance()
        self._agents.flush()
        if (duration_s := read_clock_s() - started_at_s) > LONG_ADVANCE_S:
            self._next_advance_s = started_at_s + 2 * duration_s

    def _evaluate_waiters(self) -> None:
        self._waiters.evaluate()

    def _call_soon(self, callback: Callable[[], None]) -> None:
        if (delay_s := self._next_advance_s - read_clock_s()) > 0:
            asyncio.get_running_loop().call_later(delay_s, callback)
        else:
            asyncio.get_running_loop().call_soon(callback)

    def _start_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        self._task_group.create_task(coroutine)

    def _send_to_scheduler(self, message: PilotToScheduler) -> None:
        if isinstance(message, Release) and message.detail:
            _logger.warning("releasing %s as %s: %s", ",".join(message.nodes), message.reason, message.detail)
        self._leader.send(message)

    def _apply_effect(self, effect: Send | Connect) -> None:
        if isinstance(effect, Send):
            self._agents.send(effect.node, effect.message)
        elif effect.address is None:
            self._agents.close_later(effect.node)
        else:
            if effect.is_stalled:
                _logger.warning(
                    "the agent of %s at %s does not answer; reconnecting", effect.node, effect.address
                )
            self._agents.connect(effect.node, effect.address, is_stalled=effect.is_stalled)

    async def _open_permit_generation(self) -> bool:
        grants = list(self._revoked_grants)
        return await self._change_permits(lambda permits: permits.open_generation(self._incarnation, grants))

    async def _revoke_permit(self, node: str, epoch: int) -> bool:
        self._revoked_grants.add((node, epoch))
        return await self._change_permits(lambda permits: permits.revoke_permit(node, epoch))

    async def _restore_permits(self, queue: TaskQueue) -> None:
        """An administrator may replace `output_directory` by an empty one."""
        while True:
            await asyncio.sleep(PERMIT_RESTORATION_INTERVAL_S)
            if (dispatcher := self.core.dispatcher) and dispatcher.uses_permits and queue.sessions:
                await self._open_permit_generation()

    async def _change_permits(self, change: Callable[[LeasePermits], None]) -> bool:
        permits = LeasePermits(self._config.output_directory, self.get_allocation().queue_id)
        try:
            await start_file_call(lambda: change(permits))
        except OSError as error:
            if (text := error.strerror or str(error)) != self._permit_error:
                _logger.warning("the tasks of a lost node will wait for outage_limit_s: %s", error)
            self._permit_error = text
            return False
        return True

    def _handle_scheduler_message(self, message: SchedulerToPilot) -> None:
        if isinstance(message, LeaseRenewed):
            self.renewal = message
        super()._handle_scheduler_message(message)

    def _handle_agent_message(self, node: str, message: AgentToPilot) -> None:
        if not isinstance(message, OutputChunk):
            super()._handle_agent_message(node, message)
        elif (answer := self._output_requests.get(message.request_id)) is not None and not answer.done():
            answer.set_result(message.data)

    def _get_node_health(self) -> NodeHealth | None:
        return self.core.dispatcher.health if self.core.dispatcher else None

    async def _monitor_store_usage(self, log: QueueLog) -> None:
        """Leave the rest of the store to the running tasks' results, to purges and to the ledger."""
        while True:
            await self.wait_until(lambda: bool(self.core.dispatcher and self.core.dispatcher.is_active))
            dispatcher = self.get_dispatcher()
            if dispatcher.queue.counts["queued"] or dispatcher.queue.counts["running"]:
                with contextlib.suppress(UnavailableError):
                    usage_fraction = await self._store_client.get_usage_fraction(LAUNCH_USAGE_INTERVAL_S)
                    self.store_usage.read_fraction = usage_fraction
                    self._apply_store_usage(log)
            await asyncio.sleep(LAUNCH_USAGE_INTERVAL_S)

    def _apply_store_usage(self, log: QueueLog) -> None:
        pilot_count = self.renewal.user_pilot_count if self.renewal else 1
        if (dispatcher := self.core.dispatcher) is not None:
            dispatcher.window.is_store_full = not self.store_usage.may_start_tasks(
                log.unarchived_result_byte_count, pilot_count, read_clock_s()
            )

    async def _track_revocations(self) -> None:
        """The scheduler takes a revoked node away, but the link to a former node is kept for its return."""
        while True:
            await asyncio.sleep(REVOCATION_INTERVAL_S)
            with contextlib.suppress(UnavailableError):
                values = await self._store_client.get_prefix(CERTIFICATE_REVOCATION_PREFIX)
                revoke_certificates(compute_validity_limits(decode_revocations(values.values())))

    async def _monitor_store_access(self) -> None:
        """A leader that stays while a read times out has the store, so only this host is cut off from it."""
        negotiator, timeouts = self.core.negotiator, self._config.timeouts
        timeout_s = max(timeouts.pilot_lease_s, 2 * timeouts.authority_timeout_s)

        def find_leader_term() -> int | None:
            is_renewed = read_clock_s() - negotiator.lease_renewed_at_s < timeouts.pilot_lease_s / 2
            return negotiator.allocation.version[0] if negotiator.allocation and is_renewed else None

        while True:
            await asyncio.sleep(timeouts.pilot_lease_s / 2)
            term = find_leader_term()
            try:
                await self._store_client.get_entry(GENERATION_KEY, timeout_s)
                negotiator.is_store_unreachable = False
            except UnavailableError as error:
                if term is not None and term == find_leader_term():
                    _logger.warning(
                        "not renewing the lease, because only the leader has the store: %s", error
                    )
                    negotiator.is_store_unreachable = True

    async def _close_audit_entries(self, queue: TaskQueue) -> None:
        """Its first pass closes those of earlier incarnations."""
        while True:
            self.audit.close_entries()
            if self.audit.has_changes:
                self.core.request_commit(queue)
            await asyncio.sleep(MERGE_INTERVAL_S)

    async def _recover_and_serve_queue(self) -> None:
        allocation = await self._wait_for_allocation()
        storage = await SiteStorage.open(
            self._store_client,
            allocation.queue_id,
            self._incarnation,
            self._config.archive_directory,
        )
        log = QueueLog(storage, allocation.queue_id)
        try:
            queue = await retry_call(log.recover_queue)
        except NodeleaseError as error:
            if not isinstance(error, FencedError):
                self.recovery_error = str(error)
                await asyncio.sleep(RECOVERY_ERROR_DURATION_S)
            raise
        audit = self.audit = QueueAudit(self.name, allocation.queue_id)
        audit.adopt_entries(await retry_call(lambda: storage.read_prefix(audit.open_prefix)))
        process = PublisherPool(allocation.user)
        publisher = Publisher(log, storage, queue, allocation.queue_id, process, self._get_node_health)
        self.publisher = publisher
        await publisher.recover()
        self.reservations = SpaceReservations(
            self._store_client, storage, queue, allocation.queue_id, self.store_usage, self._start_task
        )
        await self.reservations.delete_former_reservations()
        self._start_task(self._monitor_store_usage(log))
        self._start_task(self._restore_permits(queue))
        self._start_task(self._close_audit_entries(queue))
        self._start_task(publisher.run_publications(self.wait_for_commit))
        _logger.info("serving the queue", extra={"incarnation": self._incarnation, "tasks": queue.counts})

        async def write_batch(records: list[Record]) -> None:
            former_byte_count = log.written_byte_count
            log.attach_changes(*audit.take_changes())
            await publisher.write_batch(records)
            self.store_usage.record_write(log.written_byte_count - former_byte_count, read_clock_s())
            self._apply_store_usage(log)

        await self._serve_queue(queue, log, storage, write_batch)
