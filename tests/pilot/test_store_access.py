"""A pilot that is cut off from the store lets its lease expire, unless the leader may be cut off too."""

import asyncio
import contextlib
import math
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from nodelease.pilot.service import PilotService
from nodelease.protocol.allocation import Renew
from nodelease.protocol.errors import UnavailableError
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
    service._config.store_quota_mb, log = 16, AsyncMock(unarchived_result_byte_count=0)
    for usage_fraction in (0.91, 0.89):
        service._store_client.get_usage_fraction.side_effect = [usage_fraction, asyncio.CancelledError]
        with contextlib.suppress(asyncio.CancelledError):
            asyncio.run(PilotService._monitor_store_usage(service, log))
        if not harness.grants:
            harness.grant()
        harness.run_for(2)
        assert bool(harness.starts) == (usage_fraction < 0.9)
