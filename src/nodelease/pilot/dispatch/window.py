"""The tasks that are logged as launchable before a slot is free, so that no launch waits for a commit."""

import math
from bisect import bisect_left, bisect_right, insort
from dataclasses import dataclass, field

from nodelease.pilot.queue.entries import Rank, Shape, TaskStatus, is_failure
from nodelease.pilot.queue.ready import TaskGroup
from nodelease.pilot.queue.records import Withdrawn
from nodelease.pilot.queue.task_queue import TaskQueue

MIN_WINDOW_SIZE = 4  # For each shape.
EXTRA_SLOT_COUNT = 64  # Covers the launches during one commit on a pilot with few slots.
# The window holds the launches of this period, up to a limit that bounds the tasks held by a failover.
COVERED_PERIOD_S = 0.3
MAX_EXTRA_TASK_COUNT = 4096
MIN_TASK_CYCLE_S = 0.001  # The time for which even an empty task occupies its slot.
MAX_DEFERRAL_COUNT = 1000  # For each shape in one refill, which bounds its duration.
MAX_SKIPPED_TASK_COUNT = 64  # Of one list, that a node may not start.


@dataclass(slots=True)
class _ShapeWindow:
    launchable: list[Rank] = field(default_factory=list)  # Sorted.
    uncommitted: list[tuple[int, Rank]] = field(default_factory=list)  # With the log position of each.
    # Launchable and sorted too. They can wait for one busy node, so the window's size does not count them.
    retries: list[Rank] = field(default_factory=list)
    retry_offset: int = 0  # Of the part of `retries` that `list_later_ranks` has returned last.

    def get_worst_order(self) -> int:
        return max(self.launchable[-1:] + self.retries[-1:] + [rank for _, rank in self.uncommitted])[0]


