"""Polling in asynchronous tests. Synchronous ones use `nodelease.verify.waiting`."""

import asyncio
import inspect


async def poll_until(get_value, timeout_s, interval_s):
    """Return the first true result of `get_value`, which may return a coroutine."""
    async with asyncio.timeout(timeout_s):
        while True:
            value = get_value()
            if inspect.iscoroutine(value):
                value = await value
            if value:
                return value
            await asyncio.sleep(interval_s)
