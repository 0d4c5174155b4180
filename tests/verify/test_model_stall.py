"""The benchmarks' model of a node must not outlive its kernel timer when its own process stalls."""

import heapq
import itertools

import pytest

from nodelease.agent.fence import Fence
from nodelease.config import Timeouts
from nodelease.protocol.attempts import Outcome
from nodelease.protocol.node import NodeDescription
from tests.agent.test_fence import ATTACH, GRANT, LAUNCH
from tests.simulation.timer_node import TimerNode

TASK_DURATION_S = 1.0


class StallingNode(TimerNode):
    def __init__(self):
        super().__init__(Fence("node1", "boot", NodeDescription("host:1", 1), Timeouts()))
        self.now_s, self.outcome_kinds = 0.0, []
        self._timers, self._timer_numbers = [], itertools.count()

    def resume_at(self, now_s):
        self.now_s = now_s
        while self._timers and self._timers[0][0] <= now_s:
            heapq.heappop(self._timers)[2]()

    def read_clock_s(self):
        return self.now_s

    def call_later(self, delay_s, callback):
        heapq.heappush(self._timers, (self.now_s + delay_s, next(self._timer_numbers), callback))

    def send_report(self, report):
        pass

    def send_to_pilot(self, peer, message):
        pass

    def start_process(self, start, finish):
        self.call_later(TASK_DURATION_S, finish)

    def end_process(self, attempt_id, process, kind):
        self.outcome_kinds.append(kind)
        return Outcome(attempt_id, self.epoch, kind, 0, TASK_DURATION_S)


@pytest.mark.parametrize(("overrun_s", "expected_kind"), [(-1.0, "exited"), (10.0, "lost")])
def test_task_completes_only_before_the_end_of_the_lease(overrun_s, expected_kind):
    node = StallingNode()
    node.handle_scheduler_message(GRANT)
    for message in (ATTACH, LAUNCH):
        node.handle_pilot_message("peer", message)
    node.resume_at(GRANT.lease_until_s + overrun_s)
    assert node.outcome_kinds == [expected_kind]
