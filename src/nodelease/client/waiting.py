"""Waiting by short long polls, so that a frozen server is noticed within seconds."""

import math
from collections.abc import Awaitable, Callable
from typing import TypeVar

from nodelease.client.session import RESPONSE_TIMEOUT_S, Session
from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.durations import parse_duration
from nodelease.protocol.errors import NodeleaseError

LONG_POLL_S = 1.0
MIN_POLL_INTERVAL_S = 0.05
OUTAGE_TIMEOUT_S = 600.0  # Once a wait has had an answer, it outlasts an outage as long as tasks do.

ValueT = TypeVar("ValueT")


class WaitTimeoutError(NodeleaseError, TimeoutError):
    """A wait reached its `timeout_s`. The work continues."""

    code = "timeout"
    exit_code = 4


async def wait_until(
    session: Session,
    fetch: Callable[[float, float | None], Awaitable[ValueT]],
    is_done: Callable[[ValueT], Awaitable[bool]],
    describe: Callable[[ValueT], str],
    timeout_s: float | str | None,
    on_progress: Callable[[ValueT], object] | None = None,
) -> ValueT:
    """Call `fetch(wait_s, deadline_s)` until its result is done. `describe` words the timeout."""
    limit_s = math.inf if timeout_s is None else parse_duration("timeout_s", timeout_s)
    end_s = read_clock_s() + limit_s
    value = await fetch(0.0, None if timeout_s is None else end_s + 2 * RESPONSE_TIMEOUT_S)
    polled_at_s = -math.inf
    while True:
        if on_progress is not None:
            on_progress(value)
        if await is_done(value):
            return value
        now_s = read_clock_s()
        if now_s >= end_s:
            raise WaitTimeoutError(f"{describe(value)} after $timeout_s", timeout_s=limit_s)
        await session.sleep_until(min(polled_at_s + MIN_POLL_INTERVAL_S, end_s))
        polled_at_s = read_clock_s()
        deadline_s = min(now_s + OUTAGE_TIMEOUT_S, end_s + 2 * RESPONSE_TIMEOUT_S)
        value = await fetch(max(0.0, min(LONG_POLL_S, end_s - polled_at_s)), deadline_s)
