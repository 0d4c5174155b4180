"""Running code that is written once as a coroutine, in a caller without an event loop."""

from collections.abc import Awaitable
from typing import TypeVar, cast

ValueT = TypeVar("ValueT")


def run_synchronously(awaitable: Awaitable[ValueT]) -> ValueT:
    """Return the result of `awaitable`, whose I/O must block or be absent."""
    try:
        next(awaitable.__await__())
    except StopIteration as stop:
        return cast(ValueT, stop.value)
    raise RuntimeError(f"{awaitable=} has suspended, and there is no event loop to resume it")
