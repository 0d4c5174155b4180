"""Virtual time, and the delivery of the scheduler's output without delay or loss."""

import heapq
import itertools
from collections.abc import Callable

from nodelease.protocol.message import Message
from nodelease.scheduler.views import LedgerView
from nodelease.simulation.direct_scheduler import DirectScheduler

# The value of each liveness timeout, so that no peer needs heartbeats. A replay ends long before it.
DISABLED_TIMEOUT_S = 1e12


class EventLoop:
    def __init__(self, scheduler: DirectScheduler) -> None:
        self.scheduler = scheduler
        self.view = LedgerView(scheduler.ledger, 0.0)
        self.now_s = 0.0
        self._heap: list[tuple[float, int, Callable[[], object]]] = []
        self._event_ids = itertools.count()

    def call_at(self, time_s: float, callback: Callable[[], object]) -> None:
        heapq.heappush(self._heap, (time_s, next(self._event_ids), callback))

    def run_events(
        self, deliver: Callable[[str, str, Message], None], until_s: float = DISABLED_TIMEOUT_S
    ) -> None:
        """Run the events before `until_s`: by default, until only disabled timeouts remain.

        `deliver` gets the role and the name of each message's recipient.
        """
        scheduler, heap = self.scheduler, self._heap
        while self.now_s < until_s:
            while messages := scheduler.run_step(self.now_s).messages:
                for role, name, message in messages:
                    deliver(role, name, message)
            step_time_s = min(scheduler.get_next_step_time(), until_s)
            if heap and heap[0][0] <= step_time_s:
                time_s, _, callback = heapq.heappop(heap)
                self.now_s = max(self.now_s, time_s)
                callback()
            else:
                self.now_s = max(self.now_s, step_time_s)
