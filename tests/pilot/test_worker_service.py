"""When a pilot may answer the program that has its worker pool."""

import asyncio

import pytest

from nodelease.pilot.workers import service
from nodelease.protocol.errors import UnavailableError
from nodelease.protocol.workers import WorkerPoolReport, WorkerPoolSpec
from tests.pilot.harness import TIMEOUTS
from tests.pilot.test_worker_pool import NEVER_EXITS, PoolHarness


@pytest.fixture
def harness(monkeypatch):
    harness = PoolHarness(node_count=1)
    harness.grant()
    monkeypatch.setattr(service, "read_clock_s", lambda: harness.now_s)
    return harness


def create_service(harness):
    async def evaluate_condition(condition, _):
        return condition()

    async def wait_for_commit(*_):
        if not harness.is_store_available:
            raise UnavailableError("the store has not committed")
        harness.commit_now()

    return service.WorkerService(
        harness.pilot.core, 1, TIMEOUTS.pilot_lease_s, evaluate_condition, wait_for_commit
    )


def test_successor_lists_each_worker_that_the_program_has_seen(harness):
    harness.workload.pool.start(WorkerPoolSpec(id="pool", command=NEVER_EXITS))
    harness.run_until(lambda: harness.queue.counts["running"])
    harness.is_store_available = False
    harness.run_until(harness.get_workers)
    harness.is_store_available = True
    status = asyncio.run(create_service(harness).wait_for_status("pool", (0, 0), 0))
    harness.start_incarnation()
    harness.pilot.unreachable_nodes.add("n0")  # Only the log names the worker.
    harness.step()
    assert [worker.id for worker in harness.get_workers().values()] == [status.workers[0].id]


def test_pilot_that_is_cut_off_answers_only_within_its_lease(harness):
    harness.start_pool()
    harness.run_for(2)
    workers = create_service(harness)
    calls = (
        lambda: workers.apply_report(WorkerPoolReport(id="pool", sequence=next(harness.sequences))),
        lambda: workers.wait_for_status("pool", (0, 0), 0),
    )
    harness.is_store_available = harness.is_scheduler_available = False
    for call in calls:
        asyncio.run(call())
    harness.run_for(TIMEOUTS.pilot_lease_s)
    for call in calls:
        with pytest.raises(UnavailableError):
            asyncio.run(call())
