"""The order in which queued tasks start, and their dependencies.

All of it derives from the blocks and the states. It is never stored, and long updates run as `Job`s.
"""

import heapq
import struct
from array import array
from collections import deque
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field

from msgspec import Struct

from nodelease.pilot.queue.blocks import Block, resolve_dependencies, unpack_lanes
from nodelease.pilot.queue.entries import IdRange, Rank, Shape, TaskStatus
from nodelease.pilot.queue.range_index import RangeIndex
from nodelease.pilot.queue.records import Abandoned
from nodelease.pilot.queue.states import (
    IS_NOT_PENDING,
    IS_PENDING,
    IS_UNFINISHED,
    IS_UNSUCCESSFUL,
    PENDING,
    StateColumn,
)

Job = Iterator[int]  # Yields the approximate microseconds of each step.
LANE_COST_US = 4
ABANDONMENT_COST_US = 20

_RUN = struct.Struct("qqq")  # (-priority, start offset, stop offset)


class Lane(Struct, eq=False, gc=False):
    """A `StoredLane` with a pending task. It is counted in its group once `blocking_count` is 0."""

    shape: Shape
    first_id: int
    runs: bytes  # A sequence of `_RUN`. Unlike an array, it is no work for the garbage collector.
    blocking_count: int = 1  # Dependencies that have not succeeded yet.
    position: int = 0  # In `runs`. The earlier runs have no pending task.
    is_dropped: bool = False

    def list_ranges(self) -> list[range]:
        runs = _RUN.iter_unpack(self.runs[self.position :])
        return [range(self.first_id + start, self.first_id + stop) for _, start, stop in runs]


_HeapItem = tuple[Rank, int, Lane | None]  # (rank, tiebreaker, lane). Without a lane it is a requeued task.


@dataclass(slots=True, eq=False)
class TaskGroup:
    """The unfinished tasks of one shape whose dependencies have succeeded."""

    shape: Shape
    heap: list[_HeapItem] = field(default_factory=list)  # Stale items are dropped at the top.
    # Items taken out of `heap`, by the id of a dependency whose result directory is not published.
    deferred_items: dict[int, list[_HeapItem]] = field(default_factory=dict)
    waiting_count: int = 0  # Queued or admitted.
    running_count: int = 0
    dropped_lane_count: int = 0

    def defer_next_item(self, dependency_id: int) -> None:
        """Skip the task that `get_next_rank` has just returned, and its lane, until `restore_items`."""
        self.deferred_items.setdefault(dependency_id, []).append(heapq.heappop(self.heap))

    def restore_items(self, dependency_id: int) -> None:
        for item in self.deferred_items.pop(dependency_id):
            heapq.heappush(self.heap, item)


class _Dependency(Struct, gc=False):
    """One task, or a range of tasks, and the lanes that wait for it. Most have only one."""

    unfinished_count: int
    lane: Lane
    index: int  # Of this dependency in `lane`.
    other_lanes: list[tuple[Lane, int]] | None = None

    def iterate_lanes(self) -> Iterator[tuple[Lane, int]]:
        yield self.lane, self.index
        yield from self.other_lanes or ()


