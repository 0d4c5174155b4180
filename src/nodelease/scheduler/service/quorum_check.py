"""Shows that the store had a quorum after an urgent request was sent, without a commit on its critical path.

An intent that is sent into a store outage could commit after its deadline, and kill tasks for nothing. A
linearizable read needs a quorum but no disk, and the client's `GET /v1/clock` starts it before the request.
"""

import asyncio
import math
from collections.abc import Awaitable, Callable

from nodelease.protocol.clock import read_clock_s

MAX_READ_AGE_S = 0.05


class QuorumCheck:
    def __init__(self, read_store: Callable[[], Awaitable[object]]) -> None:
        """`read_store` makes a linearizable read, or raises `UnavailableError`."""
        self._read_store = read_store
        self._read: asyncio.Future[object] | None = None
        self._started_at_s = -math.inf  # Of `_read`.

    def start_read(self) -> asyncio.Future[object]:
        """Return the read in progress, or a new one."""
        if self._read is None or self._read.done():
            self._read, self._started_at_s = asyncio.ensure_future(self._read_store()), read_clock_s()
            self._read.add_done_callback(
                lambda read: read.cancelled() or read.exception()
            )  # It may have no waiter.
        return self._read

    async def wait_for_quorum(self, request_age_s: float) -> None:
        """Return once a read has succeeded that began after the request was sent, `request_age_s` ago."""
        since_s = read_clock_s() - min(max(request_age_s, 0.0), MAX_READ_AGE_S)
        while (read := self._read) is None or self._started_at_s < since_s:
            if read is not None and not read.done():
                await asyncio.wait([read])
            else:
                self.start_read()
        await asyncio.shield(read)
