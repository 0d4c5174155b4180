"""The I/O around `PilotCore`: the scheduler link, agent connections, group commit and clients' calls."""

import asyncio
import contextlib
import itertools
import logging
from collections.abc import AsyncIterator, Iterator
from typing import Literal

from nodelease.config import SiteConfig
from nodelease.pilot import views
from nodelease.pilot.agent_links import AgentLinks
from nodelease.pilot.core import TICK_INTERVAL_S, PilotCore
from nodelease.pilot.dispatch.dispatcher import Dispatcher, Send
from nodelease.pilot.log.queue_log import QueueLog
from nodelease.pilot.log.storage import SiteStorage, retry_call
from nodelease.pilot.output import delete_outputs, read_output
from nodelease.pilot.publisher import Publisher
from nodelease.pilot.queue import resubmissions, selections, submissions
from nodelease.pilot.queue.entries import Shape
from nodelease.pilot.queue.node_sizes import find_oversized_task
from nodelease.pilot.queue.task_queue import TaskQueue
from nodelease.pilot.queue.validation import validate_submission
from nodelease.pilot.waiters import Waiters
from nodelease.pilot.workers.service import WorkerService, read_pool_spec
from nodelease.protocol.allocation import Allocation, LeaseRenewed, PilotHello, SchedulerToPilot
from nodelease.protocol.attempts import AgentToPilot, AttemptId, OutputChunk, ReadOutput
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.errors import InvalidInputError, NotFoundError, UnavailableError
from nodelease.protocol.quota import MAX_STORE_USAGE_AGE_S
from nodelease.protocol.tasks import Receipt, Resubmission, ResultPage, Submission, TaskSelection, TaskSummary
from nodelease.protocol.workers import WorkerPoolReceipt, WorkerPoolSpec
from nodelease.store.client import StoreClient
from nodelease.store.writer import FencedError
from nodelease.transport.leader_link import LeaderLink
from nodelease.transport.tls import Identity, create_context

RESPONSE_TIMEOUT_S = 10.0  # For the commit or the agent that a client's call waits for.
RECOVERY_WAIT_S = 1.0  # A call waits this long for a recovering pilot before it is answered with 503.
CLIENT_IDLE_S = 60.0

_logger = logging.getLogger(__name__)


