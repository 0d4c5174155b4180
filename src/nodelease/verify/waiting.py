"""Polling for a condition, and background calls."""

import threading
import time
from collections.abc import Callable
from concurrent.futures import Future
from typing import TypeVar

from nodelease.protocol.clock import read_clock_s
from nodelease.protocol.errors import NodeleaseError

POLL_INTERVAL_S = 0.05
ValueT = TypeVar("ValueT")


def wait_until(get_value: Callable[[], ValueT | None], timeout_s: float, description: str) -> ValueT:
    """Return the first true result of `get_value`."""
    deadline_s = read_clock_s() + timeout_s
    while not (value := get_value()):
        if read_clock_s() > deadline_s:
            raise NodeleaseError(f"waiting for {description} exceeded {timeout_s=}")
        time.sleep(POLL_INTERVAL_S)
    return value


def start_thread(function: Callable[[], ValueT]) -> Future[ValueT]:
    """Call `function` in a daemon thread. Unlike an executor's, it does not delay the exit after Ctrl-C."""
    future: Future[ValueT] = Future()

    def run_function() -> None:
        try:
            future.set_result(function())
        except Exception as error:
            future.set_exception(error)

    threading.Thread(target=run_function, daemon=True).start()
    return future
