"""Full garbage collections at a bounded share of the time.

A full collection stops a replica for 0.35 s at 10,000 nodes. CPython counts the messages that replace each
other as growth, so by its own rule it starts one every few handoffs.
"""

import asyncio
import gc
import time

FULL_COLLECTION_TIME_FRACTION = 0.005
_UNREACHABLE_THRESHOLD = 2**31 - 1


async def run_full_collections() -> None:
    """Replace the automatic full collections of this process. Those of the young generations continue."""
    young_threshold, middle_threshold, _ = gc.get_threshold()
    gc.set_threshold(young_threshold, middle_threshold, _UNREACHABLE_THRESHOLD)
    while True:
        started_at_s = time.thread_time()
        gc.collect()
        await asyncio.sleep(max(1.0, (time.thread_time() - started_at_s) / FULL_COLLECTION_TIME_FRACTION))
