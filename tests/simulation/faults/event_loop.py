"""Virtual time, machines with their own clocks, and processes that can be paused and killed."""

import heapq
import itertools
import random
from collections.abc import Callable, Coroutine, Generator
from typing import Any, Generic, TypeVar

from tests.simulation.faults.evidence import ViolationError

Callback = Callable[[], object]
ValueT = TypeVar("ValueT")

TIMER_LATENESS_S = 1e-6  # Keeps rounding from firing a timer before its time on the machine's clock.
MAX_EVENTS_PER_SECOND = 200_000  # Of virtual time. A whole seed has about 25,000.


class EventLoop:
    """`now_s` is true time, which only the checker and the clients read."""

    def __init__(self, seed: int, write_trace: Callable[[str], None] | None = None) -> None:
        self.random = random.Random(seed)
        self.now_s = 0.0
        self.event_count = 0
        self.is_tracing = write_trace is not None
        self._write_trace = write_trace
        self._heap: list[tuple[float, int, Process | None, Callback]] = []
        self._event_ids = itertools.count()

    def call_later(self, delay_s: float, callback: Callback, process: "Process | None" = None) -> None:
        """With `process`, the call waits while it is paused, and is dropped if it is dead."""
        heapq.heappush(self._heap, (self.now_s + delay_s, next(self._event_ids), process, callback))

    def run_until(self, time_s: float) -> None:
        heap, check_count, check_time_s = self._heap, self.event_count + MAX_EVENTS_PER_SECOND, self.now_s
        while heap and heap[0][0] <= time_s:
            self.now_s, _, process, callback = heapq.heappop(heap)
            self.event_count += 1
            if self.event_count == check_count:
                if self.now_s < check_time_s + 1:
                    raise ViolationError("liveness", f"a busy loop stops virtual time at {self.now_s}")
                check_count, check_time_s = check_count + MAX_EVENTS_PER_SECOND, self.now_s
            if process is None or process.is_running:
                callback()
            elif process.is_alive:
                process.deferred_callbacks.append(callback)
        self.now_s = time_s

    def is_drawn(self, probability: float) -> bool:
        return probability > 0 and self.random.random() < probability

    def log(self, source: str, *values: object) -> None:
        if self._write_trace is not None:
            self._write_trace(f"{self.now_s:10.6f} {source}: {' '.join(map(str, values))}")


class Machine:
    def __init__(self, loop: EventLoop, name: str, max_drift: float) -> None:
        self.loop, self.name = loop, name
        self.clock_rate = 1 + loop.random.uniform(-max_drift, max_drift)
        self.boot_count = 0
        self._clock_offset_s = loop.random.uniform(0, 1000)

    def read_clock_s(self) -> float:
        return self._clock_offset_s + self.loop.now_s * self.clock_rate

    def get_true_time_s(self, clock_s: float) -> float:
        return (clock_s - self._clock_offset_s) / self.clock_rate

    def get_delay_s(self, clock_s: float) -> float:
        """Return the true time from now until this machine's clock reads `clock_s`."""
        return max(0.0, self.get_true_time_s(clock_s) - self.loop.now_s) + TIMER_LATENESS_S

    def reboot(self) -> None:
        self.boot_count += 1
        self._clock_offset_s = -self.loop.now_s * self.clock_rate


class Future(Generic[ValueT]):
    """Awaited by one task, which continues inside the first call of `resolve`."""

    def __init__(self) -> None:
        self.is_done = False
        self.continuation: Callback | None = None

    def resolve(self, value: ValueT) -> None:
        if not self.is_done:
            self.is_done, self._value = True, value
            if self.continuation is not None:
                self.continuation()

    def __await__(self) -> Generator["Future[ValueT]", None, ValueT]:
        if not self.is_done:
            yield self
        return self._value


class Process:
    """One run of a daemon. A restart is a new `Process`."""

    def __init__(self, machine: Machine, name: str) -> None:
        self.machine, self.loop, self.name = machine, machine.loop, name
        self.is_alive = self.is_running = True
        self.deferred_callbacks: list[Callback] = []
        self.exit_callbacks: dict[Callback, None] = {}

    def call_later(self, delay_s: float, callback: Callback) -> None:
        self.loop.call_later(delay_s, callback, self)

    def start_task(self, coroutine: Coroutine[Any, None, None]) -> None:
        def continue_task() -> None:
            try:
                coroutine.send(None).continuation = continue_task
            except StopIteration:
                return

        continue_task()

    def sleep(self, delay_s: float) -> Future[None]:
        future: Future[None] = Future()
        self.call_later(delay_s, lambda: future.resolve(None))
        return future

    def pause(self) -> None:
        self.loop.log(self.name, "paused")
        self.is_running = False

    def resume(self) -> None:
        """Run the overdue timers and the pending input in a random order."""
        if self.is_alive and not self.is_running:
            self.loop.log(self.name, "resumed")
            self.is_running = True
            callbacks, self.deferred_callbacks = self.deferred_callbacks, []
            for callback in callbacks:
                self.call_later(self.loop.random.uniform(0, 0.002), callback)

    def kill(self) -> None:
        if self.is_alive:
            self.loop.log(self.name, "exited")
            self.is_alive = self.is_running = False
            for callback in list(self.exit_callbacks):
                callback()
