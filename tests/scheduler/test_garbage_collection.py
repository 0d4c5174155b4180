import asyncio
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
