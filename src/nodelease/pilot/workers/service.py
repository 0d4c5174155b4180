"""The I/O of the allocation API: a program's calls, and the stored spec of its worker pool.

An answer needs the pilot's lease or a commit, either of which proves that no successor has the pool.
"""

import contextlib
from collections.abc import Awaitable, Callable

from nodelease.pilot import views
from nodelease.pilot.core import PilotCore
from nodelease.pilot.log.values import ValueStorage, load_value, store_value
from nodelease.pilot.queue.entries import TaskStatus
from nodelease.pilot.queue.task_queue import TaskQueue
from nodelease.pilot.workers.advice import AdvisedWorkload
from nodelease.pilot.workers.pool import WorkerPool, is_counted
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.errors import ConflictError, UnavailableError
from nodelease.protocol.workers import (
    Version,
    WorkerPoolReceipt,
    WorkerPoolReport,
    WorkerPoolSpec,
    WorkerPoolStatus,
)

SPEC_NAME = "workers"
STORE_TIMEOUT_S = 10.0
REPORT_COMMIT_TIMEOUT_S = 0.5  # Short, because in an outage the retries of a report renew the pool's lease.
RESTART_WAIT_S = 0.5  # For the `Allocation` of a pilot that was just started again.


async def read_pool_spec(storage: ValueStorage) -> WorkerPoolSpec | None:
    return await load_value(storage, SPEC_NAME, WorkerPoolSpec)


async def list_succeeded_nodes(queue: TaskQueue, spec: WorkerPoolSpec | None) -> list[str]:
    return [status.history[-1].node for status in await _list_succeeded_workers(queue, spec)]


async def list_protected_ids(queue: TaskQueue, pool: WorkerPool) -> set[int]:
    """Return the workers that a purge must keep, because a successor would start them again."""
    spec = pool.spec or pool.stored_spec
    unfinished_ids = {id for id, task in pool.tasks.items() if spec and is_counted(spec, task.status)}
    return unfinished_ids | {status.id for status in await _list_succeeded_workers(queue, spec)}


async def _list_succeeded_workers(queue: TaskQueue, spec: WorkerPoolSpec | None) -> list[TaskStatus]:
    """Return each worker whose success `spec` counts. The queue's results are the only record."""
    if spec is None or not spec.until_success:
        return []
    page = await views.list_tasks(queue, spec.first_task_id - 1, queue.next_id, "succeeded")
    statuses = [await views.find_status(queue, task.id) for task in page.tasks]
    return [status for status in statuses if status and is_counted(spec, status)]


class WorkerService:
    def __init__(
        self,
        core: PilotCore,
        incarnation: int,
        pilot_lease_s: float,
        wait_until: Callable[[Callable[[], bool], float | None], Awaitable[bool]],
        wait_for_commit: Callable[..., Awaitable[object]],
    ) -> None:
        self._core = core
        self._incarnation = incarnation
        self._pilot_lease_s = pilot_lease_s
        self._wait_until = wait_until
        self._wait_for_commit = wait_for_commit
        self._is_storing = False

    async def store_specs(self, storage: ValueStorage) -> None:
        pool = self._get_workload().pool
        while True:
            await self._wait_until(lambda: pool.spec is not pool.stored_spec, None)
            with contextlib.suppress(UnavailableError):
                spec = pool.spec
                await self._wait_for_commit()  # Of the cancellation of an ended pool's workers.
                self._is_storing = True
            if self._is_storing:
                await store_value(storage, SPEC_NAME, spec)
                pool.stored_spec, self._is_storing = spec, False

    async def start_pool(
        self, spec: WorkerPoolSpec, record_start: Callable[[], None] = lambda: None
    ) -> WorkerPoolReceipt:
        pool = self._get_workload().pool
        if spec.lease_s is None and not await self._wait_until(lambda: pool.is_pilot_active, RESTART_WAIT_S):
            raise ConflictError("the pilot is not running, and lease_s=None ends the workers with it")
        pool.start(spec)
        record_start()  # `store_specs` waits for a commit of the queue first.
        await self._wait_until_stored()
        return self.create_receipt()

    async def stop_pool(self, pool_id: str, wait_s: float) -> WorkerPoolReceipt:
        """End the pool if it has not ended, and wait up to `wait_s` for its workers' processes to die."""
        pool = self._get_workload().pool
        if pool.spec is not None and pool.spec.id == pool_id:
            pool.end("it was stopped")
        await self._wait_until_stored()
        await self._wait_until(lambda: pool.spec is not None or not pool.tasks, wait_s)
        return self.create_receipt()

    def create_receipt(self) -> WorkerPoolReceipt:
        return WorkerPoolReceipt(self._incarnation)

    async def apply_report(self, report: WorkerPoolReport) -> WorkerPoolReceipt:
        self._get_workload().apply_report(report, read_clock_s())
        if not self._has_pilot_lease():
            await self._wait_for_commit(REPORT_COMMIT_TIMEOUT_S)
        return self.create_receipt()

    async def wait_for_status(self, pool_id: str, version: Version, wait_s: float) -> WorkerPoolStatus:
        workload = self._get_workload()
        await self._wait_until(lambda: (self._incarnation, workload.version) != version, wait_s)
        status, dispatcher = workload.get_status(pool_id, self._incarnation), self._core.dispatcher
        # A successor would omit a worker whose start is uncommitted, which the program takes for its exit.
        if not self._has_pilot_lease() or dispatcher is None or dispatcher.queue.is_dirty:
            await self._wait_for_commit()
        return status

    def _has_pilot_lease(self) -> bool:
        negotiator = self._core.negotiator
        return (
            not negotiator.is_fenced and read_clock_s() < negotiator.lease_renewed_at_s + self._pilot_lease_s
        )

    async def _wait_until_stored(self) -> None:
        pool = self._get_workload().pool
        await self._wait_for_commit()  # It proves that no later incarnation has the queue.
        if not await self._wait_until(
            lambda: pool.spec is pool.stored_spec and not self._is_storing, STORE_TIMEOUT_S
        ):
            raise UnavailableError(f"the store has not committed the worker pool in {STORE_TIMEOUT_S} s")

    def _get_workload(self) -> AdvisedWorkload:
        if self._core.workload is None:
            raise UnavailableError("the pilot is recovering its queue")
        return self._core.workload
