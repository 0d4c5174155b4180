"""A foreign pilot system's program, which reports at random and is sometimes silent beyond its lease."""

import itertools
from collections.abc import Awaitable, Callable
from functools import partial
from typing import TypeVar

from nodelease.pilot.dispatch.dispatcher import Dispatcher
from nodelease.protocol.errors import ConflictError, UnavailableError
from nodelease.protocol.resources import PilotSpec
from nodelease.protocol.workers import Work, WorkerCost, WorkerPoolReport, WorkerPoolSpec, WorkerPoolStatus
from tests.simulation.faults.client import POLL_INTERVAL_S, USER, Client
from tests.simulation.faults.cluster import Cluster
from tests.simulation.faults.commands import Program
from tests.simulation.faults.evidence import WORKER_KEY
from tests.simulation.faults.pilot import PilotProcess
from tests.simulation.faults.pilot_user import stop_pilot

LEASE_S = 8.0

ValueT = TypeVar("ValueT")


class WorkerUser:
    def __init__(self, cluster: Cluster, client: Client, spec: PilotSpec, end_time_s: float) -> None:
        """From `end_time_s` it waits for a worker on each of its nodes, and then stops them."""
        self._cluster, self._client, self._spec, self._end_time_s = cluster, client, spec, end_time_s
        self._loop, self._random = client.loop, client.loop.random
        self._secret = self._random.randbytes(16)
        self._numbers = itertools.count()
        self._pool_id = ""
        self._status: WorkerPoolStatus | None = None
        self._step = "running"

    def __repr__(self) -> str:
        return f"the worker pool of {self._spec.name} is {self._step} with {self._status}"

    async def run(self) -> None:
        client, random = self._client, self._random
        while self._loop.now_s < self._end_time_s:
            await self._keep_pool(random.choice((2.0, 1e6)))
            await self._report(random.choice((None, None, 0, 1, 3)))
            await client.sleep(random.uniform(0, 2 * LEASE_S) if self._loop.is_drawn(0.08) else 0.5)
        self._step = "filling its nodes"
        await self._stop_pool()
        while not await self._has_worker_on_each_node():
            await self._keep_pool(1e6)
            await self._report(None)
            await client.sleep(POLL_INTERVAL_S)
        self._step = "stopping"
        await self._stop_pool()
        while await client.call_pilot(self._spec.name, _count_unfinished_tasks):
            await client.sleep(POLL_INTERVAL_S)
        while await client.call_scheduler(partial(stop_pilot, client, self._spec.name)) != "ended":
            await client.sleep(POLL_INTERVAL_S)

    async def _keep_pool(self, worker_duration_s: float) -> None:
        await self._client.call_scheduler(
            lambda s, now_s: s.submit_pilot(self._spec, USER, self._secret, now_s)
        )
        if self._status is None:
            spec = WorkerPoolSpec(
                id=f"pool{next(self._numbers)}",
                command=Program(WORKER_KEY, worker_duration_s, 1, self._loop.is_drawn(0.5)).format_argv(),
                min_loan_s=2.0,
                lease_s=LEASE_S,
                answers_offers=self._loop.is_drawn(0.5),
            )
            self._pool_id = spec.id
            await self._call_pool(lambda pilot: pilot.workers.start_pool(spec))

    async def _stop_pool(self) -> None:
        self._status, pool_id = None, self._pool_id
        await self._call_pool(lambda pilot: pilot.workers.stop_pool(pool_id, 0.0))

    async def _report(self, worker_count: int | None) -> None:
        random, status = self._random, self._status or WorkerPoolStatus((0, 0), [], [], True)
        costs = [
            WorkerCost(worker_id=worker.id, work=[Work(elapsed_s=3, remaining_s=1)] * random.randint(0, 2))
            for worker in status.workers
        ]
        report = WorkerPoolReport(
            id=self._pool_id,
            sequence=next(self._numbers),
            worker_count=worker_count,
            costs=costs,
            accepted_nodes={offer.id: offer.nodes[random.randint(0, 1) :] for offer in status.offers},
        )
        self._status = await self._call_pool(partial(_apply_report, report))

    async def _call_pool(self, operation: Callable[[PilotProcess], Awaitable[ValueT]]) -> ValueT | None:
        """Return None if the pool has ended, or if another one is in its way."""

        async def call_process(dispatcher: Dispatcher) -> ValueT | None:
            try:
                return await operation(
                    next(p for p in self._cluster.list_pilots() if p.core.dispatcher is dispatcher)
                )
            except ConflictError:
                return None

        return await self._client.call_pilot(self._spec.name, call_process)

    async def _has_worker_on_each_node(self) -> bool:
        nodes = await self._client.call_scheduler(lambda s, _: set(s.get_pilot(self._spec.name).nodes))
        occupants = self._client.site.checker.occupants
        return bool(nodes and self._status) and all(occupants[node] for node in nodes or ())


async def _apply_report(report: WorkerPoolReport, pilot: PilotProcess) -> WorkerPoolStatus:
    if (workload := pilot.core.workload) is None:
        raise UnavailableError(f"pilot {pilot.name} has not recovered its queue")
    workload.apply_report(report, pilot.machine.read_clock_s())
    return workload.get_status(report.id, pilot.pilot_id.incarnation)


async def _count_unfinished_tasks(dispatcher: Dispatcher) -> int:
    return dispatcher.queue.counts["queued"] + dispatcher.queue.counts["running"]
