"""Calls on a shared file system, which may hang. They delay neither other calls nor the process's exit."""

import asyncio
import threading
from collections.abc import Callable
from concurrent.futures import Future
from typing import TypeVar

ValueT = TypeVar("ValueT")


def start_file_call(function: Callable[[], ValueT]) -> asyncio.Future[ValueT]:
    """Call `function` in a daemon thread of its own. The caller bounds the number of open calls."""
    result: Future[ValueT] = Future()
    result.set_running_or_notify_cancel()

    def run_function() -> None:
        try:
            result.set_result(function())
        except Exception as error:
            result.set_exception(error)

    threading.Thread(target=run_function, name="nodelease-file-call", daemon=True).start()
    return asyncio.wrap_future(result)
