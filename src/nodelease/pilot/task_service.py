"""Clients' calls on a pilot's queue. An answer reveals only what the store has committed."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Awaitable, Callable
from typing import Literal

from msgspec.structs import replace

from nodelease.config import SiteConfig
from nodelease.pilot import views
from nodelease.pilot.audit import describe_selection, describe_submission
from nodelease.pilot.dispatch.dispatcher import Dispatcher
from nodelease.pilot.output import delete_outputs, explain_unreadable_output, read_output
from nodelease.pilot.queue import resubmissions, selections, submissions
from nodelease.pilot.queue.entries import IdRange, Shape
from nodelease.pilot.queue.node_sizes import find_oversized_task
from nodelease.pilot.queue.records import CallLimited, StoredReceipt
from nodelease.pilot.queue.task_queue import TaskQueue
from nodelease.pilot.queue.validation import validate_submission
from nodelease.pilot.restored_output import MissingOutputScanner
from nodelease.pilot.service import PilotService
from nodelease.pilot.workers.service import list_protected_ids
from nodelease.protocol.attempts import AttemptId
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.containers import create_missing_launcher_error
from nodelease.protocol.errors import NotFoundError, UnavailableError
from nodelease.protocol.quota import MAX_STORE_USAGE_AGE_S
from nodelease.protocol.resources import Actor
from nodelease.protocol.tasks import (
    Receipt,
    Resubmission,
    ResultPage,
    Submission,
    TaskDetail,
    TaskSelection,
    TaskSummary,
)
from nodelease.protocol.upgrades import is_outdated_agent, require_upgraded
from nodelease.protocol.workers import WorkerPoolReceipt, WorkerPoolSpec
from nodelease.store.client import StoreClient

PUBLICATION_WAIT_S = 0.5  # A cancellation waits this long for a rename before it is answered with 503.
RECOVERY_WAIT_S = 1.0  # A call waits this long for a recovering pilot before it is answered with 503.


class TaskService:
    def __init__(self, config: SiteConfig, service: PilotService, store_client: StoreClient) -> None:
        self._config = config
        self._service = service
        self._store_client = store_client
        self._reference_lock = asyncio.Lock()  # For submissions whose entries have `key` or `after`.
        self._output_scanner = MissingOutputScanner(config.output_directory)

    async def wait_for_user(self) -> str:
        """Return the user who owns the queue, once it is recovered."""
        service = self._service
        await service.wait_until(
            lambda: service.core.dispatcher is not None or bool(service.recovery_error), RECOVERY_WAIT_S
        )
        if service.recovery_error:
            raise UnavailableError(f"pilot {service.name} cannot recover its queue: {service.recovery_error}")
        service.get_dispatcher()
        return service.get_allocation().user

    @contextlib.asynccontextmanager
    async def read_queue(self) -> AsyncIterator[Dispatcher]:
        """Leave the block, also with its error, only once a commit proves what it has seen."""
        dispatcher = self._service.get_dispatcher()
        try:
            yield dispatcher
        finally:
            await self._service.wait_for_commit()

    async def check_restored_output(self) -> None:
        await self._output_scanner.wait_for_scan(self._service.get_dispatcher().queue)

    async def summarize_tasks(self) -> TaskSummary:
        async with self.read_queue() as dispatcher:
            return views.summarize_tasks(dispatcher)

    async def submit_tasks(
        self, submission: Submission, staging_directory: str, call_id: str, actor: Actor
    ) -> Receipt:
        validated = await validate_submission(submission, self._service.get_dispatcher().queue.source)
        if validated.first_container is not None and self._config.container is None:
            index, image = validated.first_container
            raise create_missing_launcher_error(f"tasks[{index}].container", image)
        validated.call_id = call_id
        new_feature = "container" if validated.first_container else "preempt" if validated.has_preempt else ""
        conditions = self._add_audit(await self._read_conditions(validated.shapes), actor, "tasks_submitted")
        lock = self._reference_lock if validated.has_references else contextlib.nullcontext()
        async with self.read_queue() as dispatcher:
            # A retry of an accepted submission gets its receipt, whatever has become of the directory.
            if (staging_directory or new_feature) and not (
                submissions.find_call(dispatcher.queue, call_id, validated.key)
                or await submissions.find_receipt(dispatcher.queue, validated.key)
            ):
                if new_feature:
                    self._require_upgraded_agents(new_feature)
                if staging_directory:
                    await self._service.publisher.require_writable_directory(staging_directory)
            async with lock:
                receipt = await submissions.submit_tasks(dispatcher.queue, validated, conditions)
        return replace(receipt, is_pilot_active=dispatcher.is_active)

    def _add_audit(
        self, conditions: submissions.Conditions, actor: Actor, kind: str
    ) -> submissions.Conditions:
        def record_acceptance(receipt: StoredReceipt) -> None:
            self._service.audit.record_change(actor, kind, describe_submission(receipt))

        return conditions._replace(record_acceptance=record_acceptance)

    def _require_upgraded_agents(self, feature: str) -> None:
        """Agents are upgraded last, so they also stand for a service host that could not open the queue."""
        grants = self._service.get_allocation().nodes
        require_upgraded(feature, "agent", [g.node for g in grants if is_outdated_agent(g.description)])

    async def find_keys(self, keys: list[str]) -> dict[str, IdRange]:
        id_ranges = {}
        async with self.read_queue() as dispatcher:
            for key in keys:
                if ids := await submissions.find_key_ids(dispatcher.queue, key):
                    id_ranges[key] = (ids.start, ids[-1])
                await dispatcher.queue.source.yield_control()
        return id_ranges

    async def resubmit_tasks(self, request: Resubmission, call_id: str, actor: Actor) -> Receipt:
        conditions = self._add_audit(await self._read_conditions({}), actor, "tasks_resubmitted")
        async with self.read_queue() as dispatcher, self._reference_lock:
            receipt = await resubmissions.resubmit_tasks(dispatcher.queue, request, conditions, call_id)
        return replace(receipt, is_pilot_active=dispatcher.is_active)

    def _admit_selection(
        self, selection: TaskSelection, call_id: str, actor: Actor, kind: str
    ) -> TaskSelection:
        """Return the result of `limit_selection`. The first copy of a valid call gets an audit entry."""
        queue = self._service.get_dispatcher().queue
        is_repeated = call_id in queue.call_stop_ids
        limited_selection = selections.limit_selection(queue, selection, call_id)
        if not is_repeated:
            self._service.audit.record_change(actor, kind, describe_selection(selection))
        return limited_selection

    async def cancel_tasks(self, selection: TaskSelection, call_id: str, actor: Actor) -> TaskSummary:
        async with self.read_queue() as dispatcher:
            selection = self._admit_selection(selection, call_id, actor, "tasks_cancelled")
            for record in selections.plan_cancellation(dispatcher.queue, selection):
                dispatcher.cancel_tasks(record)
                await dispatcher.queue.source.yield_control()
            await self._wait_for_staged_tasks(dispatcher.queue, selection)
            await dispatcher.queue.finish_jobs()  # The queue's background jobs cancel the dependents.
            return views.summarize_tasks(dispatcher)

    async def _wait_for_staged_tasks(self, queue: TaskQueue, selection: TaskSelection) -> None:
        """A rename that has begun can still make a task succeed, which must not follow a cancellation."""
        staged_ids = (task.id for task in queue.unfinished_tasks.values() if task.is_staged)
        task_ids = set(selections.filter_task_ids(queue, selection, staged_ids))
        if not await self._service.wait_until(
            lambda: task_ids.isdisjoint(queue.unfinished_tasks), PUBLICATION_WAIT_S
        ):
            raise UnavailableError(
                f"task {min(task_ids & queue.unfinished_tasks.keys())} has exited, and succeeds if the "
                "rename of its result directory completes; the other tasks are cancelled"
            )

    async def purge_tasks(self, selection: TaskSelection, call_id: str, actor: Actor) -> TaskSummary:
        """Return once a snapshot has deleted the tasks' pages."""
        async with self.read_queue() as dispatcher:
            selection = self._admit_selection(selection, call_id, actor, "tasks_purged")
            workload = self._service.core.workload
            kept_ids = await list_protected_ids(dispatcher.queue, workload.pool) if workload else ()
            await selections.purge_tasks(dispatcher.queue, selection, self._delete_outputs, kept_ids)
            self._complete_call(call_id)
            position = self._service.core.request_commit(dispatcher.queue)
        await self._service.wait_until(lambda: self._service.snapshot_position >= position)
        return await self.summarize_tasks()

    async def delete_stdout_files(self, task_ids: list[int], actor: Actor) -> TaskSummary:
        async with self.read_queue() as dispatcher:
            paths = await views.list_stdout_files(dispatcher.queue, task_ids)
            selection = TaskSelection(id_ranges=[(task_id, task_id) for task_id in task_ids])
            self._service.audit.record_change(actor, "stdout_deleted", describe_selection(selection))
            await self._delete_outputs(paths)
            return views.summarize_tasks(dispatcher)

    async def wait_for_tasks(self, timeout_s: float) -> TaskSummary:
        await self.check_restored_output()
        counts = self._service.get_dispatcher().queue.counts
        await self._service.wait_until(lambda: not counts["queued"] and not counts["running"], timeout_s)
        return self._add_publication_error(await self.summarize_tasks(), TaskSelection())

    async def wait_for_selection(self, selection: TaskSelection, timeout_s: float) -> TaskSummary:
        await self.check_restored_output()
        async with self.read_queue() as dispatcher:
            await self._service.wait_until(
                selections.create_finish_check(dispatcher.queue, selection), timeout_s
            )
            summary = selections.summarize_selection(
                dispatcher.queue, selection, is_pilot_active=dispatcher.is_active
            )
            if summary.counts["queued"]:
                summary.wait_reason = views.summarize_tasks(dispatcher).wait_reason
        return self._add_publication_error(summary, selection)

    def _add_publication_error(self, summary: TaskSummary, selection: TaskSelection) -> TaskSummary:
        queue = self._service.get_dispatcher().queue
        id_ranges = [(1, queue.next_id)] if selection.id_ranges is None else selection.id_ranges
        if queue.publication_error and queue.find_unpublished_task(id_ranges) is not None:
            summary.publication_error = queue.publication_error
        for task_id in selections.filter_task_ids(queue, selection, queue.staging_errors):
            summary.publication_error = queue.staging_errors[task_id]
            summary.unpublished_count += 1
        return summary

    async def change_workers(
        self, call_id: str, change: Callable[[], Awaitable[WorkerPoolReceipt]]
    ) -> WorkerPoolReceipt:
        """Call `change`, unless an earlier copy of the call has completed."""
        async with self.read_queue() as dispatcher:
            if call_id in dispatcher.queue.call_stop_ids:
                return self._service.workers.create_receipt()
            receipt = await change()
            self._complete_call(call_id)
            return receipt

    def _complete_call(self, call_id: str) -> None:
        if call_id:
            self._service.get_dispatcher().queue.append(CallLimited(call_id, 0))

    async def start_workers(self, spec: WorkerPoolSpec, actor: Actor) -> WorkerPoolReceipt:
        if spec.until_success:
            self._require_upgraded_agents("until_success")
        shapes = {Shape(spec.slots or 1, spec.memory_mb, spec.gpus, None): 0}
        node_sizes = (await self._read_conditions(shapes)).node_sizes
        if error := find_oversized_task(shapes, node_sizes, is_entry=False):
            raise error
        return await self._service.workers.start_pool(
            spec, lambda: self._service.audit.record_change(actor, "workers_started", f"pool {spec.id}")
        )

    async def stop_workers(self, pool_id: str, wait_s: float, actor: Actor) -> WorkerPoolReceipt:
        self._service.audit.record_change(actor, "workers_stopped", f"pool {pool_id}")
        return await self._service.workers.stop_pool(pool_id, wait_s)

    async def wait_for_results(self, cursor: int | None, timeout_s: float) -> ResultPage:
        queue = self._service.get_dispatcher().queue
        await self._service.wait_until(
            lambda: queue.cursor_base + len(queue.finished_ids) != cursor, timeout_s
        )
        async with self.read_queue() as dispatcher:
            return await views.list_results(dispatcher.queue, cursor)

    async def explain_task(self, task_id: int) -> TaskDetail:
        """A restore brings a purged task back, but not its output files."""
        async with self.read_queue() as dispatcher:
            task = await views.explain_task(dispatcher, task_id)
            if task_id >= dispatcher.queue.restored_stop_id or task.state not in ("succeeded", "failed"):
                return task
            if task_id in dispatcher.queue.missing_output_ids:
                return task
            outcome = (await views.load_status(dispatcher.queue, task_id)).history[-1].outcome
        if not outcome.output_error and (
            error := await explain_unreadable_output(outcome, self._config.output_directory)
        ):
            task.reason = "; ".join(filter(None, (task.reason, error)))
            task.explanation += f"; {error}"
        return task

    async def read_logs(
        self, task_id: int, stream: Literal["stdout", "stderr"], attempt: int | None, offset: int
    ) -> bytes:
        """Return a chunk of the output of `attempt`, which defaults to the latest."""
        async with self.read_queue() as dispatcher:
            task = await views.load_status(dispatcher.queue, task_id)
        if (placement := task.placement) is not None and attempt in (None, task.attempt):
            attempt_id = AttemptId(task_id, task.attempt)
            data = await self._service.read_running_output(placement[0], attempt_id, stream, offset)
            if data is not None:
                return data
            if not await self._service.wait_until(lambda: task.placement is not placement, RECOVERY_WAIT_S):
                return b""
        async with self.read_queue():
            history = task.history
        outcomes = [r.outcome for r in history if attempt in (None, r.outcome.attempt_id.attempt)]
        if not outcomes:
            if attempt is None:
                return b""
            attempts = [record.outcome.attempt_id.attempt for record in history]
            raise NotFoundError(
                f"{task_id=} has no $attempt; its ended attempts are {attempts}", attempt=attempt
            )
        output = outcomes[-1].stdout if stream == "stdout" else outcomes[-1].stderr
        return await read_output(output, offset, self._config.output_directory)

    async def _delete_outputs(self, paths: list[str]) -> None:
        await self._service.wait_for_commit()  # Of the results that name the files.
        await delete_outputs(paths, self._config.output_directory)

    async def _read_conditions(self, shapes: dict[Shape, int]) -> submissions.Conditions:
        """A task is too large only by sizes from after this call began: a node may just have registered."""
        called_at_s, timeout_s = read_clock_s(), 2 * self._config.timeouts.pilot_renewal_interval_s

        def is_decided() -> bool:
            renewal = self._service.renewal
            return renewal is not None and (
                renewal.clock_s >= called_at_s or not find_oversized_task(shapes, renewal.node_sizes)
            )

        await self._service.wait_until(is_decided, timeout_s)
        renewal = self._service.renewal if is_decided() else None
        usage = self._service.store_usage
        usage.read_fraction = await self._store_client.get_usage_fraction(MAX_STORE_USAGE_AGE_S)
        node_sizes = renewal.node_sizes if renewal else ()
        pilot_count = self._service.renewal.user_pilot_count if self._service.renewal else 1
        return submissions.Conditions(
            usage.read_fraction,
            node_sizes,
            usage.quota_bytes,
            pilot_count,
            lambda byte_count: usage.predict_fraction(byte_count, read_clock_s()),
            reserve_space=lambda byte_count: self._service.reservations.reserve_space(byte_count),
        )
