"""Long computations on the leader's event loop, in slices that delay no handoff."""

import asyncio
import time
from collections.abc import AsyncIterator, Iterable
from typing import TypeVar

SLICE_S = 0.001
PAUSE_S = 0.003

ItemT = TypeVar("ItemT")


async def iterate_paced(items: Iterable[ItemT]) -> AsyncIterator[ItemT]:
    """Yield `items`, and pause whenever they and the caller have used `SLICE_S`."""
    pause_at_s = time.perf_counter() + SLICE_S
    for item in items:
        yield item
        if time.perf_counter() > pause_at_s:
            await asyncio.sleep(PAUSE_S)
            pause_at_s = time.perf_counter() + SLICE_S
