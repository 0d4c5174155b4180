import asyncio
import time

import pytest

from nodelease.api import admission
from nodelease.api.admission import AdmissionQueue
from nodelease.protocol.errors import UnavailableError

COST_S = 0.01


def test_calls_get_their_cpu_share_in_order_and_the_excess_is_rejected(monkeypatch):
    monkeypatch.setattr(admission, "MAX_WAITING_CALL_COUNT", 10)
    monkeypatch.setattr(admission, "BURST_S", 0.0)
    started_indexes = []

    async def run_query(index):
        started_indexes.append(index)
        end_s = time.thread_time() + COST_S
        while time.thread_time() < end_s:
            pass

    async def run():
        queue = AdmissionQueue()
        calls = [
            queue.run_call(lambda i=i: run_query(i), is_abandoned=lambda i=i: i == 5) for i in range(200)
        ]
        return await asyncio.gather(*calls, return_exceptions=True)

    started_at_s = time.monotonic()
    results = asyncio.run(run())
    assert time.monotonic() - started_at_s >= (len(started_indexes) - 1) * COST_S / admission.CPU_SHARE
    assert started_indexes == sorted(started_indexes)
    assert set(range(11)) - set(started_indexes) == {5}
    with pytest.raises(UnavailableError, match="overloaded"):
        raise next(error for error in results[6:] if error is not None)
