"""The calls that a replica has not answered yet, and what their front ends have learned about them since."""

import asyncio
import contextlib
from collections import Counter
from collections.abc import AsyncIterator, Iterable, Iterator
from dataclasses import dataclass

from nodelease.protocol.errors import UnauthenticatedError, UnavailableError

MAX_OPEN_CALL_COUNT = 16_384  # Of one user, as is the next. Both exceed what `UrgentIntake` lets wait.
MAX_OPEN_BODY_BYTES = 128 * 2**20


@dataclass(slots=True)
class OpenCall:
    is_connected: bool = True
    is_authenticated: bool = True
    wait_timeout: asyncio.Timeout | None = None

    def require_connection(self) -> None:
        if not self.is_connected:
            raise UnavailableError("the client disconnected while its call was waiting")

    def require_token(self) -> None:
        """Call it between the last wait of a call and its effect."""
        if not self.is_authenticated:
            raise UnauthenticatedError("the bearer token was revoked or has expired while its call waited")

    @contextlib.asynccontextmanager
    async def end_on_disconnection(self) -> AsyncIterator[None]:
        self.require_connection()
        try:
            async with asyncio.timeout(None) as self.wait_timeout:
                yield
        except TimeoutError:
            self.require_connection()
            raise
        finally:
            self.wait_timeout = None


class OpenCalls:
    def __init__(self) -> None:
        self._calls: dict[int, OpenCall] = {}  # By key.
        self._call_counts: Counter[str] = Counter()  # By user, as is the next.
        self._body_bytes: Counter[str] = Counter()

    @contextlib.contextmanager
    def register_call(self, key: int, user: str, body_bytes: int) -> Iterator[OpenCall]:
        if (
            self._call_counts[user] >= MAX_OPEN_CALL_COUNT
            or self._body_bytes[user] + body_bytes > MAX_OPEN_BODY_BYTES
        ):
            raise UnavailableError(
                f"the scheduler is overloaded by {user=}, whose open calls exceed "
                f"{MAX_OPEN_CALL_COUNT=} or {MAX_OPEN_BODY_BYTES=}; retry later"
            )
        self._calls[key] = call = OpenCall()
        self._call_counts[user] += 1
        self._body_bytes[user] += body_bytes
        try:
            yield call
        finally:
            del self._calls[key]
            self._call_counts[user] -= 1
            self._body_bytes[user] -= body_bytes

    def record_disconnections(self, keys: Iterable[int]) -> None:
        for call in filter(None, map(self._calls.get, keys)):
            if call.is_connected and call.wait_timeout is not None:
                call.wait_timeout.reschedule(0.0)
            call.is_connected = False

    def record_invalid_tokens(self, keys: Iterable[int]) -> None:
        for call in filter(None, map(self._calls.get, keys)):
            call.is_authenticated = False
