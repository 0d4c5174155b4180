"""Which reports of its followers make a leader resign."""

import asyncio
import contextlib
import itertools
from types import SimpleNamespace

import pytest

from nodelease.scheduler.service import client_reachability

READ_COUNT = 20


@pytest.mark.parametrize(
    ("report_format", "has_calls", "expected"),
    [("a {}", False, True), ("a {}", True, False), ("a 0", False, False), ("b {}", False, False)],
    ids=["unreachable", "called", "stale_report", "other_leader"],
)
def test_leader_resigns_only_for_new_reports_without_a_call(monkeypatch, report_format, has_calls, expected):
    monkeypatch.setattr(client_reachability, "POLL_INTERVAL_S", 0)
    read_indices, causes = itertools.count(), []

    async def get_entry(_key):
        if (index := next(read_indices)) == READ_COUNT:
            raise EOFError
        reachability.call_count += has_calls and index % 3 == 0
        return SimpleNamespace(value=report_format.format(index).encode())

    config = SimpleNamespace(scheduler=[SimpleNamespace(name="a", http_address="head1:7443")])
    reachability = client_reachability.ClientReachability(config, "a", SimpleNamespace(get_entry=get_entry))
    with contextlib.suppress(EOFError):
        asyncio.run(reachability.resign_if_unreachable(SimpleNamespace(resign=causes.append)))
    assert bool(causes) == expected
