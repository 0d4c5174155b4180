import asyncio
import gc
import weakref
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from nodelease.scheduler.service import garbage_collection

CASES = {  # Test ID: (block_counts, expected_poll_count)
    "growth": ([100, 110, 124, 125], 3),
    "constant_heap": ([100] * 10, 4),
    "allocator_without_counts": ([0, 0], 1),
}


@pytest.mark.parametrize(("block_counts", "expected_poll_count"), CASES.values(), ids=CASES)
def test_full_collection_waits_for_growth_or_the_maximum_interval(
    monkeypatch, block_counts, expected_poll_count
):
    sleep, get_block_count = AsyncMock(), Mock(side_effect=block_counts)
    monkeypatch.setattr(garbage_collection, "asyncio", SimpleNamespace(sleep=sleep))
    monkeypatch.setattr(garbage_collection, "sys", SimpleNamespace(getallocatedblocks=get_block_count))
    asyncio.run(garbage_collection.wait_for_heap_growth(garbage_collection.MAX_COLLECTION_INTERVAL_S / 3.5))
    assert sleep.await_count == expected_poll_count


class Cycle:
    def __init__(self):
        self.reference = self


@pytest.mark.parametrize(("leading_poll_count", "expected_poll_count"), [(0, 0), (2, 2), (9, 5)])
def test_frozen_cycle_is_freed_after_the_term_or_the_maximum_deferral(
    monkeypatch, request, leading_poll_count, expected_poll_count
):
    request.addfinalizer(gc.unfreeze)
    sleep, cycles = AsyncMock(), [Cycle()]
    reference = weakref.ref(cycles[0])

    async def drop_cycle(_):
        if not cycles:
            raise StopAsyncIteration
        cycles.clear()
        garbage_collection.collect_garbage()
        assert reference() is not None

    monkeypatch.setattr(garbage_collection, "asyncio", SimpleNamespace(sleep=sleep))
    monkeypatch.setattr(garbage_collection, "time", SimpleNamespace(thread_time=lambda: 0.0))
    monkeypatch.setattr(garbage_collection, "wait_for_heap_growth", drop_cycle)
    monkeypatch.setattr(garbage_collection, "MAX_PARTIAL_COLLECTION_S", 0.0)
    monkeypatch.setattr(garbage_collection, "MAX_DEFERRAL_S", 5.0)
    with pytest.raises(StopAsyncIteration):
        asyncio.run(garbage_collection.run_full_collections(lambda: sleep.await_count < leading_poll_count))
    assert (reference(), sleep.await_count) == (None, expected_poll_count)
