"""A pilot's tasks: an unlimited backlog of equal tasks, advanced in closed form instead of one by one."""

import math
import random
from collections.abc import Callable

from nodelease.allocation.workload import NodeRelease, Progress
from nodelease.protocol.allocation import NodeCost, NodeGrant, NodeLoss
from nodelease.protocol.resources import MAX_NODE_COUNT


class NodeTasks:
    """The slots of one node under one grant. Each slot holds (start time, end time) of its latest task."""

    def __init__(
        self, grant: NodeGrant, slot_count: int, duration_s: float, generator: random.Random, now_s: float
    ) -> None:
        self.grant = grant
        self.granted_time_s = now_s
        self.finished_slot_s = 0.0
        self._duration_s = duration_s
        self._generator = generator
        self._end_limit_s = -math.inf
        self._running: list[tuple[float, float]] = []
        self._idle_since_s = [now_s] * slot_count

    def set_end_limit(self, end_limit_s: float, now_s: float) -> None:
        """From `now_s` on, start only tasks that end by `end_limit_s`."""
        self.advance_time(now_s)
        self._end_limit_s = end_limit_s
        if now_s + self._duration_s <= end_limit_s:
            # A first task of random length spreads the slots' phases, as unequal real tasks do.
            draw = self._generator.random
            self._running += [(now_s, now_s + self._duration_s * (1 - draw())) for _ in self._idle_since_s]
            self._idle_since_s = []

    def advance_time(self, now_s: float) -> None:
        duration_s, running = self._duration_s, []
        for start_time_s, end_time_s in self._running:
            if end_time_s <= now_s:
                task_count = max(0.0, min(now_s, self._end_limit_s) - end_time_s) // duration_s
                free_time_s = min(now_s, end_time_s + task_count * duration_s)
                self.finished_slot_s += free_time_s - start_time_s
                start_time_s, end_time_s = free_time_s, free_time_s + duration_s
                if end_time_s > self._end_limit_s:
                    self._idle_since_s.append(free_time_s)
                    continue
            running.append((start_time_s, end_time_s))
        self._running = running

    def get_empty_time(self) -> float:
        """Return when the node became empty or, if no more tasks start, when it will."""
        return max([*self._idle_since_s, *(end_time_s for _, end_time_s in self._running)])

    def get_cost(self) -> NodeCost:
        start_time_sum_s = sum(start_time_s for start_time_s, _ in self._running)
        expected_ends = [(start_time_s, end_time_s, 1) for start_time_s, end_time_s in self._running]
        return NodeCost(self.grant.node, len(self._running), start_time_sum_s, 0.0, expected_ends)

    def sum_running_time(self, now_s: float) -> float:
        return sum(now_s - start_time_s for start_time_s, _ in self._running)

    def sum_idle_time(self, now_s: float) -> float:
        return sum(now_s - since_s for since_s in self._idle_since_s)

    @property
    def is_empty(self) -> bool:
        return not self._running


class BacklogWorkload:
    """The negotiator's `Workload`. All clocks of a replay are equal, so the clock offset is 0."""

    def __init__(self, task_duration_s: float, read_clock_s: Callable[[], float]) -> None:
        self.nodes: dict[str, NodeTasks] = {}
        self._task_duration_s = task_duration_s
        self._read_clock_s = read_clock_s

    def _advance_node(self, node: str) -> NodeTasks:
        tasks = self.nodes[node]
        tasks.advance_time(self._read_clock_s())
        return tasks

    def get_node_demand(self, max_duration_s: float) -> int:
        if self._task_duration_s <= max_duration_s:
            return MAX_NODE_COUNT
        return sum(not self._advance_node(node).is_empty for node in self.nodes)

    def is_attached(self, node: str) -> bool:
        return True

    def get_idle_time_s(self, node: str) -> float | None:
        tasks = self._advance_node(node)
        return self._read_clock_s() - tasks.get_empty_time() if tasks.is_empty else None

    def get_cost(self, node: str, clock_offset_s: float) -> NodeCost:
        return self._advance_node(node).get_cost()

    def take_changed_nodes(self) -> set[str]:
        return set(self.nodes)

    def take_losses(self) -> list[NodeLoss]:
        return []

    def list_unusable_nodes(self) -> list[NodeRelease]:
        return []

    def get_progress(self) -> Progress:
        return Progress({}, not self.nodes, 0.0, 0.0)
