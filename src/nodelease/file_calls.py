"""Calls on a shared file system, which may hang. They delay neither other calls nor the process's exit."""

import asyncio
import threading
from collections.abc import Callable
from concurrent.futures import Future
from typing import TypeVar

ValueT = TypeVar("ValueT")


def start_file_call(function: Callable[[], ValueT]) -> asyncio.Future[ValueT]:
    return asyncio.wrap_future(start_file_thread(function))


def start_file_thread(function: Callable[[], ValueT]) -> Future[ValueT]:
    """Call `function` in a daemon thread of its own. The caller bounds the number of open calls."""
    result: Future[ValueT] = Future()
    result.set_running_or_notify_cancel()

    def run_function() -> None:
        try:
            result.set_result(function())
        except Exception as error:
            result.set_exception(error)

    threading.Thread(target=run_function, name="nodelease-file-call", daemon=True).start()
    return result


class FileCallPool:
    """A call that hangs keeps its slot, so a hung file system takes at most `thread_count` threads."""

    def __init__(self, thread_count: int) -> None:
        self._slots = asyncio.Semaphore(thread_count)

    async def run_call(self, function: Callable[[], ValueT], timeout_s: float | None = None) -> ValueT:
        """Raise TimeoutError after `timeout_s`, which includes the wait for a slot."""
        try:
            async with asyncio.timeout(timeout_s) as timeout:
                await self._slots.acquire()
                (call := start_file_call(function)).add_done_callback(self._release_slot)
                return await asyncio.shield(call)
        except TimeoutError:
            if timeout.expired():
                raise TimeoutError(f"the file system has not answered in {timeout_s:g} s") from None
            raise

    def _release_slot(self, call: asyncio.Future[ValueT]) -> None:
        self._slots.release()
        call.exception()  # Nobody may wait for it any more.
