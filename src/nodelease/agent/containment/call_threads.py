"""Threads for the calls of an init that a file system or a directory service can block."""

import contextlib
import os
import queue
import signal
import threading
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any

# The init waits this long for a call, so that one thread serves all calls that do not block.
_WAIT_S = 0.01
_SHORT_WAIT_S = 0.001  # While another call is blocked, the next one probably will be too.


@dataclass(slots=True, eq=False)
class Call:
    function: Callable[[], Any]
    on_done: Callable[["Call"], None]
    thread: "CallThread"
    result: Any = None
    error: Exception | None = None
    is_done: bool = False
    is_blocked: bool = False  # The init has stopped waiting for it.
    done_lock: threading.Lock = field(default_factory=threading.Lock)  # Held until `is_done`.

    def wait(self, timeout_s: float) -> bool:
        return self.is_done or self.done_lock.acquire(timeout=timeout_s)


class CallThread(threading.Thread):
    """It lives until the close, because its exit sends the parent-death signal of the commands it started."""

    def __init__(self, wakeup_descriptor: int) -> None:
        super().__init__(daemon=True)
        self.calls: queue.SimpleQueue[Call | None] = queue.SimpleQueue()
        self.children_descriptor = -1
        self._wakeup_descriptor = wakeup_descriptor
        self._is_ready = threading.Event()
        self.start()
        self._is_ready.wait()

    def run(self) -> None:
        signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGCHLD})
        with contextlib.suppress(OSError):
            self.children_descriptor = os.open("/proc/thread-self/children", os.O_RDONLY)
        self._is_ready.set()
        while self.children_descriptor >= 0 and (call := self.calls.get()) is not None:
            try:
                call.result = call.function()
            except Exception as error:
                call.error = error
            call.is_done = True
            call.done_lock.release()
            if call.is_blocked:
                with contextlib.suppress(BlockingIOError):
                    os.write(self._wakeup_descriptor, b"\0")


class CallThreads:
    """Each `on_done` runs on the main thread. `wakeup_descriptor` gets a byte when a blocked call ends."""

    def __init__(self, wakeup_descriptor: int, on_new_thread: Callable[[CallThread], None]) -> None:
        self._wakeup_descriptor = wakeup_descriptor
        self._on_new_thread = on_new_thread
        self._idle_threads = [self._create_thread()]
        self._blocked_calls: list[Call] = []

    @property
    def has_blocked_calls(self) -> bool:
        return bool(self._blocked_calls)

    def start_call(self, function: Callable[[], Any], on_done: Callable[[Call], None]) -> Call:
        """Call `function` on a thread and wait briefly, or raise OSError. `finish_call` must follow."""
        thread = self._idle_threads.pop() if self._idle_threads else self._create_thread()
        call = Call(function, on_done, thread)
        call.done_lock.acquire()
        thread.calls.put(call)
        call.wait(_SHORT_WAIT_S if self._blocked_calls else _WAIT_S)
        return call

    def finish_call(self, call: Call) -> None:
        """Run its `on_done` now if it has ended, and otherwise in a later `finish_blocked_calls`."""
        call.is_blocked = True  # Before the check, so that no wakeup is lost.
        if call.is_done:
            self._idle_threads.append(call.thread)
            call.on_done(call)
        else:
            self._blocked_calls.append(call)

    def finish_blocked_calls(self) -> None:
        for call in [call for call in self._blocked_calls if call.is_done]:
            self._blocked_calls.remove(call)
            self.finish_call(call)

    def stop_idle_threads(self) -> None:
        while self._idle_threads:
            self._idle_threads.pop().calls.put(None)

    def _create_thread(self) -> CallThread:
        try:
            thread = CallThread(self._wakeup_descriptor)
        except RuntimeError as error:
            raise OSError(f"{error}: the limit of processes or memory is reached") from None
        if thread.children_descriptor < 0:
            raise OSError("cannot open /proc/thread-self/children")
        self._on_new_thread(thread)
        return thread
