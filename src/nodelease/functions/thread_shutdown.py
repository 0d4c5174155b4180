"""Finishes the threads that a successful call has left, as the interpreter's exit does."""

import atexit
import contextlib
import signal
import sys
import threading
import time
from types import FrameType

THREAD_TIMEOUT_S = 30.0
CHECK_INTERVAL_S = 0.05


class _Interruption(BaseException):
    """Ends a wait of the main thread."""


def stop_progress_monitors() -> None:
    """tqdm's thread would end the worker after each call. The next progress bar starts another."""
    for thread in threading.enumerate():
        if type(thread).__module__ == "tqdm._monitor":
            thread.was_killed.set()  # type: ignore[attr-defined]
            thread.join(1.0)


def finish_threads(timeout_s: float = THREAD_TIMEOUT_S) -> None:
    """Drain the thread pools, join the non-daemon threads and run the `atexit` handlers. Exit afterwards.

    Raise `TimeoutError` if that takes over `timeout_s`, because the exit could then lose the threads' work.
    """
    deadline_s = time.monotonic() + timeout_s
    for step in (_join_threads, atexit._run_exitfuncs, _join_threads):

        def interrupt_wait(*_: object, is_join: bool = step is _join_threads) -> None:
            if time.monotonic() > deadline_s or (is_join and _are_threads_idle()):
                raise _Interruption

        signal.signal(signal.SIGALRM, interrupt_wait)
        with contextlib.suppress(_Interruption):
            try:
                signal.setitimer(signal.ITIMER_REAL, CHECK_INTERVAL_S, CHECK_INTERVAL_S)
                step()
            finally:
                signal.setitimer(signal.ITIMER_REAL, 0)
        if time.monotonic() > deadline_s:
            raise TimeoutError(
                f"the function has returned, but its threads {[t.name for t in _list_threads()]}, its "
                f"processes or its atexit handlers have not finished in {timeout_s:g} s; join a thread or "
                "process before the function returns, or start it with daemon=True"
            )


def _list_threads() -> list[threading.Thread]:
    return [thread for thread in threading.enumerate() if thread is not threading.main_thread()]


def _join_threads() -> None:
    threading._shutdown()  # type: ignore[attr-defined]
    for thread in _list_threads():  # A second `_shutdown` joins none.
        if not thread.daemon:
            thread.join()


def _are_threads_idle() -> bool:
    """Return whether each thread waits for a notification, which then none of them can send."""
    frames = sys._current_frames()
    del frames[threading.get_ident()]
    return bool(frames) and all(map(_is_waiting_forever, frames.values()))


def _is_waiting_forever(frame: FrameType) -> bool:
    """`Queue.get`, `Event.wait` and `Semaphore.acquire` block in `Condition.wait`."""
    if frame.f_code is not threading.Condition.wait.__code__:
        return False
    variables = frame.f_locals
    return variables["timeout"] is None and variables.get("waiter") in variables["self"]._waiters