class LaunchWindow:
    """Holds only the tasks that this incarnation admitted, and so knows that they have not started."""

    def __init__(self, queue: TaskQueue) -> None:
        self.is_store_full = False  # No task starts meanwhile.
        # By id, the uncommitted tasks that have a higher priority than some other task here, and no claim.
        self.overtaking_tasks: dict[int, tuple[Rank, Shape]] = {}
        self.worst_order = -math.inf  # No task here has a lower priority than minus this.
        self._queue = queue
        self._windows: dict[Shape, _ShapeWindow] = {}
        self._overtaking_position = 0  # Of the latest admission that outranks a launchable task.

    @property
    def needs_commit(self) -> bool:
        """Whether a later commit could leave a slot idle, or start tasks out of order."""
        return self._overtaking_position > self._queue.committed_position or any(
            window.uncommitted and len(window.uncommitted) >= len(window.launchable)
            for window in self._windows.values()
        )

    def refill(self, slot_count: int) -> None:
        """Admit about one task for each slot. A better-ranked task displaces the worst launchable one."""
        self._queue.ready.has_new_tasks = False
        groups = self._queue.groups
        next_ranks = [
            (rank, group) for group in groups.values() if (rank := self._queue.get_next_rank(group))
        ]
        orders = sorted(rank[0] for rank, _ in next_ranks)
        for rank, group in next_ranks:
            size = slot_count + max(EXTRA_SLOT_COUNT, self._predict_launch_count(rank[2], slot_count))
            # A group shares the window with none of a lower priority, which would otherwise get free slots.
            # Only an admitted task preempts, so a share would take one notice period for each part.
            group_count = (
                1 if group.shape.preempt else len(groups) - len(orders) + bisect_right(orders, rank[0])
            )
            self._refill_group(group, max(MIN_WINDOW_SIZE, size // (group.shape.slots * group_count)))

    def handle_commit(self) -> bool:
        """Return whether any task became launchable."""
        has_new_task = False
        committed_position, tasks = self._queue.committed_position, self._queue.tasks
        for shape, window in list(self._windows.items()):
            for position, rank in window.uncommitted:
                if position > committed_position:
                    continue
                if self.overtaking_tasks:
                    self.overtaking_tasks.pop(rank[2], None)
                # Only the commit of a dependency's success shows whether its publication has failed.
                if self._queue.find_unpublished_dependency(rank[2]) is None:
                    is_retry = tasks[rank[2]].history and self._is_retry(rank)
                    ranks = window.retries if is_retry else window.launchable
                    if ranks and rank < ranks[-1]:
                        insort(ranks, rank)
                    else:
                        ranks.append(rank)
                    has_new_task = True
                else:
                    self._queue.append(Withdrawn(rank[2]))
            window.uncommitted = [item for item in window.uncommitted if item[0] > committed_position]
            if not (window.launchable or window.retries or window.uncommitted):
                del self._windows[shape]
        self.worst_order = max((w.get_worst_order() for w in self._windows.values()), default=-math.inf)
        return has_new_task

    def is_launchable(self, rank: Rank, shape: Shape) -> bool:
        window = self._windows.get(shape)
        return window is not None and any(
            ranks[(index := bisect_left(ranks, rank)) : index + 1] == [rank]
            for ranks in (window.launchable, window.retries)
        )

    def list_preempting_ranks(self) -> list[tuple[Shape, list[Rank]]]:
        """Return sorted lists of the launchable tasks with `preempt`."""
        return [
            (shape, ranks)
            for shape, window in self._windows.items()
            if shape.preempt and not self.is_store_full
            for ranks in (window.launchable, window.retries)
        ]

    def list_candidates(self) -> list[tuple[Rank, Shape]]:
        """Return the best launchable task of each shape, best first."""
        candidates = [
            (min(w.retries[:1] + w.launchable[:1]) if w.retries else w.launchable[0], shape)
            for shape, w in self._windows.items()
            if w.launchable or w.retries
        ]
        candidates.sort()
        return candidates

    def list_later_ranks(self, shape: Shape) -> list[Rank]:
        """Return the best launchable tasks of `shape` after the first, and other retries with each call."""
        window, count = self._windows[shape], MAX_SKIPPED_TASK_COUNT + 1
        offset = window.retry_offset + count
        offset = window.retry_offset = offset if offset < len(window.retries) else count
        retries = window.retries[:count] + window.retries[offset : offset + count]
        return sorted(retries + window.launchable[:count])[1:]

    def take_first_attempts(self, shape: Shape, max_count: int) -> list[TaskStatus]:
        """Take the best tasks of `shape`, up to the first that has had an attempt."""
        window, tasks = self._windows[shape], []
        for rank in () if window.retries else window.launchable[:max_count]:
            if (task := self._queue.tasks[rank[2]]).history:
                break
            tasks.append(task)
        del window.launchable[: len(tasks)]
        return tasks

    def take_task(self, rank: Rank, shape: Shape) -> None:
        window = self._windows[shape]
        (window.retries if window.retries and self._is_retry(rank) else window.launchable).remove(rank)

    def withdraw_tasks(self, *, only_cancelled: bool) -> None:
        def keep_or_withdraw(rank: Rank) -> bool:
            if only_cancelled and not self._queue.tasks[rank[2]].is_cancel_requested:
                return True
            self._queue.append(Withdrawn(rank[2]))
            self.overtaking_tasks.pop(rank[2], None)
            return False

        for window in self._windows.values():
            window.launchable = [rank for rank in window.launchable if keep_or_withdraw(rank)]
            window.retries = [rank for rank in window.retries if keep_or_withdraw(rank)]
            window.uncommitted = [item for item in window.uncommitted if keep_or_withdraw(item[1])]

    def _is_retry(self, rank: Rank) -> bool:
        history = self._queue.tasks[rank[2]].history
        return bool(history) and any(is_failure(record.outcome) for record in history)

    def _predict_launch_count(self, task_id: int, slot_count: int) -> int:
        """Return how many such tasks follow the first of each slot within `COVERED_PERIOD_S`."""
        duration_s, is_reliable = self._queue.predict_duration(task_id)
        cycle_count = COVERED_PERIOD_S / (duration_s + MIN_TASK_CYCLE_S) if is_reliable else 0
        return min(int(slot_count * (cycle_count - 1)), MAX_EXTRA_TASK_COUNT)

    def _refill_group(self, group: TaskGroup, size: int) -> None:
        deferral_count, window = 0, self._windows.get(group.shape)
        while deferral_count < MAX_DEFERRAL_COUNT and (rank := self._queue.get_next_rank(group)) is not None:
            if (dependency_id := self._queue.find_unpublished_dependency(rank[2])) is not None:
                group.defer_next_item(dependency_id)
                deferral_count += 1
                continue
            if window is None:
                window = self._windows[group.shape] = _ShapeWindow()
            if len(window.launchable) + len(window.uncommitted) >= size:
                if not window.launchable or window.launchable[-1] < rank:
                    # After their commit, it must displace one of them before that one starts.
                    self._queue.ready.has_new_tasks |= rank[0] < self.worst_order and not window.launchable
                    return
                self._queue.append(Withdrawn(window.launchable.pop()[2]))
            free_count = max(1, size - len(window.launchable) - len(window.uncommitted))
            ids, position = self._queue.ready.list_next_ids(group, free_count), self._queue.position
            self._queue.admit_tasks(ids)
            ranks = [(rank[0], rank[1], task_id) for task_id in ids]
            window.uncommitted += enumerate(ranks, position + 1)
            if rank[0] < self.worst_order:
                self.overtaking_tasks.update((each[2], (each, group.shape)) for each in ranks)
                self._overtaking_position = self._queue.position
            else:
                self.worst_order = rank[0]
                if window.launchable and rank < window.launchable[-1]:
                    self._overtaking_position = self._queue.position