class PilotService:
    def __init__(
        self, config: SiteConfig, identity: Identity, name: str, incarnation: int, store_client: StoreClient
    ) -> None:
        self.name = name
        self._config = config
        self._incarnation = incarnation
        self._store_client = store_client
        self._core = PilotCore(incarnation, config.timeouts, config.policy)
        self._waiters = Waiters()  # Evaluated by each `_advance`.
        self._wait_until = self._waiters.wait_until
        self.workers = WorkerService(self._core, incarnation, self._wait_until, self.summarize_tasks)
        self._context = create_context(config.tls_directory, identity, is_server=False)
        self._task_group = asyncio.TaskGroup()
        self._agents = AgentLinks(
            self._task_group, self._context, self._handle_agent_connection, self._handle_agent_message
        )
        self._leader: LeaderLink | None = None
        self._is_advance_scheduled = False
        self._reference_lock = asyncio.Lock()  # For submissions whose entries have `key` or `after`.
        self._snapshot_position = 0
        self._renewal: LeaseRenewed | None = None  # The latest.
        self._call_count = 0
        self._called_at_s = read_clock_s()
        self._output_request_ids = itertools.count()
        self._output_requests: dict[int, asyncio.Future[bytes | None]] = {}

    async def run(self, endpoint: str) -> None:
        """Serve until this incarnation is fenced."""
        hello = PilotHello(self.name, self._incarnation, endpoint)
        self._leader = LeaderLink(hello, SchedulerToPilot, self._handle_scheduler_message)
        try:
            async with self._task_group as group:
                group.create_task(self._leader.run(self._config.scheduler, self._context))
                group.create_task(self._write_log())
                while not self._core.negotiator.is_fenced:
                    idle_s = 0.0 if self._call_count else read_clock_s() - self._called_at_s
                    self._core.negotiator.is_idle = idle_s > CLIENT_IDLE_S
                    if self._core.dispatcher is not None:
                        self._core.dispatcher.has_queued_handshakes = self._agents.handshakes.is_backlogged
                    self._advance()
                    await asyncio.sleep(TICK_INTERVAL_S)
                raise FencedError("the scheduler has ended this incarnation")
        except* FencedError as errors:
            _logger.info("exiting: %s", errors.exceptions[0])
        finally:
            self._leader = None

    @contextlib.contextmanager
    def track_call(self) -> Iterator[None]:
        """Keep the process of an ended pilot alive during a client's call."""
        self._call_count += 1
        try:
            yield
        finally:
            self._call_count -= 1
            self._called_at_s = read_clock_s()

    async def wait_for_user(self) -> str:
        """Return the user who owns the queue, once it is recovered."""
        await self._wait_until(lambda: self._core.dispatcher is not None, RECOVERY_WAIT_S)
        self._get_dispatcher()
        return self._get_allocation().user

    @contextlib.asynccontextmanager
    async def read_queue(self) -> AsyncIterator[Dispatcher]:
        """Leave the block, also with its error, only once a commit proves what it has seen."""
        dispatcher = self._get_dispatcher()
        try:
            yield dispatcher
        finally:
            await self._wait_for_commit(dispatcher.queue)

    async def summarize_tasks(self) -> TaskSummary:
        async with self.read_queue() as dispatcher:
            return views.summarize_tasks(dispatcher)

    async def submit_tasks(self, submission: Submission) -> Receipt:
        validated = await validate_submission(submission, self._get_dispatcher().queue.source)
        conditions = await self._read_conditions(validated.shapes)
        lock = self._reference_lock if validated.has_references else contextlib.nullcontext()
        async with self.read_queue() as dispatcher, lock:
            return await submissions.submit_tasks(dispatcher.queue, validated, conditions)

    async def resubmit_tasks(self, request: Resubmission) -> Receipt:
        conditions = await self._read_conditions({})
        async with self.read_queue() as dispatcher, self._reference_lock:
            return await resubmissions.resubmit_tasks(dispatcher.queue, request, conditions)

    async def cancel_tasks(self, selection: TaskSelection) -> TaskSummary:
        async with self.read_queue() as dispatcher:
            for record in selections.plan_cancellation(dispatcher.queue, selection):
                dispatcher.cancel_tasks(record)
                await dispatcher.queue.source.yield_control()
            await dispatcher.queue.finish_jobs()  # They cancel the dependents.
            return views.summarize_tasks(dispatcher)

    async def purge_tasks(self, selection: TaskSelection) -> TaskSummary:
        """Return once a snapshot has deleted the tasks' pages."""
        async with self.read_queue() as dispatcher:
            await selections.purge_tasks(dispatcher.queue, selection, self._delete_outputs)
            position = self._core.request_commit(dispatcher.queue)
        await self._wait_until(lambda: self._snapshot_position >= position)
        return await self.summarize_tasks()

    async def delete_stdout_files(self, task_ids: list[int]) -> TaskSummary:
        async with self.read_queue() as dispatcher:
            await self._delete_outputs(await views.list_stdout_files(dispatcher.queue, task_ids))
            return views.summarize_tasks(dispatcher)

    async def wait_for_tasks(self, timeout_s: float) -> TaskSummary:
        counts = self._get_dispatcher().queue.counts
        await self._wait_until(lambda: not counts["queued"] and not counts["running"], timeout_s)
        return await self.summarize_tasks()

    async def wait_for_selection(self, selection: TaskSelection, timeout_s: float) -> TaskSummary:
        async with self.read_queue() as dispatcher:
            await self._wait_until(selections.create_finish_check(dispatcher.queue, selection), timeout_s)
            return TaskSummary(selections.count_states(dispatcher.queue, selection), dispatcher.is_active)

    async def start_workers(self, spec: WorkerPoolSpec) -> WorkerPoolReceipt:
        shapes = {Shape(spec.slots or 1, spec.memory_mb, spec.gpus, None): 0}
        if message := find_oversized_task(shapes, (await self._read_conditions(shapes)).node_sizes):
            raise InvalidInputError(message.removeprefix("tasks[0]").lstrip(".: "))
        return await self.workers.start_pool(spec)

    async def wait_for_results(self, cursor: int | None, timeout_s: float) -> ResultPage:
        finished_ids = self._get_dispatcher().queue.finished_ids
        await self._wait_until(lambda: len(finished_ids) != cursor, timeout_s)
        async with self.read_queue() as dispatcher:
            return await views.list_results(dispatcher.queue, cursor)

    async def read_logs(
        self, task_id: int, stream: Literal["stdout", "stderr"], attempt: int | None, offset: int
    ) -> bytes:
        """Return a chunk of the output of `attempt`, which defaults to the latest."""
        async with self.read_queue() as dispatcher:
            task = await views.load_status(dispatcher.queue, task_id)
        if (placement := task.placement) is not None and attempt in (None, task.attempt):
            attempt_id = AttemptId(task_id, task.attempt)
            data = await self._read_running_output(placement[0], attempt_id, stream, offset)
            if data is not None:
                return data
            if not await self._wait_until(lambda: task.placement is not placement, RECOVERY_WAIT_S):
                return b""
        async with self.read_queue():
            history = task.history
        outcomes = [r.outcome for r in history if attempt in (None, r.outcome.attempt_id.attempt)]
        if not outcomes:
            if attempt is None:
                return b""
            attempts = [record.outcome.attempt_id.attempt for record in history]
            raise NotFoundError(f"{task_id=} has no {attempt=}; its ended attempts are {attempts}")
        output = outcomes[-1].stdout if stream == "stdout" else outcomes[-1].stderr
        return await read_output(output, offset, self._config.output_directory)

    async def _delete_outputs(self, paths: list[str]) -> None:
        await self._wait_for_commit(self._get_dispatcher().queue)  # Of the results that name the files.
        await delete_outputs(paths, self._config.output_directory)

    async def _read_conditions(self, shapes: dict[Shape, int]) -> submissions.Conditions:
        """A task is too large only by sizes from after this call began: a node may just have registered."""
        called_at_s, timeout_s = read_clock_s(), 2 * self._config.timeouts.pilot_renewal_interval_s

        def is_decided() -> bool:
            renewal = self._renewal
            return renewal is not None and (
                renewal.clock_s >= called_at_s or not find_oversized_task(shapes, renewal.node_sizes)
            )

        await self._wait_until(is_decided, timeout_s)
        renewal = self._renewal if is_decided() else None
        usage_fraction = await self._store_client.get_usage_fraction(MAX_STORE_USAGE_AGE_S)
        return submissions.Conditions(usage_fraction, renewal.node_sizes if renewal else ())

    async def _wait_for_commit(self, queue: TaskQueue) -> None:
        position = self._core.request_commit(queue)
        self._schedule_advance()
        if not await self._wait_until(lambda: queue.committed_position >= position, RESPONSE_TIMEOUT_S):
            raise UnavailableError(
                f"pilot {self.name}: the store has not committed in {RESPONSE_TIMEOUT_S} s"
            )

    async def _read_running_output(
        self, node: str, attempt_id: AttemptId, stream: Literal["stdout", "stderr"], offset: int
    ) -> bytes | None:
        request_id = next(self._output_request_ids)
        answer: asyncio.Future[bytes | None] = asyncio.get_running_loop().create_future()
        self._output_requests[request_id] = answer
        queue_id = self._get_allocation().queue_id
        self._agents.send(node, ReadOutput(request_id, queue_id, attempt_id, stream, offset))
        try:
            return await asyncio.wait_for(answer, RESPONSE_TIMEOUT_S)
        except TimeoutError:
            raise UnavailableError(f"{node=} has not sent the output in {RESPONSE_TIMEOUT_S} s") from None
        finally:
            del self._output_requests[request_id]

    def _get_dispatcher(self) -> Dispatcher:
        if self._core.dispatcher is None or self._leader is None:
            raise UnavailableError(f"pilot {self.name} is recovering its queue or is being replaced")
        return self._core.dispatcher

    def _get_allocation(self) -> Allocation:
        if self._core.negotiator.allocation is None:
            raise UnavailableError(f"pilot {self.name} has not reached the scheduler")
        return self._core.negotiator.allocation

    def _handle_scheduler_message(self, message: SchedulerToPilot) -> None:
        if isinstance(message, LeaseRenewed):
            self._renewal = message
        self._core.negotiator.handle_message(message, read_clock_s())
        self._schedule_advance()

    def _handle_agent_connection(self, node: str, is_open: bool) -> None:
        if self._core.dispatcher is not None:
            self._core.dispatcher.handle_connection(node, is_open=is_open)
            self._schedule_advance()

    def _handle_agent_message(self, node: str, message: AgentToPilot) -> None:
        if isinstance(message, OutputChunk):
            answer = self._output_requests.get(message.request_id)
            if answer is not None and not answer.done():
                answer.set_result(message.data)
        elif self._core.dispatcher is not None:
            self._core.dispatcher.handle_message(node, message, read_clock_s())
            self._schedule_advance()

    def _schedule_advance(self) -> None:
        if not self._is_advance_scheduled:
            self._is_advance_scheduled = True
            asyncio.get_running_loop().call_soon(self._advance)

    def _advance(self) -> None:
        self._is_advance_scheduled = False
        if self._leader is None:
            return
        messages, effects = self._core.advance(read_clock_s())
        for message in messages:
            self._leader.send(message)
        for effect in effects:
            if isinstance(effect, Send):
                self._agents.send(effect.node, effect.message)
            elif effect.address is None:
                self._agents.close_later(effect.node)
            else:
                self._agents.connect(effect.node, effect.address)
        self._waiters.evaluate()
        if self._core.dispatcher is not None and self._core.dispatcher.queue.jobs:
            self._schedule_advance()

    async def _write_log(self) -> None:
        """Recover the queue, then commit its records in batches, one at a time."""
        await self._wait_until(lambda: self._core.negotiator.allocation is not None)
        queue_id, archive_directory = self._get_allocation().queue_id, self._config.archive_directory
        storage = await SiteStorage.open(self._store_client, queue_id, self._incarnation, archive_directory)
        log = QueueLog(storage, queue_id)
        queue = await retry_call(log.recover_queue)
        publisher = Publisher(log, storage, queue, self._get_allocation().user)
        await publisher.recover()
        pool_spec = await read_pool_spec(storage)
        dispatcher = self._core.adopt_queue(queue, self._get_allocation(), read_clock_s(), pool_spec)
        self._task_group.create_task(self.workers.store_specs(storage))
        _logger.info("serving the queue", extra={"incarnation": self._incarnation, "tasks": queue.counts})
        self._task_group.create_task(self._save_snapshots(log, queue))
        while True:
            self._advance()
            await self._wait_until(lambda: self._core.is_commit_due(dispatcher))
            records, position = self._core.start_commit(queue)
            log.capture_if_due(queue, is_pilot_ended=not dispatcher.is_active and not queue.sessions)
            await publisher.write_batch(records)
            dispatcher.handle_commit(position)

    async def _save_snapshots(self, log: QueueLog, queue: TaskQueue) -> None:
        while True:
            await self._wait_until(lambda: log.has_capture)
            self._snapshot_position = await log.save_snapshot()
            queue.append_barrier()  # The next snapshot may be due already.
