"""Ends a worker whose call has left threads, processes or `atexit` handlers, as a program ends."""

import atexit
import ctypes
import io
import logging
import os
import signal
import sys
import threading
from collections.abc import Callable
from types import FrameType
from typing import Any, NoReturn

from nodelease.variable_origins import find_importing_frame

EXIT_TIMEOUT_S = 30.0


def stop_progress_monitors() -> None:
    """tqdm's thread would end the worker after each call. The next progress bar starts another."""
    for thread in threading.enumerate():
        if type(thread).__module__ == "tqdm._monitor":
            thread.was_killed.set()  # type: ignore[attr-defined]
            thread.join(1.0)


class WorkerExit:
    """Create it before the first call, so that its `atexit` handler runs after those of the calls."""

    def __init__(self) -> None:
        self._report_result: Callable[[Exception | None], int] | None = None
        self.pending_handlers: list[Callable[..., Any]] = []  # They may hold data of the call.
        atexit.register(self._finish_exit)
        self._track_handlers()

    def _track_handlers(self) -> None:
        register, unregister = atexit.register, atexit.unregister

        def register_handler(handler: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Any:
            register(handler, *args, **kwargs)
            # The handler of a thread, such as tqdm's, matters only while that runs.
            is_of_thread = isinstance(getattr(handler, "__self__", None), threading.Thread)
            if not is_of_thread and not _is_setup(sys._getframe(1)):
                self.pending_handlers.append(handler)
            return handler

        def unregister_handler(handler: Callable[..., Any], /) -> None:
            unregister(handler)
            self.pending_handlers[:] = [each for each in self.pending_handlers if each != handler]

        for name, wrapper in (("register", register_handler), ("unregister", unregister_handler)):
            wrapper.__module__, wrapper.__qualname__ = "atexit", name  # For pickle.
            setattr(atexit, name, wrapper)

    def exit_normally(self, report_result: Callable[[Exception | None], int]) -> NoReturn:
        """Call `report_result`, which returns the exit code, once the threads and the handlers have ended.

        After `EXIT_TIMEOUT_S` it gets a `TimeoutError` instead. If only the destruction of the objects
        lasts until then, as for the buffer of a full pipe, SIGALRM kills the worker.
        """

        def report_timeout(*_: object) -> None:
            error = TimeoutError(
                f"the function has returned, but its threads {[each.name for each in _list_threads()]}, its "
                f"processes or its atexit handlers have not finished in {EXIT_TIMEOUT_S:g} s; join a thread "
                "or process before the function returns, or start it with daemon=True"
            )
            try:
                report_result(error)
            finally:
                os._exit(1)

        self._report_result = report_result
        signal.signal(signal.SIGALRM, report_timeout)
        signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGALRM])
        signal.setitimer(signal.ITIMER_REAL, EXIT_TIMEOUT_S)
        sys.exit(0)

    def _finish_exit(self) -> None:
        if self._report_result is None:
            return
        for thread in _list_threads():  # The interpreter joins none that an `atexit` handler has started.
            if not thread.daemon:
                thread.join()
        logging.shutdown()  # Its own handler was registered earlier, so it would run after the report.
        signal.signal(signal.SIGALRM, signal.SIG_DFL)
        if exit_code := self._report_result(None):
            os._exit(exit_code)
        _replace_standard_streams()


def _is_setup(frame: FrameType) -> bool:
    """Return whether `frame` is of the standard library, or of an import.

    Such a handler usually frees resources, which the caller and the other workers may share.
    """
    is_standard = str(frame.f_globals.get("__name__")).partition(".")[0] in sys.stdlib_module_names
    return is_standard or find_importing_frame(frame) is not None


def _replace_standard_streams() -> None:
    """Keep the interpreter's exit from flushing or closing the streams that a daemon thread may write to.

    That thread can be halted while it holds the lock of a buffer, and the interpreter then aborts.
    """
    for descriptor, name in enumerate(("stdout", "stderr"), 1):
        stream = io.TextIOWrapper(io.FileIO(descriptor, "w", closefd=False), errors="backslashreplace")
        for attribute in (name, f"__{name}__"):
            ctypes.pythonapi.Py_IncRef(ctypes.py_object(getattr(sys, attribute, None)))  # It is never freed.
            setattr(sys, attribute, stream)


def _list_threads() -> list[threading.Thread]:
    return [thread for thread in threading.enumerate() if thread is not threading.main_thread()]