class ReadyIndex:
    def __init__(self, states: StateColumn, jobs: deque[Job], append: Callable[[Abandoned], None]) -> None:
        self.groups: dict[Shape, TaskGroup] = {}
        self.has_new_tasks = False  # A group has got one. The launch window clears it.
        self._states, self._jobs, self._append = states, jobs, append
        self._lanes: dict[Block, list[Lane]] = {}
        self._task_dependencies: dict[int, _Dependency] = {}
        self._range_dependencies: RangeIndex[_Dependency] = RangeIndex()

    @property
    def has_dependencies(self) -> bool:
        return bool(self._task_dependencies or self._range_dependencies.values)

    def get_group(self, shape: Shape) -> TaskGroup:
        return self.groups.get(shape) or self.groups.setdefault(shape, TaskGroup(shape))

    def discard_if_empty(self, group: TaskGroup) -> None:
        if group.waiting_count == group.running_count == 0:
            del self.groups[group.shape]

    def requeue_task(self, task: TaskStatus) -> None:
        heapq.heappush(self.get_group(task.entry.shape).heap, (task.get_rank(), 0, None))
        self.has_new_tasks = True

    def is_last_dependency(self, task_id: int) -> bool:
        """Return whether the success of this unfinished task would complete an item of some `after`."""
        by_range = self._range_dependencies
        return task_id in self._task_dependencies or any(
            by_range.values[id_range].unfinished_count == 1
            for id_range in by_range.list_overlapping_ranges(task_id, task_id)
        )

    def get_next_rank(self, group: TaskGroup, tasks: dict[int, TaskStatus]) -> Rank | None:
        heap = group.heap
        while heap:
            rank, tiebreaker, lane = heap[0]
            if lane is None:
                if (task := tasks.get(rank[2])) is not None and task.phase == "queued":
                    return rank
            elif not lane.is_dropped:
                if self._states.get_code(rank[2]) == PENDING:
                    return rank
                if next_rank := self._advance_lane(lane, rank[2] + 1):
                    heapq.heapreplace(heap, (next_rank, tiebreaker, lane))
                    continue
            heapq.heappop(heap)
        return None

    def list_next_ids(self, group: TaskGroup, max_count: int) -> range:
        """Return the task of the latest `get_next_rank`, and the consecutive ones after it in its lane."""
        (_, _, task_id), _, lane = group.heap[0]
        if lane is None:
            return range(task_id, task_id + 1)
        stop_id = min(lane.first_id + _RUN.unpack_from(lane.runs, lane.position)[2], task_id + max_count)
        return range(task_id, self._states.find_id(range(task_id, stop_id), IS_NOT_PENDING) or stop_id)

    def add_block(self, block: Block) -> int:
        """Index the pending tasks of `block`, and return the approximate microseconds that it took."""
        lanes: list[Lane] = []
        shapes: dict[Shape, Shape] = {}
        cost_us = LANE_COST_US
        for stored in unpack_lanes(block.packed):
            lane = Lane(
                shapes.setdefault(stored.shape, stored.shape),
                block.ids.start,
                array("q", stored.runs).tobytes(),
            )
            cost_us += LANE_COST_US * (1 + len(stored.dependencies)) + len(stored.runs)
            if self._advance_lane(lane):
                lanes.append(lane)
                self._add_dependencies(lane, resolve_dependencies(stored.dependencies, block.ids.start))
        self._lanes[block] = lanes
        return cost_us

    def remove_block(self, block: Block) -> None:
        for lane in self._lanes.pop(block, ()):
            self._subtract_tasks(lane, self._count_ready(lane), is_dropped=True)

    def count_ready_tasks(self, blocks: list[Block]) -> list[tuple[Lane, int]]:
        """Return the argument for `recount_ready_tasks`, which follows a cancellation in `blocks`."""
        lanes = (lane for block in blocks for lane in self._lanes.get(block, ()))
        return [(lane, count) for lane in lanes if (count := self._count_ready(lane))]

    def recount_ready_tasks(self, counts: list[tuple[Lane, int]]) -> None:
        for lane, former_count in counts:
            count = self._count_ready(lane)
            self._subtract_tasks(lane, former_count - count, is_dropped=count == 0)

    def record_success(self, task: TaskStatus) -> None:
        if dependency := self._task_dependencies.pop(task.id, None):
            self._jobs.appendleft(self._unblock_lanes(dependency))
        if (by_range := self._range_dependencies).values:
            for id_range in by_range.list_overlapping_ranges(task.id, task.id):
                by_range.values[id_range].unfinished_count -= 1
                if by_range.values[id_range].unfinished_count == 0:
                    self._jobs.appendleft(self._unblock_lanes(by_range.pop_value(id_range)))

    def record_failure(self, ids: range) -> None:
        """The tasks `ids` will never succeed."""
        by_task, by_range = self._task_dependencies, self._range_dependencies
        task_ids = (
            filter(by_task.__contains__, ids)
            if len(ids) < len(by_task)
            else filter(ids.__contains__, by_task)
        )
        failed = [by_task.pop(task_id) for task_id in sorted(task_ids)]
        failed += map(by_range.pop_value, by_range.list_overlapping_ranges(ids.start, ids[-1]))
        if failed:
            self._jobs.appendleft(
                self._abandon_lanes(item for each in failed for item in each.iterate_lanes())
            )

    def _add_dependencies(self, lane: Lane, id_ranges: tuple[IdRange, ...]) -> None:
        for index, (first, last) in enumerate(id_ranges):
            ids, by_task, by_range = range(first, last + 1), self._task_dependencies, self._range_dependencies
            dependency = by_task.get(first) if first == last else by_range.values.get((first, last))
            if dependency is None:
                if self._states.find_id(ids, IS_UNSUCCESSFUL) is not None:
                    self._jobs.appendleft(self._abandon_lanes(iter([(lane, index)])))
                    return
                if not (unfinished_count := self._states.count_ids(ids, IS_UNFINISHED)):
                    continue
                if first == last:
                    by_task[first] = _Dependency(unfinished_count, lane, index)
                else:
                    by_range.add_value((first, last), _Dependency(unfinished_count, lane, index))
            else:
                dependency.other_lanes = dependency.other_lanes or []
                dependency.other_lanes.append((lane, index))
            lane.blocking_count += 1
        self._unblock_lane(lane)

    def _unblock_lanes(self, dependency: _Dependency) -> Job:
        for lane, _ in dependency.iterate_lanes():
            self._unblock_lane(lane)
            yield LANE_COST_US

    def _unblock_lane(self, lane: Lane) -> None:
        lane.blocking_count -= 1
        if (task_count := self._count_ready(lane)) and (rank := self._advance_lane(lane)):
            group = self.get_group(lane.shape)
            group.waiting_count += task_count
            heapq.heappush(group.heap, (rank, id(lane), lane))
            self.has_new_tasks = True

    def _abandon_lanes(self, lanes: Iterator[tuple[Lane, int]]) -> Job:
        for lane, index in lanes:
            if not lane.is_dropped and self._advance_lane(lane):
                self._append(Abandoned(sorted((ids.start, ids[-1]) for ids in lane.list_ranges()), index))
                yield ABANDONMENT_COST_US * len(lane.runs) // _RUN.size
            yield LANE_COST_US

    def _count_ready(self, lane: Lane) -> int:
        if lane.blocking_count or lane.is_dropped:
            return 0
        return sum(self._states.count_ids(ids, IS_PENDING) for ids in lane.list_ranges())

    def _subtract_tasks(self, lane: Lane, task_count: int, *, is_dropped: bool) -> None:
        lane.is_dropped = is_dropped
        if (group := self.groups.get(lane.shape)) is None:
            return
        group.waiting_count -= task_count
        group.dropped_lane_count += is_dropped
        if 2 * group.dropped_lane_count > len(group.heap):  # Popping them all at once could take seconds.
            group.heap = [item for item in group.heap if item[2] is None or not item[2].is_dropped]
            heapq.heapify(group.heap)
            group.dropped_lane_count = 0
        self.discard_if_empty(group)

    def _advance_lane(self, lane: Lane, start_id: int = 0) -> Rank | None:
        """Return the rank of the lane's next pending task. `start_id` skips ids of its current run."""
        while lane.position < len(lane.runs):
            order, start, stop = _RUN.unpack_from(lane.runs, lane.position)
            ids = range(start_id or lane.first_id + start, lane.first_id + stop)
            if (task_id := self._states.find_id(ids, IS_PENDING)) is not None:
                return (order, 1, task_id)
            lane.position, start_id = lane.position + _RUN.size, 0
        return None
