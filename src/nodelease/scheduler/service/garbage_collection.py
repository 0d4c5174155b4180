"""Garbage collections that do not stop a leader.

A full collection takes 0.5 s or more at 20,000 nodes, which can exceed `leader_timeout_s`. So long-lived
objects are frozen, and frequent collections examine only the others. Frozen cycles, such as a former term's
ledger, are freed by a full collection, which a replica defers while it leads.
"""

import asyncio
import gc
import logging
import sys
import time
from collections.abc import Callable

COLLECTION_TIME_FRACTION = 0.005
MIN_INTERVAL_S = 1.0
MAX_PARTIAL_COLLECTION_S = 0.02  # The survivors of a longer collection are frozen.
MIN_LOGGED_DURATION_S = 0.1
HEAP_GROWTH_FACTOR = 1.25  # Of the allocated blocks, since the previous full collection.
MAX_COLLECTION_INTERVAL_S = 3600.0  # A cycle can hold a large buffer, which is not counted as a block.
MAX_DEFERRAL_S = 86400.0
YOUNG_THRESHOLD = 20_000  # With the default of 700, the messages of each step would be examined.
_UNREACHABLE_THRESHOLD = 2**31 - 1

_logger = logging.getLogger(__name__)


async def run_collections(is_leading: Callable[[], bool] = lambda: False) -> None:
    """Replace the automatic collections of the oldest generation. Those of the young ones continue."""
    gc.set_threshold(YOUNG_THRESHOLD, gc.get_threshold()[1], _UNREACHABLE_THRESHOLD)
    async with asyncio.TaskGroup() as group:
        group.create_task(run_full_collections(is_leading))
        while True:
            duration_s = min(collect_garbage(), MAX_PARTIAL_COLLECTION_S)
            await asyncio.sleep(max(MIN_INTERVAL_S, duration_s / COLLECTION_TIME_FRACTION))


async def run_full_collections(is_leading: Callable[[], bool]) -> None:
    while True:
        gc.unfreeze()
        await wait_for_heap_growth(max(MIN_INTERVAL_S, collect_garbage() / COLLECTION_TIME_FRACTION))
        for _ in range(int(MAX_DEFERRAL_S / MIN_INTERVAL_S)):
            if not is_leading():
                break
            await asyncio.sleep(MIN_INTERVAL_S)


def collect_garbage() -> float:
    """Collect the objects that are not frozen, and return the CPU time that it took."""
    started_at_s = time.thread_time()
    freed_count = gc.collect()
    duration_s = time.thread_time() - started_at_s
    if duration_s >= MAX_PARTIAL_COLLECTION_S:
        gc.freeze()
    if duration_s >= MIN_LOGGED_DURATION_S:
        _logger.info("a garbage collection took %.3f s and freed %d objects", duration_s, freed_count)
    return duration_s


async def wait_for_heap_growth(poll_interval_s: float) -> None:
    """Return after at least `poll_interval_s`, and within one more after `MAX_COLLECTION_INTERVAL_S`."""
    block_limit = HEAP_GROWTH_FACTOR * sys.getallocatedblocks()
    for _ in range(1 + int(MAX_COLLECTION_INTERVAL_S / poll_interval_s)):
        await asyncio.sleep(poll_interval_s)
        if sys.getallocatedblocks() >= block_limit:
            return
