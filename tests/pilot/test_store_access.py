"""A pilot that is cut off from the store lets its lease expire, unless the leader may be cut off too."""

import asyncio
import contextlib
import math
import os
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from nodelease.pilot.queue.task_queue import TaskQueue
from nodelease.pilot.service import PilotService
from nodelease.pilot.store_usage import READING_LAG_S, StoreUsage
from nodelease.protocol.allocation import Renew
from nodelease.protocol.errors import RefusedError, UnavailableError
from tests.pilot.calls import submit_tasks
from tests.pilot.harness import Harness, create_task


@pytest.mark.parametrize(
    ("term", "renewed_at_s", "is_cut_off"),
    [(1, math.inf, True), (2, math.inf, False), (1, -math.inf, False)],
    ids=["same_leader", "new_leader", "no_leader"],
)
def test_read_timeout_counts_only_under_one_leader(term, renewed_at_s, is_cut_off):
    allocation, flags = SimpleNamespace(version=(1, 0)), []
    negotiator = SimpleNamespace(
        allocation=allocation, lease_renewed_at_s=math.inf, is_store_unreachable=False
    )

    async def get_entry(*_):
        flags.append(negotiator.is_store_unreachable)
        if len(flags) == 1:
            allocation.version, negotiator.lease_renewed_at_s = (term, 0), renewed_at_s
            raise UnavailableError("timed out")
        if len(flags) == 3:
            raise asyncio.CancelledError

    timeouts = SimpleNamespace(pilot_lease_s=0.001, authority_timeout_s=3)
    service = SimpleNamespace(
        core=SimpleNamespace(negotiator=negotiator),
        _config=SimpleNamespace(timeouts=timeouts),
        _store_client=SimpleNamespace(get_entry=get_entry),
    )
    with contextlib.suppress(asyncio.CancelledError):
        asyncio.run(PilotService._monitor_store_access(service))
    assert flags == [False, is_cut_off, False]


def test_lease_is_renewed_only_while_the_store_is_reachable():
    harness = Harness()
    for is_unreachable in (True, False):
        harness.pilot.core.negotiator.is_store_unreachable = is_unreachable
        harness.run_for(5)
        assert bool(harness.list_messages(Renew)) != is_unreachable


def test_no_task_starts_while_the_store_is_almost_full(monkeypatch):
    monkeypatch.setattr("nodelease.pilot.service.LAUNCH_USAGE_INTERVAL_S", 0)
    harness = Harness()
    harness.submit(create_task(1, 20))
    harness.run_for(1)
    service = AsyncMock(get_dispatcher=lambda: harness.pilot.core.dispatcher, renewal=None)
    service.core, service.store_usage = harness.pilot.core, StoreUsage(2**24, has_archive=True)
    service._apply_store_usage = lambda log: PilotService._apply_store_usage(service, log)
    log = AsyncMock(unarchived_result_byte_count=0)
    for usage_fraction in (0.91, 0.89):
        service._store_client.get_usage_fraction.side_effect = [usage_fraction, asyncio.CancelledError]
        with contextlib.suppress(asyncio.CancelledError):
            asyncio.run(PilotService._monitor_store_usage(service, log))
        if not harness.grants:
            harness.grant()
        harness.run_for(2)
        assert bool(harness.starts) == (usage_fraction < 0.9)


@pytest.mark.parametrize(("has_archive", "expected_count"), [(True, 7), (False, 3)])
def test_submissions_count_before_a_reading_shows_them(has_archive, expected_count):
    """Each takes 5.3% of the quota, and no commit or reading comes between them."""
    queue, usage = TaskQueue(), StoreUsage(2**20, has_archive=has_archive)
    usage.read_fraction = 0.1
    conditions = {"store_quota_bytes": 2**20, "predict_store_usage": lambda n: usage.predict_fraction(n, 0)}
    with pytest.raises(RefusedError, match="store_quota_mb"):
        for index in range(9):
            spec = create_task(1, worker_request=os.urandom(55_000))
            submit_tasks(queue, spec, key=str(index), store_usage_fraction=0.1, **conditions)
    assert queue.counts["queued"] == expected_count


def test_flood_of_results_stops_the_launches_before_a_reading_shows_it():
    usage = StoreUsage(2**24, has_archive=True)
    usage.read_fraction = 0.3
    usage.record_write(2**20, 100)
    assert usage.may_start_tasks(0, 1, 100)
    usage.record_write(2**21, 100)
    assert not usage.may_start_tasks(0, 1, 100)
    assert usage.may_start_tasks(0, 1, 101 + READING_LAG_S)
