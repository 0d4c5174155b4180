"""When the watchdog pauses a Raft leader. test_partitions.py has a real pause."""

import asyncio
import signal
from unittest.mock import AsyncMock, Mock

import pytest

from nodelease.store import watchdog


@pytest.mark.parametrize(
    ("last_totals", "expected_signals"),
    [
        ((1.01, 105), [signal.SIGSTOP, signal.SIGCONT]),
        ((2.5, 105), []),
        ((1.0, 100), []),
        (None, [signal.SIGSTOP, signal.SIGCONT]),
    ],
    ids=["fast_disk", "slow_disk", "unfinished_sync", "no_metrics"],
)
async def test_stalled_leader_is_paused_only_if_its_disk_allows_an_election(
    monkeypatch, last_totals, expected_signals
):
    signals = []
    for name, value in {
        "PROBE_INTERVAL_S": 0,
        "HOLD_DOWN_S": 0,
        "MemberChannel": Mock(),
        "signal_pidfd": lambda _, number: signals.append(number),
        "_is_stalled_leader": AsyncMock(side_effect=[True, True, asyncio.CancelledError]),
        "_fetch_own_totals": AsyncMock(side_effect=[(1.0, 100), last_totals]),
    }.items():
        monkeypatch.setattr(watchdog, name, value)
    with pytest.raises(asyncio.CancelledError):
        await watchdog._watch_commits(0, Mock(), Mock(), 0.15)
    assert signals == expected_signals
