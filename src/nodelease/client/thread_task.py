"""A coroutine on a thread. `concurrent.futures` would add `logging` to the start of every command."""

import sys
import threading
from collections.abc import Callable, Coroutine, Sequence
from typing import Generic

from nodelease.client.transport import ResultT
from nodelease.protocol.coroutines import run_synchronously


def start_daemon_thread(function: Callable[[], None]) -> threading.Thread | None:
    """During the interpreter's exit no thread can start. Then call `function`, and return None."""
    if not sys.is_finalizing():
        try:
            (thread := threading.Thread(target=function, name="nodelease-client", daemon=True)).start()
        except RuntimeError as error:
            if "interpreter shutdown" not in str(error):  # Python 3.12 refuses it from `atexit` on.
                raise
        else:
            return thread
    function()
    return None


class ThreadTask(Generic[ResultT]):
    """The thread is a daemon, so that an abandoned task does not delay the program's exit."""

    _result: ResultT

    def __init__(self, coroutine: Coroutine[None, None, ResultT]) -> None:
        self.waiters: set[threading.Event] = set()
        self._error: BaseException | None = None
        self._is_done = False
        try:
            start_daemon_thread(lambda: self._run_coroutine(coroutine))
        except RuntimeError:
            coroutine.close()  # Otherwise Python warns that it was never awaited.
            raise

    def done(self) -> bool:
        return self._is_done

    def cancel(self) -> bool:
        return False

    def cancelled(self) -> bool:
        return False

    def result(self) -> ResultT:
        if self._error is not None:
            raise self._error
        return self._result

    def _run_coroutine(self, coroutine: Coroutine[None, None, ResultT]) -> None:
        try:
            self._result = run_synchronously(coroutine)
        except BaseException as error:
            self._error = error
        self._is_done = True
        for waiter in self.waiters.copy():
            waiter.set()


def wait_for_first_task(tasks: Sequence[ThreadTask[object]], timeout_s: float | None) -> None:
    waiter = threading.Event()
    for task in tasks:
        task.waiters.add(waiter)
    if not any(task.done() for task in tasks):
        waiter.wait(timeout_s)
    for task in tasks:
        task.waiters.discard(waiter)
