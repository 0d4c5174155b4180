"""Admission control: calls that are not urgent get a bounded share of the leader's event loop."""

import asyncio
import time
from collections.abc import Awaitable, Callable
from typing import TypeVar

from nodelease.protocol.errors import UnavailableError

CPU_SHARE = 0.25
BURST_S = 0.2  # After an idle period, calls run without a delay until they have used the share of this time.
FIXED_COST_S = 0.0003  # TLS, parsing and the commit, which happen outside the measured call.
MAX_DELAY_S = 0.25  # After one call, so that a garbage collection inside it does not stall the others.
MAX_WAITING_CALL_COUNT = 2048

ValueT = TypeVar("ValueT")


class AdmissionQueue:
    """Runs calls in arrival order, and delays the next one in proportion to the CPU time of the last."""

    def __init__(self) -> None:
        self._lock = asyncio.Lock()
        self._waiting_count = 0
        self._next_start_s = 0.0

    async def run_call(
        self, call: Callable[[], Awaitable[ValueT]], is_abandoned: Callable[[], bool]
    ) -> ValueT:
        """A call that suspends, such as a long poll, is charged only `FIXED_COST_S`."""
        await self._wait_for_admission(is_abandoned)
        is_suspended = asyncio.Event()
        callback = asyncio.get_running_loop().call_soon(is_suspended.set)
        started_at_s = time.thread_time()
        try:
            return await call()
        finally:
            callback.cancel()
            if not is_suspended.is_set():
                self._charge_cost(time.thread_time() - started_at_s)

    async def _wait_for_admission(self, is_abandoned: Callable[[], bool]) -> None:
        if self._waiting_count >= MAX_WAITING_CALL_COUNT:
            raise UnavailableError(f"the scheduler is overloaded ({MAX_WAITING_CALL_COUNT=}); retry later")
        self._waiting_count += 1
        try:
            async with self._lock:
                if (delay_s := self._next_start_s - time.monotonic()) > 0:
                    await asyncio.sleep(delay_s)
        finally:
            self._waiting_count -= 1
        if is_abandoned():
            raise UnavailableError("the client disconnected while its call was waiting")
        self._charge_cost(FIXED_COST_S)

    def _charge_cost(self, cost_s: float) -> None:
        start_s = max(self._next_start_s, time.monotonic() - BURST_S)
        self._next_start_s = start_s + min(cost_s / CPU_SHARE, MAX_DELAY_S)
