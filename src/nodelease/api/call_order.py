"""Keeps a delayed copy of a call from taking effect after the call has returned.

A client that gets no answer sends a call again. The earlier copy may still arrive, and undo what the user did
next. So the client numbers the copies, and a server that has seen one rejects those before it.
"""

import asyncio
import contextlib
from collections import OrderedDict
from collections.abc import AsyncIterator
from weakref import WeakValueDictionary

from nodelease.protocol.errors import ConflictError

MAX_RETRIED_CALL_COUNT = 20_000

CallKey = tuple[str, str]  # (user, call id)


class CallOrder:
    def __init__(self) -> None:
        self._latest_copies: OrderedDict[CallKey, int] = OrderedDict()  # Only of calls that were sent again.
        self._locks: WeakValueDictionary[CallKey, asyncio.Lock] = WeakValueDictionary()

    @contextlib.asynccontextmanager
    async def admit_copy(self, user: str, call_id: str | None, copy: int) -> AsyncIterator[None]:
        """Run the copies of one call one at a time, so that none outlasts the one that is answered."""
        if call_id is None:
            yield
            return
        key = (user, call_id)
        if copy > self._latest_copies.get(key, 0):
            self._latest_copies[key] = copy
            if len(self._latest_copies) > MAX_RETRIED_CALL_COUNT:
                self._latest_copies.popitem(last=False)
        async with self._locks.setdefault(key, asyncio.Lock()):
            if copy < (latest_copy := self._latest_copies.get(key, 0)):
                raise ConflictError(f"{copy=} of {call_id=} is superseded by {latest_copy=}")
            yield
