"""Delays a fork while a thread is inside OpenSSL, whose global locks would stay locked in the child.

It uses no lock itself, because the interpreter's exit can halt a daemon thread at any point.
"""

import contextlib
import os
import select
import ssl
import sys
import threading
import time
from collections.abc import Callable, Iterator
from typing import Any, TypeVar

POLL_INTERVAL_S = 0.0002
MAX_FORK_DELAY_S = 5.0

ResultT = TypeVar("ResultT")

_active_threads: dict[object, int] = {}  # The native id for each call in progress.
_exiting_threads: set[int] = set()
_forking_threads: set[int] = set()
_thread_state = threading.local()


class _ThreadExit:
    """OpenSSL frees a thread's state after Python has ended the thread, and takes those locks for it."""

    def __init__(self) -> None:
        self._thread_id = threading.get_native_id()

    def __del__(self, is_finalizing: Callable[[], bool] = sys.is_finalizing) -> None:
        if not is_finalizing() and self._thread_id == threading.get_native_id():  # Not in a forked child.
            with delay_forks(is_exiting=True):
                _prune_exited_threads()
                _exiting_threads.add(self._thread_id)


@contextlib.contextmanager
def delay_forks(*, is_exiting: bool = False) -> Iterator[None]:
    """The block must not wait for the network."""
    thread_id, call = threading.get_native_id(), object()
    if not is_exiting and not hasattr(_thread_state, "exit"):
        _thread_state.exit = _ThreadExit()
    try:
        _active_threads[call] = thread_id
        while _forking_threads - {thread_id} and not sys.is_finalizing():
            del _active_threads[call]
            time.sleep(POLL_INTERVAL_S)
            _active_threads[call] = thread_id
        yield
    finally:
        _active_threads.pop(call, None)


def _prune_exited_threads() -> None:
    for thread_id in _exiting_threads.copy():
        if not os.path.exists(f"/proc/self/task/{thread_id}"):
            _exiting_threads.discard(thread_id)


def _prepare_fork() -> None:
    _forking_threads.add(thread_id := threading.get_native_id())
    deadline_s = time.monotonic() + MAX_FORK_DELAY_S
    while time.monotonic() < deadline_s:
        _prune_exited_threads()
        if not (set(_active_threads.copy().values()) | _exiting_threads) - {thread_id}:
            return
        time.sleep(POLL_INTERVAL_S)


def _forget_threads() -> None:
    for threads in (_active_threads, _exiting_threads, _forking_threads):
        threads.clear()


os.register_at_fork(
    before=_prepare_fork,
    after_in_parent=lambda: _forking_threads.discard(threading.get_native_id()),
    after_in_child=_forget_threads,
)


class ForkSafeSocket(ssl.SSLSocket):
    """It waits for its peer outside OpenSSL. Create it with `do_handshake_on_connect=False`."""

    def do_handshake(self, block: bool = False) -> None:
        self._complete_operation(super().do_handshake)

    def read(self, len: int = 1024, buffer: Any = None) -> bytes:
        return self._complete_operation(super().read, len, buffer)

    def send(self, data: Any, flags: int = 0) -> int:
        return self._complete_operation(super().send, data, flags)

    def _complete_operation(self, operation: Callable[..., ResultT], *arguments: Any) -> ResultT:
        timeout_s, started_at_s = self.gettimeout(), time.monotonic()
        self.settimeout(0)
        try:
            while True:
                try:
                    with delay_forks():
                        return operation(*arguments)
                except ssl.SSLWantReadError:
                    event = select.POLLIN
                except ssl.SSLWantWriteError:
                    event = select.POLLOUT
                (poller := select.poll()).register(self, event)
                remaining_s = None if timeout_s is None else started_at_s + timeout_s - time.monotonic()
                if not poller.poll(None if remaining_s is None else 1000 * max(0.0, remaining_s)):
                    raise TimeoutError("timed out")
        finally:
            with contextlib.suppress(OSError):  # It may be closed.
                self.settimeout(timeout_s)
