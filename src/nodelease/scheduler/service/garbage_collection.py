"""Full garbage collections only when the heap has grown, and at a bounded share of the time.

A full collection stops a replica for 0.35 s at 10,000 nodes. CPython counts the messages that replace each
other as growth, so by its own rule it starts one every few handoffs.
"""

import asyncio
import gc
import sys
import time

FULL_COLLECTION_TIME_FRACTION = 0.005
HEAP_GROWTH_FACTOR = 1.25  # Of the allocated blocks, since the previous full collection.
MAX_COLLECTION_INTERVAL_S = 3600.0  # A cycle can hold a large buffer, which is not counted as a block.
_UNREACHABLE_THRESHOLD = 2**31 - 1


async def run_full_collections() -> None:
    """Replace the automatic full collections of this process. Those of the young generations continue."""
    young_threshold, middle_threshold, _ = gc.get_threshold()
    gc.set_threshold(young_threshold, middle_threshold, _UNREACHABLE_THRESHOLD)
    while True:
        started_at_s = time.thread_time()
        gc.collect()
        await wait_for_heap_growth(
            max(1.0, (time.thread_time() - started_at_s) / FULL_COLLECTION_TIME_FRACTION)
        )


async def wait_for_heap_growth(poll_interval_s: float) -> None:
    """Return after at least `poll_interval_s`, and within one more after `MAX_COLLECTION_INTERVAL_S`."""
    block_limit = HEAP_GROWTH_FACTOR * sys.getallocatedblocks()
    for _ in range(1 + int(MAX_COLLECTION_INTERVAL_S / poll_interval_s)):
        await asyncio.sleep(poll_interval_s)
        if sys.getallocatedblocks() >= block_limit:
            return
