"""The threads of a containment, for the calls that a file system or a directory service can block.

One thread, the leader, runs the event loop and makes such a call itself. If the call is still in progress
when a timer expires, a standby thread becomes the leader, and the former leader becomes a standby when its
call returns. A call that does not block therefore costs no context switch. Only the leader touches the
containment's state. See journal/task-spawn-threads.md.
"""

import os
import signal
import threading
from collections import deque
from collections.abc import Callable
from typing import Any

from msgspec import Struct, field

from nodelease import linux
from nodelease.agent.account import Account
from nodelease.agent.supervisor.namespaces import ContainmentNamespaces
from nodelease.protocol.clock import read_clock_s

_TAKEOVER_DELAY_S = 0.025
# While another call has been blocked for long, the next one probably will be too. One that has only waited
# for a core must not make every start of an overloaded node cost a thread.
_SHORT_TAKEOVER_DELAY_S, _LONG_BLOCKAGE_S = 0.001, 0.1
_WAKE_DELAY_S = 1e-6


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
    blocked_at_s: float = 0.0
    # Its thread acquires it when `function` returns, and a standby at the timer. The first one leads.
    leader_lock: threading.Lock = field(default_factory=threading.Lock)


class CallThreads:
    """The creator must call `run_loop`. This process gets SIGCHLD when a blocked call ends.

    The threads stay until the loop ends: the exit of one sends the parent-death signal of its children. The
    creator is the init's parent and makes no call, because a blocked thread may outlive its SIGKILL.
    """

    def __init__(self, run_iteration: Callable[[], bool], namespaces: ContainmentNamespaces) -> None:
        self.account: Account | None = None  # The leader has switched to it, and so does each later one.
        self._run_iteration = run_iteration
        self._namespaces = namespaces
        self._queued_calls: deque[Call] = deque()
        self._current_call: Call | None = None
        self._blocked_calls: list[Call] = []
        self._standby_count = 0
        self._is_ended = False
        self._timer = linux.IntervalTimer()
        self._first_leader_lock, self._end_lock = threading.Lock(), threading.Lock()
        self._end_lock.acquire()
        self._thread_count, self._thread_count_lock = 1, threading.Lock()
        try:
            for _ in range(2):
                self._create_standby_thread()
        except OSError:
            self._is_ended = True
            self._release_timer()
            raise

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
        """Return after `run_iteration` has returned False on any thread."""
        self._timer.set_timeout(_WAKE_DELAY_S)
        self._end_lock.acquire()
        self._release_timer()

    def finish_blocked_calls(self) -> None:
        for call in [call for call in self._blocked_calls if call.is_done]:
            self._blocked_calls.remove(call)
            self._standby_count += 1
            call.on_done(call)

    def _lead_loop(self) -> None:
        """Return when another thread has taken over, or at the end of the loop."""
        while True:
            if self._queued_calls:
                if not self._make_call(self._queued_calls.popleft()):
                    return
            elif not self._run_iteration():
                self._is_ended = True
                self._end_lock.release()
                return

    def _make_call(self, call: Call) -> bool:
        """Return whether this thread is still the leader."""
        try:
            if self._standby_count <= 0:
                self._create_standby_thread()
            if call.prepare is not None and not call.prepare():
                return True
        except OSError as error:
            call.error = error
            call.on_done(call)
            return True
        is_hung = (
            self._blocked_calls and read_clock_s() > self._blocked_calls[0].blocked_at_s + _LONG_BLOCKAGE_S
        )
        self._timer.set_interval(_SHORT_TAKEOVER_DELAY_S if is_hung else _TAKEOVER_DELAY_S)
        call.thread_id, self._current_call = threading.get_ident(), call
        try:
            call.result = (
                call.function() if self.account is None else self.account.call_as_user(call.function)
            )
        except Exception as error:
            call.error = error
        is_leader = call.leader_lock.acquire(blocking=False)
        call.is_done = True
        if is_leader:
            self._timer.set_interval(0)
            call.on_done(call)
        else:
            os.kill(os.getpid(), signal.SIGCHLD)
        return is_leader

    def _run_standby(self) -> None:
        while not self._is_ended:
            self._timer.wait_for_expiry()
            if not self._is_ended and self._first_leader_lock.acquire(blocking=False):
                self._standby_count -= 1
                self._namespaces.prepare_thread()
                self._lead_loop()
            elif (call := self._current_call) is not None and call.leader_lock.acquire(blocking=False):
                self._timer.set_interval(0)
                self._standby_count -= 1
                self._blocked_calls.append(call)
                call.is_blocked, call.blocked_at_s = True, read_clock_s()
                self._namespaces.prepare_thread()
                if self.account is not None:
                    self.account.switch_thread()
                if call.on_blocked is not None:
                    call.on_blocked(call)
                self._lead_loop()
        self._release_timer()

    def _release_timer(self) -> None:
        with self._thread_count_lock:
            self._thread_count -= 1
            if self._thread_count:
                self._timer.set_timeout(_WAKE_DELAY_S)  # Each thread wakes the next.
            else:
                self._timer.close()

    def _create_standby_thread(self) -> None:
        self._namespaces.start_thread(self._run_standby)
        self._standby_count += 1
        self._thread_count += 1
