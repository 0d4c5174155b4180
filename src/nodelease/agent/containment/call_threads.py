"""The threads of an init, for the calls that a file system or a directory service can block.

One thread, the leader, runs the event loop and makes such a call itself. If the call is still in progress
when an interval timer expires, a standby thread becomes the leader, and the former leader becomes a standby
when its call returns. A call that does not block therefore costs no context switch. Only the leader touches
the init's state. See journal/task-spawn-threads.md.
"""

import _thread
import os
import signal
import threading
from collections import deque
from collections.abc import Callable
from typing import Any

from msgspec import Struct, field

from nodelease.agent.forking import exit_on_error

_TAKEOVER_DELAY_S = 0.01
_SHORT_TAKEOVER_DELAY_S = 0.001  # While another call is blocked, the next one probably will be too.


class Call(Struct, eq=False):
    """Only `function` may block. The leader runs the callbacks."""

    function: Callable[[], Any]
    on_done: Callable[["Call"], None]
    prepare: Callable[[], bool] | None = None  # Runs directly before `function`. False cancels the call.
    on_blocked: Callable[["Call"], None] | None = None  # The first action of a thread that has taken over.
    thread_id: int = 0  # Of the one that calls `function`.
    result: Any = None
    error: Exception | None = None
    is_done: bool = False
    is_blocked: bool = False  # Another thread has taken over.
    # Its thread acquires it when `function` returns, and a standby at the timer. The first one leads.
    leader_lock: threading.Lock = field(default_factory=threading.Lock)


class CallThreads:
    """SIGCHLD and SIGALRM must be blocked. This process gets SIGCHLD when a blocked call ends.

    `on_takeover` runs on each thread that becomes the leader, and on the main thread at the end of the loop.
    """

    def __init__(self, run_iteration: Callable[[], bool], on_takeover: Callable[[], None]) -> None:
        self._run_iteration = run_iteration
        self._on_takeover = on_takeover
        self._queued_calls: deque[Call] = deque()
        self._current_call: Call | None = None
        self._blocked_calls: list[Call] = []
        self._standby_threads: list[int] = []
        self._stopped_threads: set[int] = set()
        self._main_thread = threading.get_ident()
        self._stop_lock = threading.Lock()
        self.unused_standby = 0  # A standby thread that has never been the leader, if any.
        self._create_standby_thread()

    @property
    def has_blocked_calls(self) -> bool:
        return bool(self._blocked_calls)

    def submit_call(self, call: Call) -> None:
        """It starts before the next `run_iteration`."""
        self._queued_calls.append(call)

    def submit_function(
        self, function: Callable[[], Any], on_done: Callable[[Any, Exception | None], None]
    ) -> None:
        """`on_done` gets the result and the exception."""
        self.submit_call(Call(function, lambda call: on_done(call.result, call.error)))

    def run_loop(self) -> None:
        """Return on the main thread after `run_iteration` has returned False, which needs no blocked call."""
        if self._lead_loop():
            self._run_standby()
            self._on_takeover()

    def finish_blocked_calls(self) -> None:
        for call in [call for call in self._blocked_calls if call.is_done]:
            self._blocked_calls.remove(call)
            self._standby_threads.append(call.thread_id)
            call.on_done(call)

    def stop_standby_threads(self) -> None:
        """The exit of a thread sends the parent-death signal of the commands that it has started."""
        for thread in [each for each in self._standby_threads if each != self._main_thread]:
            self._stop_thread(thread)

    def stop_unused_standby(self) -> None:
        """It has started no command, so it may exit at any time. The next call creates another."""
        self._stop_thread(self.unused_standby)

    def _stop_thread(self, thread: int) -> None:
        if thread == self.unused_standby:
            self.unused_standby = 0
        self._standby_threads.remove(thread)
        with self._stop_lock:  # The thread must not exit before `pthread_kill` has used its id.
            self._stopped_threads.add(thread)
            signal.pthread_kill(thread, signal.SIGALRM)

    def _lead_loop(self) -> bool:
        """Return True if another thread has taken over, and False at the end of the loop."""
        while True:
            if self._queued_calls:
                if not self._make_call(self._queued_calls.popleft()):
                    return True
            elif not self._run_iteration():
                for thread in list(self._standby_threads):
                    self._stop_thread(thread)
                return False

    def _make_call(self, call: Call) -> bool:
        """Return whether this thread is still the leader."""
        try:
            if not self._standby_threads:
                self._create_standby_thread()
            if call.prepare is not None and not call.prepare():
                return True
        except OSError as error:
            call.error = error
            call.on_done(call)
            return True
        delay_s = _SHORT_TAKEOVER_DELAY_S if self._blocked_calls else _TAKEOVER_DELAY_S
        signal.setitimer(signal.ITIMER_REAL, delay_s, delay_s)  # A stopped thread may consume one signal.
        call.thread_id, self._current_call = threading.get_ident(), call
        try:
            call.result = call.function()
        except Exception as error:
            call.error = error
        is_leader = call.leader_lock.acquire(blocking=False)
        call.is_done = True
        if is_leader:
            signal.setitimer(signal.ITIMER_REAL, 0)
            call.on_done(call)
        else:
            os.kill(os.getpid(), signal.SIGCHLD)
        return is_leader

    def _run_standby(self) -> None:
        """Return when this thread is stopped, or has ended the loop."""
        thread = threading.get_ident()
        while signal.sigwait({signal.SIGALRM}):
            call = self._current_call
            with self._stop_lock:
                if thread in self._stopped_threads:
                    self._stopped_threads.remove(thread)  # A later thread may get its id.
                    return
            # A former leader is no standby until `finish_blocked_calls` has seen the end of its call.
            if call is None or thread not in self._standby_threads:
                continue
            if call.leader_lock.acquire(blocking=False):
                signal.setitimer(signal.ITIMER_REAL, 0)
                self._standby_threads.remove(thread)
                if thread == self.unused_standby:
                    self.unused_standby = 0
                self._blocked_calls.append(call)
                call.is_blocked = True
                self._on_takeover()
                if call.on_blocked is not None:
                    call.on_blocked(call)
                if not self._lead_loop():
                    return

    def _create_standby_thread(self) -> None:
        """`threading.Thread` would wait until the thread has had a core, and cost more than the thread."""
        try:
            self.unused_standby = _thread.start_new_thread(exit_on_error, (self._run_standby,))
        except RuntimeError as error:
            raise OSError(f"{error}: the limit of processes or memory is reached") from None
        self._standby_threads.append(self.unused_standby)
