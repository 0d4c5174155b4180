"""The order of an incarnation's steps around `PilotCore`, on any event loop.

`PilotService` runs it on asyncio, and the fault simulator on virtual time.
"""

import contextlib
from abc import ABC, abstractmethod
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine
from typing import Any

from nodelease.config import SiteConfig
from nodelease.pilot.core import PilotCore
from nodelease.pilot.dispatch.dispatcher import Connect, Dispatcher, Send
from nodelease.pilot.log.queue_log import QueueLog
from nodelease.pilot.log.values import ValueStorage
from nodelease.pilot.queue.records import Record
from nodelease.pilot.queue.task_queue import TaskQueue
from nodelease.pilot.workers.service import WorkerService, list_succeeded_nodes, read_pool_spec
from nodelease.protocol.allocation import Allocation, PilotToScheduler, SchedulerToPilot
from nodelease.protocol.attempts import AgentToPilot
from nodelease.protocol.errors import UnavailableError

COMMIT_TIMEOUT_S = 10.0
SEAL_WAIT_S = 1.0
PERMIT_RETRY_INTERVAL_S = 0.5


class PilotDriver(ABC):
    """A subclass passes on its connections' events, and calls `_advance` every `TICK_INTERVAL_S`."""

    def __init__(
        self, config: SiteConfig, name: str, incarnation: int, read_clock_s: Callable[[], float]
    ) -> None:
        self.name = name
        holder_time_limit_s = config.pool.holder_time_limit_s if config.pool else 0.0
        self.core = PilotCore(incarnation, config.timeouts, config.policy, holder_time_limit_s)
        self.workers = WorkerService(
            self.core, incarnation, config.timeouts.pilot_lease_s, self.wait_until, self.wait_for_commit
        )
        self.snapshot_position = 0  # The log position that the latest stored snapshot covers.
        self._read_clock_s = read_clock_s
        self._is_advance_scheduled = False
        self._has_exited = False

    @abstractmethod
    async def wait_until(self, condition: Callable[[], bool], timeout_s: float | None = None) -> bool:
        """Return whether `condition` holds. It is checked by each `_evaluate_waiters`."""

    @abstractmethod
    def _evaluate_waiters(self) -> None: ...

    @abstractmethod
    def _call_soon(self, callback: Callable[[], None]) -> None: ...

    @abstractmethod
    def _start_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        """Run `coroutine`, whose exception ends the incarnation."""

    @abstractmethod
    def _send_to_scheduler(self, message: PilotToScheduler) -> None: ...

    @abstractmethod
    def _apply_effect(self, effect: Send | Connect) -> None: ...

    @abstractmethod
    async def _open_permit_generation(self) -> bool:
        """Return whether that call of `LeasePermits` has succeeded, as does the next method."""

    @abstractmethod
    async def _revoke_permit(self, node: str, epoch: int) -> bool: ...

    def get_dispatcher(self) -> Dispatcher:
        if self.core.dispatcher is None or self._has_exited:
            raise UnavailableError(f"pilot {self.name} is recovering its queue or is being replaced")
        return self.core.dispatcher

    def get_allocation(self) -> Allocation:
        if self.core.negotiator.allocation is None:
            raise UnavailableError(f"pilot {self.name} has not reached the scheduler")
        return self.core.negotiator.allocation

    async def wait_for_commit(self, timeout_s: float = COMMIT_TIMEOUT_S) -> None:
        """Return once the queue's present state is durable, which proves that no successor has fenced it."""
        queue = self.get_dispatcher().queue
        position = self.core.request_commit(queue)
        self._schedule_advance()
        if not await self.wait_until(lambda: queue.committed_position >= position, timeout_s):
            raise UnavailableError(f"pilot {self.name}: the store has not committed in {timeout_s} s")

    @contextlib.asynccontextmanager
    async def admit_submission(self) -> AsyncIterator[None]:
        """Tasks are added only inside this block, which a seal of the queue excludes and waits for."""
        await self.wait_until(lambda: not self.get_allocation().seal_id, SEAL_WAIT_S)
        if self.get_allocation().seal_id:
            raise UnavailableError(f"pilot {self.name} is sealed for its deletion or its process's exit")
        self.core.negotiator.open_submission_count += 1
        try:
            yield
        finally:
            self.core.negotiator.open_submission_count -= 1

    def _handle_scheduler_message(self, message: SchedulerToPilot) -> None:
        self.core.negotiator.handle_message(message, self._read_clock_s())
        self._schedule_advance()

    def _handle_agent_connection(self, node: str, is_open: bool) -> None:
        if self.core.dispatcher is not None:
            self.core.dispatcher.handle_connection(node, is_open=is_open)
            self._schedule_advance()

    def _handle_agent_message(self, node: str, message: AgentToPilot) -> None:
        if self.core.dispatcher is not None:
            self.core.dispatcher.handle_message(node, message, self._read_clock_s())
            self._schedule_advance()

    def _schedule_advance(self) -> None:
        if not self._is_advance_scheduled:
            self._is_advance_scheduled = True
            self._call_soon(self._run_scheduled_advance)

    def _run_scheduled_advance(self) -> None:
        """Only it clears the flag. Otherwise each tick would add one more call to each turn of the loop."""
        self._is_advance_scheduled = False
        self._advance()

    def _advance(self) -> None:
        if self._has_exited:
            return
        messages, effects = self.core.advance(self._read_clock_s())
        for message in messages:
            self._send_to_scheduler(message)
        for effect in effects:
            self._apply_effect(effect)
        self._evaluate_waiters()
        if self.core.dispatcher is not None and self.core.dispatcher.has_pending_work:
            self._schedule_advance()

    async def _wait_for_allocation(self) -> Allocation:
        await self.wait_until(lambda: self.core.negotiator.allocation is not None)
        return self.get_allocation()

    async def _serve_queue(
        self,
        queue: TaskQueue,
        log: QueueLog,
        storage: ValueStorage,
        write_batch: Callable[[list[Record]], Awaitable[None]],
    ) -> None:
        """Dispatch from the recovered `queue`, and commit its records in batches, one at a time."""
        pool_spec = await read_pool_spec(storage)
        succeeded_nodes = await list_succeeded_nodes(queue, pool_spec)
        dispatcher = self.core.adopt_queue(
            queue, self.get_allocation(), self._read_clock_s(), pool_spec, succeeded_nodes
        )
        self._start_task(self.workers.store_specs(storage))
        self._start_task(self._save_snapshots(log, queue))
        if dispatcher.uses_permits:
            self._start_task(self._revoke_permits(dispatcher))
        while True:
            self._advance()
            await self.wait_until(lambda: self.core.is_commit_due(dispatcher))
            records, position = self.core.start_commit(queue)
            log.capture_if_due(queue, is_pilot_ended=not dispatcher.is_active and not queue.sessions)
            await write_batch(records)
            dispatcher.handle_commit(position)

    async def _revoke_permits(self, dispatcher: Dispatcher) -> None:
        while not await self._open_permit_generation():
            await self.wait_until(lambda: False, PERMIT_RETRY_INTERVAL_S)
        dispatcher.record_opened_generation()
        while True:
            await self.wait_until(lambda: bool(dispatcher.unrevoked_sessions))
            for session in dispatcher.unrevoked_sessions:
                if await self._revoke_permit(session.record.node, session.record.epoch):
                    dispatcher.record_revoked_permit(session)
            await self.wait_until(lambda: False, PERMIT_RETRY_INTERVAL_S)

    async def _save_snapshots(self, log: QueueLog, queue: TaskQueue) -> None:
        while True:
            await self.wait_until(lambda: log.has_capture)
            self.snapshot_position = await log.save_snapshot()
            queue.append_barrier()  # The next snapshot may be due already.
