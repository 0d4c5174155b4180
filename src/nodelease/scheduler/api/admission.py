"""Admission control: calls that are not urgent get a bounded share of an event loop."""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable
from dataclasses import dataclass, field
from typing import TypeVar

from aiohttp import web
from aiohttp.typedefs import Handler

from nodelease.api.endpoints import PRINCIPAL
from nodelease.protocol.errors import UnavailableError
from nodelease.scheduler.pacing import SLICE_S

CPU_SHARE = 0.25
BURST_S = 0.2  # After an idle period, calls run without a delay until they have used the share of this time.
FIXED_COST_S = 0.0003  # TLS, parsing and the commit, which happen outside the measured call.
# After one call, so that a garbage collection inside it does not stall other users. Its own waits in full.
MAX_DELAY_S = 0.25
MAX_WAITING_CALL_COUNT = 2048  # Of one user, as is the next.
MAX_WAITING_BODY_BYTES = 64 * 2**20
USER_BURST_S = 0.4  # Like `BURST_S`, for the calls of one user that bypass the queue.
LIGHT_PATHS = frozenset(("/v1/clock", "/v1/leader", "/metrics", "/v1/openapi.json"))

ValueT = TypeVar("ValueT")


@dataclass(slots=True)
class _UserQueue:
    lock: asyncio.Lock = field(default_factory=asyncio.Lock)
    call_count: int = 0
    body_bytes: int = 0


class AdmissionQueue:
    """Runs users' calls round-robin, and delays the next one in proportion to the CPU time of the last."""

    def __init__(self) -> None:
        self._lock = asyncio.Lock()  # At most one call of each user waits for it.
        self._user_queues: dict[str, _UserQueue] = {}
        self._next_start_s = 0.0
        self._next_bypass_times_s: dict[str, float] = {}  # By user, as is the next.
        self._next_turn_times_s: dict[str, float] = {}  # After a call whose delay exceeds `MAX_DELAY_S`.

    def can_bypass(self, user: str) -> bool:
        """Return whether the charges of `user` are within a `CPU_SHARE` of their own."""
        return self._next_bypass_times_s.get(user, 0.0) <= time.monotonic()

    def charge_user(self, user: str, cost_s: float, *, is_queued: bool = False) -> None:
        """Charge for work that `run_call` does not measure, because the call suspends or has no turn."""
        times_s = self._next_bypass_times_s
        times_s[user] = _add_cost(times_s.get(user, 0.0), cost_s, USER_BURST_S)
        if is_queued:
            self._charge_call(user, cost_s)

    async def wait_for_admission(
        self, user: str, body_bytes: int, receive_body: Callable[[], Awaitable[object]] | None
    ) -> None:
        """The body is received first, so that the call does not suspend before it is decoded."""
        async with self.hold_turn(user, body_bytes, receive_body):
            pass

    @contextlib.asynccontextmanager
    async def hold_turn(
        self, user: str, body_bytes: int, receive_body: Callable[[], Awaitable[object]] | None = None
    ) -> AsyncIterator[None]:
        """Like `wait_for_admission`, but the next call of `user` waits for the end of the context."""
        queue = self._user_queues.setdefault(user, _UserQueue())
        queue.call_count += 1
        queue.body_bytes += body_bytes
        try:
            if queue.call_count > MAX_WAITING_CALL_COUNT or queue.body_bytes > MAX_WAITING_BODY_BYTES:
                raise UnavailableError(
                    f"the scheduler is overloaded by {user=}, whose waiting calls exceed "
                    f"{MAX_WAITING_CALL_COUNT=} or {MAX_WAITING_BODY_BYTES=}; retry later"
                )
            if receive_body is not None:
                await receive_body()
            async with queue.lock:
                if (delay_s := self._next_turn_times_s.get(user, 0.0) - time.monotonic()) > 0:
                    await asyncio.sleep(delay_s)
                await self._wait_for_share()
                yield
        finally:
            queue.call_count -= 1
            queue.body_bytes -= body_bytes
            if not queue.call_count:
                del self._user_queues[user]

    async def _wait_for_share(self) -> None:
        async with self._lock:
            if (delay_s := self._next_start_s - time.monotonic()) > 0:
                await asyncio.sleep(delay_s)

    async def collect_paced(self, items: Iterable[ValueT]) -> list[ValueT]:
        """Compute `items` in slices of `SLICE_S`, each of which is admitted and charged like a call."""
        values, started_at_s = [], time.perf_counter()
        for item in items:
            values.append(item)
            if (cost_s := time.perf_counter() - started_at_s) > SLICE_S:
                self._charge_cost(cost_s)
                await asyncio.sleep(0)
                await self._wait_for_share()
                started_at_s = time.perf_counter()
        return values

    async def run_call(self, user: str, call: Awaitable[ValueT]) -> ValueT:
        """Run an admitted call. One that suspends, such as a long poll, is charged only `FIXED_COST_S`."""
        self._charge_cost(FIXED_COST_S)
        is_suspended = asyncio.Event()
        callback = asyncio.get_running_loop().call_soon(is_suspended.set)
        started_at_s = time.thread_time()
        try:
            return await call
        finally:
            callback.cancel()
            if not is_suspended.is_set():
                self._charge_call(user, time.thread_time() - started_at_s)

    def _charge_call(self, user: str, cost_s: float) -> None:
        self._charge_cost(cost_s)
        if cost_s / CPU_SHARE > MAX_DELAY_S:
            self._next_turn_times_s[user] = time.monotonic() + cost_s / CPU_SHARE - cost_s

    def _charge_cost(self, cost_s: float) -> None:
        self._next_start_s = _add_cost(self._next_start_s, cost_s, BURST_S)


def _add_cost(next_start_s: float, cost_s: float, burst_s: float) -> float:
    return max(next_start_s, time.monotonic() - burst_s) + min(cost_s / CPU_SHARE, MAX_DELAY_S)


class LightCallAdmission:
    """Has its own queue, so that the clock reading before an urgent request waits for no long call."""

    def __init__(self) -> None:
        self._queue = AdmissionQueue()

    @web.middleware
    async def admit_call(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        if request.path not in LIGHT_PATHS:
            return await handler(request)
        user = request[PRINCIPAL].user if PRINCIPAL in request else ""
        await self._queue.wait_for_admission(user, 0, None)
        return await self._queue.run_call(user, handler(request))
