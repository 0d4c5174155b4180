"""Waiting for conditions on state that changes thousands of times a second."""

import asyncio
import contextlib
from collections.abc import Callable


class Waiters:
    """`evaluate` calls each condition directly, so a task is resumed only when its own may hold."""

    def __init__(self) -> None:
        self._conditions: dict[asyncio.Future[None], Callable[[], bool]] = {}

    def evaluate(self) -> None:
        for future, condition in self._conditions.items():
            if not future.done():
                try:
                    if condition():
                        future.set_result(None)
                except Exception as error:
                    future.set_exception(error)

    async def wait_until(self, condition: Callable[[], bool], timeout_s: float | None = None) -> bool:
        """Return whether `condition` holds."""
        if not condition():
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(timeout_s):
                    while not condition():
                        future = asyncio.get_running_loop().create_future()
                        self._conditions[future] = condition
                        try:
                            await future
                        finally:
                            del self._conditions[future]
        return condition()
